package archive

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// lapse gives a provider the row of one whose pass has lapsed.
func (h *Health) lapse(p mesh.ProviderID) *Health {
	h.Providers[p] = verdict.ProviderRow{Standing: verdict.Unproven, Unverified: true, Runs: 1, Score: 1}
	return h
}

func TestNoCopyIsGivenUpForOneThatAuditorsCannotAskFor(t *testing.T) {
	f := newFixture(t, 2)
	id := f.importFiles(1)[0]
	must(f.Place(t.Context(), 2, f.how))
	neverPassed := health(0, 0).lapse(1)
	neverPassed.Providers[1].Score = 0
	for _, h := range []*Health{health(0, 0).lapse(1), health(1, 0).lapse(1), neverPassed} {
		wantError(t, f.Release("p0", nil, h, false), "only finished copy")
	}
	if need := neverPassed.assess(f.item(id), Policy{}); need.Missing != 0 || need.Readable != 1 {
		t.Errorf("the item has the need %+v", need)
	}
	check(t, f.Release("p1", nil, health(0, 0).lapse(1), false))
}

func TestAProviderWhosePassHasLapsedGetsOnlySpareCopies(t *testing.T) {
	f := newFixture(t, 2)
	id := f.importFiles(1)[0]
	f.how.Targets = func(p mesh.ProviderID) bool { return p == 0 }
	must(f.Place(t.Context(), 1, f.how))
	how := f.by(health(0, 0).lapse(1))
	how.Targets = nil
	if got := must(f.Move(t.Context(), "p0", nil, how)); got.Failed.Count != 1 || !slices.Equal(holderIDs(f.item(id)), []mesh.ProviderID{0}) {
		t.Errorf("the only copy is at %v, after %+v", holderIDs(f.item(id)), got)
	}
	must(f.Place(t.Context(), 2, how))
	f.wantCopies(2, id)
}
