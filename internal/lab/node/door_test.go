package node

import (
	"net/netip"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestAnAuditorThatProvidersKnowStillReachesItsPeers(t *testing.T) {
	s, err := scenario.Parse([]byte(`{auditors: 7, providers: 10, items: 10, epoch: 5m, auditor_groups: {known: 1},
  provider_groups: {shy: 1}, acts: [{do: answer_only, providers: shy, auditors: known}]}`))
	if err != nil {
		t.Fatal(err)
	}
	here := []string{"127.0.0.1"}
	w := world.New(s, world.Hosts{Auditors: here, Providers: here, Port: 10000}, time.Time{})
	d, err := findDoors(t.Context(), w, mesh.AuditorID(w.AuditorsIn("known")[0]))
	if err != nil {
		t.Fatal(err)
	}
	for from, want := range map[world.Address]world.Address{w.Farm(0): w.Farm(0).Plus(1), w.HTTP(5): w.HTTP(5)} {
		if got := d.to(netip.MustParseAddrPort(from.String())); got.String() != want.String() {
			t.Errorf("a connection for %v goes to %v, want %v", from, got, want)
		}
	}
}
