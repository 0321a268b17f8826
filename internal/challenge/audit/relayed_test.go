package audit

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/link"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
)

func TestExtraTriesTakeFromTheSlotsLoadAndDisplaceNoChallenge(t *testing.T) {
	m := catalogtest.New(t, 4, catalogtest.Providers(3), catalogtest.Items(30, 3, 3))
	machine := NewMachine(setup(m, 0), Seams{})
	var reads []Read
	for now := m.Genesis.Schedule.Start(1).Add(-time.Second); len(reads) == 0; {
		effects := machine.Step(now, everyoneAnswers{})
		for _, check := range effects.Checks {
			machine.Checked(check, link.Passed)
		}
		now, reads = effects.Wake, slices.DeleteFunc(effects.Reads, func(r Read) bool { return r.Kind != Planned })
	}
	id, p := reads[0].ID, reads[0].Provider
	before := machine.exams.Spare(p)
	if machine.Charge(id, 2); machine.exams.Spare(p) != before-2 {
		t.Errorf("two extra tries left %d reads of %d", machine.exams.Spare(p), before)
	}
	if machine.Charge(id, 2*before); machine.exams.Spend(p) || machine.exams.Forgo(p) {
		t.Error("extra tries beyond the cap left room, or displaced a challenge")
	}
}

func TestEachRelaysZoneDecidesWhetherAReadCounts(t *testing.T) {
	z := zones{of: func(url string) string { return strings.Split(url, "/")[2] }}
	z.age()
	relays := []string{"a.org:1", "b.net:1"}
	if z.add(relayed.Address{Relays: relays}.String(), nil); !slices.Equal(z.found, relays) {
		t.Errorf("the zones are %v", z.found)
	}
}
