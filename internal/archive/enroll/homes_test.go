package enroll

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/challenge/trial"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/format/request"
)

func TestDaemonsOnOneLineShareOneCapOnTrials(t *testing.T) {
	t.Parallel()
	o := newOffice(t, nil)
	inv, elsewhere := o.invite(9), netip.MustParseAddr("198.51.100.9")
	for _, name := range []string{"named0", "named1", "relayed2", "relayed3", "far4"} {
		q := o.joining(name, inv)
		switch name[0] {
		case 'r':
			q.URL = new(relayed.Address{Key: q.Key, Relays: []string{"relay.example.org:7700"}}.String())
		case 'f':
			q.From = elsewhere
		}
		o.want(request.Done, "", q)
	}
	wantHomes := func(want string) {
		t.Helper()
		letters, got := map[uint64]byte{}, ""
		for _, p := range o.Version.Providers() {
			home := trial.At(&p).Home
			if letters[home] == 0 {
				letters[home] = byte('a' + len(letters))
			}
			got += string(letters[home])
		}
		if got != want {
			t.Errorf("the homes are %s, want %s", got, want)
		}
	}
	wantHomes("aabbc")
	moved := o.request("named0", request.Change{URL: new("http://moved.example.org:7500")})
	moved.From = elsewhere
	o.want(request.Done, "", moved)
	wantHomes("abcca")
}

func TestANewcomerGetsTheLeastRateOfTrialsUntilItStatesMore(t *testing.T) {
	t.Parallel()
	o := newOffice(t, nil)
	inv := o.invite(1)
	o.want(request.Done, "", o.joining("ann", inv))
	if rates := must(settings.TrialRates(o.Version)); rates[0] != settings.LeastTrialRate {
		t.Errorf("at first the rates are %v", rates)
	}
	o.want(request.Done, "", o.request("ann", request.Change{TrialRate: new(uint32(0))}))
	o.want(request.Done, "", o.joining("ann", inv))
	if rates := must(settings.TrialRates(o.Version)); len(rates) > 0 {
		t.Errorf("once its line is measured, the rates are %v", rates)
	}
}

func TestARequestWithAPrivateNameIsRefused(t *testing.T) {
	t.Parallel()
	o := newOffice(t, nil)
	o.want(request.Done, "", o.joining("ann", o.invite(1)))
	viaPrivateRelay := relayed.Address{Key: keyOf("ann"), Relays: []string{"relay.example.org:7700", "relay.lan:7700"}}
	for _, url := range []string{"http://nas:7500", "http://nas.corp.internal:7500", viaPrivateRelay.String()} {
		o.want(request.Refused, "private name", o.request("ann", request.Change{URL: &url}))
	}
	o.want(request.Done, "", o.request("ann", request.Change{URL: new("http://10.1.2.3:7500")}))
}

func TestThePolicySuggestsNoRelayThatNoProviderCouldList(t *testing.T) {
	t.Parallel()
	o, warnings := newOffice(t, nil), 0
	o.Warn = func(string) { warnings++ }
	suggest := func(relay string) error {
		return SetPolicy(o.Archive, func(p *settings.Policy) { p.Relays = []string{relay} })
	}
	if err := suggest("relay.lan:7700"); err == nil || !strings.Contains(err.Error(), "private name") {
		t.Errorf("got %v", err)
	}
	o.invite(1)
	must(0, suggest("10.0.0.9:7700"))
	o.invite(1)
	if warnings != 1 {
		t.Errorf("one invitation had no relay, and %d warned", warnings)
	}
}
