package place

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// lapse gives a provider the row of one whose pass has lapsed.
func lapse(h *health.Health, p mesh.ProviderID) *health.Health {
	h.Providers[p] = verdict.ProviderRow{Standing: verdict.Unproven, Unverified: true, Runs: 1, Score: 1}
	return h
}

func TestNoCopyIsGivenUpForOneThatAuditorsCannotAskFor(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	id := f.ImportFiles(1)[0]
	must(Place(t.Context(), f.Archive, 2, f.How))
	neverPassed := lapse(archivetest.NewHealth(0, 0), 1)
	neverPassed.Providers[1].Score = 0
	for _, h := range []*health.Health{lapse(archivetest.NewHealth(0, 0), 1), lapse(archivetest.NewHealth(1, 0), 1), neverPassed} {
		wantError(t, tryRelease(f, "p0", nil, h), "must keep")
		if need := h.Assess(f.Item(id), health.Policy{Copies: 2}); need.Missing != 0 {
			t.Errorf("the item has the need %+v", need)
		}
	}
	check(t, tryRelease(f, "p1", nil, lapse(archivetest.NewHealth(0, 0), 1)))
}

func TestAProviderWhosePassHasLapsedGetsNoCopies(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	id := f.ImportFiles(1)[0]
	f.How.Targets = func(p mesh.ProviderID) bool { return p == 0 }
	must(Place(t.Context(), f.Archive, 1, f.How))
	how := by(f, lapse(archivetest.NewHealth(0, 0), 1))
	how.Targets = nil
	if got := must(Move(t.Context(), f.Archive, "p0", nil, 0, how)); got.Failed.Count != 1 || !slices.Equal(archive.HolderIDs(f.Item(id)), []mesh.ProviderID{0}) {
		t.Errorf("the only copy is at %v, after %+v", archive.HolderIDs(f.Item(id)), got)
	}
	must(Place(t.Context(), f.Archive, 2, how))
	f.WantCopies(1, id)
}

func TestAnItemThatRestsOnALapsedPassGetsACopyThatIsAudited(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 3)
	id := f.ImportFiles(1)[0]
	f.How.Targets = func(p mesh.ProviderID) bool { return p == 0 }
	must(Place(t.Context(), f.Archive, 1, f.How))
	f.How.Targets = nil
	h := lapse(lapse(archivetest.NewHealth(0, 0, 0), 0), 1)
	if needs := must(health.RepairList(f.Version, h, health.Policy{})); len(needs) != 1 || needs[0].Good != 0 || needs[0].Missing != 1 {
		t.Errorf("the list is %+v", needs)
	}
	var census health.Census
	if check(t, census.Update(f.Store, f.Version, h.Judge(health.Policy{}))); census.ByGood != [6]int64{1} {
		t.Errorf("the census is %+v", census)
	}
	if got := must(Repair(t.Context(), f.Archive, h, health.Policy{}, f.How)); got.Failed.Count != 0 || !slices.Equal(archive.HolderIDs(f.Item(id)), []mesh.ProviderID{0, 2}) {
		t.Errorf("the copies are at %v, after %+v", archive.HolderIDs(f.Item(id)), got)
	}
	if needs := must(health.RepairList(f.Version, h, health.Policy{})); len(needs) != 0 {
		t.Errorf("after the repair, the list is %+v", needs)
	}
}

func TestAThinVerdictVouchesOnlyForTheProvidersThatItVerified(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	f.ImportFiles(1)
	must(Place(t.Context(), f.Archive, 2, f.How))
	h := archivetest.NewHealth(0, 0)
	h.Thin, h.Providers[1].Unverified = true, true
	wantError(t, tryRelease(f, "p0", nil, h), "must keep")
	wantError(t, tryRelease(f, "p0", nil, h), "wait for one that does")
	check(t, tryRelease(f, "p1", nil, h))
}
