package place

import (
	"os"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestAnUnavailableCopyIsReplacedOnlyAfterThePatience(t *testing.T) {
	t.Parallel()
	it := catalog.Item{ID: mesh.ItemID{1}, Size: 1, Holders: []catalog.Holder{{Provider: 0}, {Provider: 1}}}
	withThree := catalog.Item{ID: it.ID, Size: 1, Holders: []catalog.Holder{{Provider: 0}, {Provider: 1}, {Provider: 2}}}
	findings := []verdict.PlacementRow{{Target: batch.Target{Item: it.ID, Provider: 1}, Unavailable: true, Since: 10}}
	for _, c := range []struct {
		epoch    mesh.Epoch
		patience uint32
		// An item that is down to its last copy waits only for a reboot.
		missing, missingIfLast int
	}{{10, 0, 0, 0}, {11, 0, 0, 1}, {12, 0, 1, 1}, {10, 1, 1, 1}, {13, 5, 0, 1}, {14, 5, 1, 1}} {
		h := health.NewHealth(c.epoch, archivetest.NewHealth(0, 0, 0).Providers, findings, nil)
		if need := h.Assess(withThree, health.Policy{Copies: 3, Patience: c.patience}); need.Missing != c.missing || need.Readable != 2 || len(need.Lost) > 0 {
			t.Errorf("%+v, with three copies: %+v", c, need)
		}
		if need := h.Assess(it, health.Policy{Copies: 2, Patience: c.patience}); need.Missing != c.missingIfLast || need.Readable != 1 || len(need.Lost) > 0 {
			t.Errorf("%+v: %+v", c, need)
		}
		if canSpare(h, it, 0) {
			t.Errorf("%+v: the copy that is served can be spared", c)
		}
	}
}

// A provider that has only unavailable copies is asked nothing, so no verdict verifies it.
func TestAnUnavailableCopyIsSparedOnlyByAThinVerdictThatMissedItsProvider(t *testing.T) {
	t.Parallel()
	it := catalog.Item{ID: mesh.ItemID{1}, Size: 1, Holders: []catalog.Holder{{Provider: 0}, {Provider: 1}}}
	findings := []verdict.PlacementRow{{Target: batch.Target{Item: it.ID, Provider: 1}, Unavailable: true, Since: 10}}
	for _, standing := range []verdict.Standing{verdict.Passing, verdict.Unproven, verdict.FailedRate} {
		for _, c := range []struct {
			thin, unverified bool
			missing          int
		}{{true, true, 0}, {true, false, 1}, {false, true, 1}} {
			h := health.NewHealth(12, archivetest.NewHealth(0, 0).Providers, findings, nil)
			h.Thin, h.Providers[1] = c.thin, verdict.ProviderRow{Standing: standing, Unverified: c.unverified, Runs: 1, Score: 1}
			if need := h.Assess(it, health.Policy{Copies: 2}); need.Missing != c.missing {
				t.Errorf("%v, %+v: %+v", standing, c, need)
			}
		}
	}
}

func TestNoCopyIsGivenUpForAnUnavailableOne(t *testing.T) {
	t.Parallel()
	it := catalog.Item{ID: mesh.ItemID{1}, Size: 1, Holders: []catalog.Holder{{Provider: 0}, {Provider: 1}}}
	findings := []verdict.PlacementRow{{Target: batch.Target{Item: it.ID, Provider: 1}, Unavailable: true, Since: 10}}
	if canSpare(health.NewHealth(10, archivetest.NewHealth(1, 0).Providers, findings, nil), it, 0) {
		t.Error("the other copy can be spared once its holder has failed an epoch")
	}
}

func TestRepairOverwritesAnUnavailableCopyWhenNobodyElseHasRoom(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	id := f.ImportFiles(1)[0]
	must(Place(t.Context(), f.Archive, 2, f.How))
	check(t, os.Remove(f.CopyPath(1, id)))
	findings := []verdict.PlacementRow{{Target: batch.Target{Item: id, Provider: 1}, Unavailable: true, Since: 10}}
	if got := must(Repair(t.Context(), f.Archive, health.NewHealth(12, archivetest.NewHealth(0, 0).Providers, findings, nil), health.Policy{}, f.How)); got.Failed.Count != 0 {
		t.Errorf("%+v", got)
	}
	f.WantCopies(2, id)
}

func TestAFailedProviderThatServesNoneOfItsCopiesGetsAFewOfThemAgain(t *testing.T) {
	wantRefilled(t, func(*verdict.ProviderRow) {})
}

// Auditors have nothing to ask of a provider that owns up before they fail it, so its pass lapses.
func TestAProviderThatOwnedUpToServingNoCopyGetsAFewOfThemAgain(t *testing.T) {
	wantRefilled(t, func(row *verdict.ProviderRow) { row.Standing, row.Runs, row.Score = verdict.Unproven, 1, verdict.Unit })
}

// wantRefilled empties a failed and unverified provider, whose row edit may change.
func wantRefilled(t *testing.T, edit func(*verdict.ProviderRow)) {
	t.Parallel()
	f := archivetest.NewFixture(t, 4)
	ids := f.ImportFiles(trialCopies + 4)
	must(Place(t.Context(), f.Archive, 4, f.How))
	var findings []verdict.PlacementRow
	for _, id := range ids {
		check(t, os.Remove(f.CopyPath(1, id)))
		findings = append(findings, verdict.PlacementRow{Target: batch.Target{Item: id, Provider: 1}, Unavailable: true, Since: 1})
	}
	for epoch := range mesh.Epoch(TrialEvery) {
		h := health.NewHealth(10+epoch, archivetest.NewHealth(0, 1, 0, 0).Providers, findings, nil)
		h.Providers[1].Unverified = true
		edit(&h.Providers[1])
		if got := must(Repair(t.Context(), f.Archive, h, health.Policy{Copies: 3}, f.How)); got.Failed.Count > 0 {
			t.Errorf("repair reports %+v", got)
		}
	}
	absent := func(id mesh.ItemID) bool { _, err := os.Stat(f.CopyPath(1, id)); return err != nil }
	if back := len(slices.DeleteFunc(slices.Clone(ids), absent)); back != trialCopies || held(f, 1) != uint64(len(ids)) {
		t.Errorf("it has %d copies, and %d are listed", back, held(f, 1))
	}
}
