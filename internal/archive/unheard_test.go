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
		if need := h.assess(f.item(id), Policy{}); need.Missing != 0 {
			t.Errorf("the item has the need %+v", need)
		}
	}
	if need := neverPassed.assess(f.item(id), Policy{}); need.Readable != 1 {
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

func TestAnItemThatRestsOnALapsedPassGetsACopyThatIsAudited(t *testing.T) {
	f := newFixture(t, 3)
	id := f.importFiles(1)[0]
	f.how.Targets = func(p mesh.ProviderID) bool { return p == 0 }
	must(f.Place(t.Context(), 1, f.how))
	h := health(0, 0, 0).lapse(0).lapse(1)
	if needs := must(RepairList(f.Version, h, Policy{})); len(needs) != 1 || needs[0].Good != 0 || needs[0].Missing != 1 {
		t.Errorf("the list is %+v", needs)
	}
	if census := must(h.Census(f.Version, Policy{})); census.ByGood != [3]uint64{1, 0, 0} {
		t.Errorf("the census is %+v", census)
	}
	if got := must(f.Repair(t.Context(), h, Policy{}, f.how)); got.Failed.Count != 0 || !slices.Equal(holderIDs(f.item(id)), []mesh.ProviderID{0, 2}) {
		t.Errorf("the copies are at %v, after %+v", holderIDs(f.item(id)), got)
	}
	if needs := must(RepairList(f.Version, h, Policy{})); len(needs) != 0 {
		t.Errorf("after the repair, the list is %+v", needs)
	}
}

func TestAThinVerdictVouchesOnlyForTheProvidersThatItVerified(t *testing.T) {
	f := newFixture(t, 2)
	f.importFiles(1)
	must(f.Place(t.Context(), 2, f.how))
	h := health(0, 0)
	h.Thin, h.Providers[1].Unverified = true, true
	wantError(t, f.Release("p0", nil, h, false), "only finished copy")
	wantError(t, f.Release("p0", nil, h, false), "wait for the next")
	check(t, f.Release("p1", nil, h, false))
}
