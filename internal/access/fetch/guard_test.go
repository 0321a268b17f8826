package fetch

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// dialled returns the addresses that a challenge and an HTTPClient call would
// each connect to. The dialer and resolver are fakes: no socket is opened.
func dialled(t *testing.T, url string, allow []netip.Prefix, names map[string][]string) (tried []string) {
	f := New(Config{
		Timeout: time.Hour,
		Allow:   allow,
		Dial: func(_ context.Context, _, address string) (net.Conn, error) {
			tried = append(tried, address)
			return nil, syscall.ECONNREFUSED
		},
		Resolve: func(_ context.Context, host string) (addrs []netip.Addr, _ error) {
			for _, a := range names[host] {
				addrs = append(addrs, netip.MustParseAddr(a))
			}
			return addrs, nil
		},
	})
	_, outcome, err := f.Challenge(t.Context(), Source{URL: url}, mesh.ItemID{}, 9, 0, 9)
	if outcome != mesh.NoAnswer || errors.Is(err, ErrForbidden) != (len(tried) == 0) {
		t.Errorf("%s: %v, %v", url, outcome, err)
	}
	byChallenge := tried
	tried = nil
	if resp, err := f.HTTPClient().Get(url); err == nil {
		resp.Body.Close()
	}
	if !slices.Equal(tried, byChallenge) {
		t.Errorf("%s: a challenge tried %v, and HTTPClient %v", url, byChallenge, tried)
	}
	return tried
}

func TestTheCatalogCannotSteerReadsInward(t *testing.T) {
	for _, addr := range []string{
		"127.0.0.1", "127.9.9.9", "0.0.0.0", "0.1.2.3", "10.1.2.3", "172.16.0.1", "192.168.1.1", "169.254.7.7", "100.64.0.1",
		"224.0.0.1", "255.255.255.255", "::", "::1", "fe80::1", "fc00::1", "fec0::1", "ff02::1",
		"::ffff:127.0.0.1", "::ffff:10.0.0.1", "::10.0.0.1", "64:ff9b::10.0.0.1", "2002:a00:1::1",
		"168.63.129.16", "::ffff:168.63.129.16", "64:ff9b::168.63.129.16", "161.26.0.10", "166.9.0.1", "192.88.99.1",
		"::ffff:0:10.0.0.1", "64:ff9b:1::1", "100::1", "2001::1", "2001:2::1", "5f00::1",
	} {
		for _, url := range []string{"http://" + net.JoinHostPort(addr, "80"), "https://name.invalid"} {
			if tried := dialled(t, url, nil, map[string][]string{"name.invalid": {addr}}); tried != nil {
				t.Errorf("%s led to %v", url, tried)
			}
		}
	}
	if tried := dialled(t, "http://[fec0::1%25eth0]", nil, nil); tried != nil {
		t.Errorf("a zone led to %v", tried)
	}
}

func TestOnlyPublicAndAllowedAddressesOfANameAreTried(t *testing.T) {
	names := map[string][]string{"name.invalid": {"2001:db8::1", "127.0.0.1", "10.0.0.1", "::ffff:203.0.113.1"}}
	want := []string{"10.0.0.1:81", "203.0.113.1:81", "[2001:db8::1]:81"}
	if tried := dialled(t, "http://name.invalid:81", prefixes("10.0.0.0/24"), names); !slices.Equal(tried, want) {
		t.Errorf("tried %v, want %v", tried, want)
	}
}

func TestANameCannotDodgeChallengesByLeadingToIPv6(t *testing.T) {
	for _, c := range []struct {
		url, resolved string
		cause         error
		want          mesh.Outcome
	}{
		{"http://name.invalid", "2001:db8::1", syscall.EADDRNOTAVAIL, mesh.NoAnswer},
		{"http://name.invalid", "2001:db8::1", local(syscall.ENETUNREACH), mesh.NoAnswer},
		{"http://name.invalid", "2001:db8::1", syscall.EMFILE, mesh.NoAnswer},
		{"http://name.invalid", "203.0.113.1", syscall.EMFILE, mesh.NotAsked},
		{"http://name.invalid", "203.0.113.1", local(syscall.ENETUNREACH), mesh.NotAsked},
		{"http://[2001:db8::1]", "", local(syscall.ENETUNREACH), mesh.NoAnswer},
	} {
		f := New(Config{
			OnlyIPv4: true,
			Dial:     func(context.Context, string, string) (net.Conn, error) { return nil, c.cause },
			Resolve: func(context.Context, string) ([]netip.Addr, error) {
				return []netip.Addr{netip.MustParseAddr(c.resolved)}, nil
			},
		})
		if _, got, err := f.Challenge(t.Context(), Source{URL: c.url}, mesh.ItemID{}, 9, 0, 9); got != c.want {
			t.Errorf("%+v gave %v: %v", c, got, err)
		}
	}
}
