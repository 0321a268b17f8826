package relayed

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

var (
	testKey = keys.SignKey{0xab}
	keyText = "ab" + strings.Repeat("00", 31)
)

func withKey(text string) string { return strings.ReplaceAll(text, "KEY", keyText) }

func TestAURLGivesItsWaysRelaysAndHome(t *testing.T) {
	for _, c := range []struct{ url, ways, relays, home string }{
		{"http://a:1/relay/KEY/b:2,c:3", "http://a:1/relay/KEY http://b:2/relay/KEY http://c:3/relay/KEY", "a:1 b:2 c:3", "KEY"},
		{"http://a:1/relay/KEY/", "http://a:1/relay/KEY", "a:1", "KEY"},
		{"http://192.0.2.1:7500/direct/KEY/b:2", "http://192.0.2.1:7500/direct/KEY http://b:2/relay/KEY", "b:2", "192.0.2.1"},
		{"https://Example.org./relay/items", "https://Example.org./relay/items", "", "example.org"},
	} {
		url := withKey(c.url)
		if got := Ways(url); !slices.Equal(got, strings.Fields(withKey(c.ways))) {
			t.Errorf("%s has the ways %v", c.url, got)
		}
		if got := Relays(url); !slices.Equal(got, strings.Fields(c.relays)) {
			t.Errorf("%s has the relays %v", c.url, got)
		}
		if got := Home(url); got != withKey(c.home) {
			t.Errorf("%s has the home %q", c.url, got)
		}
		if err := errors.Join(CheckOwner(url, testKey), mesh.CheckURL(url)); err != nil {
			t.Error(err)
		}
	}
}

func TestNobodyCanListAnotherProvidersAddress(t *testing.T) {
	for _, url := range []string{"http://a:1/relay/KEY", "http://a:1/direct/KEY/b:2", "http://a:1/relay/KEY/b:2/..", "https://a/relay/KEY"} {
		if CheckOwner(withKey(url), keys.SignKey{1}) == nil {
			t.Errorf("%s was accepted", url)
		}
	}
}

func TestMalformedAddressesAreRefused(t *testing.T) {
	for _, url := range []string{
		"http://a/relay/KEY", "http://A:1/relay/KEY", "http://a:01/relay/KEY", "http://a:65536/relay/KEY", "http://[::1]:1/relay/KEY",
		"http://a:1/relay/KEY/a:1", "http://a:1/relay/KEY/a.:1", "http://a:1/direct/KEY/a:1", "http://a:1/relay/KEY/b:1,c:1,d:1",
		"http://a:1/relay/KEY/b:1,", "http://a:1/relay/KEY/u@b:1", "http://a:1/relay/KEY?", "http://a:1/relay/KEY/v1",
		"http://a:1/relay/KEY/" + strings.Repeat("b", 500) + ":1",
	} {
		if _, err := Parse(withKey(url)); err == nil || errors.Is(err, ErrPlain) {
			t.Errorf("%s: %v", url, err)
		}
	}
}

func FuzzReadersAndRelaysAgree(f *testing.F) {
	for _, seed := range []string{"/relay/KEY/b:2,c:3", "/direct/KEY", "/%72elay/KEY", "//relay/KEY", "/relay"} {
		f.Add(withKey(seed))
	}
	f.Fuzz(func(t *testing.T, path string) {
		a, err := Parse("http://a:1/" + strings.TrimPrefix(path, "/"))
		if err != nil {
			return
		}
		p, ok := SplitPath(strings.TrimPrefix(a.String(), "http://a:1") + "/healthz")
		if !ok || p.Rest != "/healthz" || p.At("a:1").String() != a.String() {
			t.Fatalf("%s is split into %+v", a, p)
		}
	})
}

// The archive signs relays' hosts into its policy, and cannot read back one over mesh.MaxAddress.
func TestAHostIsNoLongerThanDNSAllows(t *testing.T) {
	name := strings.Repeat("a.", 126) + "a"
	for host, valid := range map[string]bool{name + ":65535": true, "a" + name + ":65535": false, "a:" + strings.Repeat("0", mesh.MaxAddress) + "1": false} {
		if err := CheckHost(host); (err == nil) != valid {
			t.Errorf("a host of %d bytes gave %v", len(host), err)
		}
	}
}
