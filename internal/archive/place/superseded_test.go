package place

import (
	"os"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func late(h *health.Health) *health.Health {
	h.Late = true
	return h
}

// withOneCopy returns an archive of four providers, and its one item, which the first holds.
func withOneCopy(t *testing.T) (*archivetest.Fixture, mesh.ItemID) {
	f := archivetest.NewFixture(t, 4)
	id, first := f.ImportFiles(1)[0], f.How
	first.Targets = func(p mesh.ProviderID) bool { return p == 0 }
	must(Place(t.Context(), f.Archive, 1, first))
	return f, id
}

// wantAfter checks what a command reported, and who then holds an item.
func wantAfter(f *archivetest.Fixture, got *Copied, made, released, failed int, id mesh.ItemID, holders ...mesh.ProviderID) {
	f.T.Helper()
	if now := archive.HolderIDs(f.Item(id)); !slices.Equal(now, holders) || got.Copies.Count != made || int(got.Released) != released || got.Failed.Count != failed {
		f.T.Errorf("the copies are at %v, not %v, after %+v", now, holders, got)
	}
}

func TestByALateVerdictCopiesAreAddedOnceAndReleasedLater(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		run    func(*archivetest.Fixture, *health.Health) (*Copied, error)
		failed int
	}{
		"move": {func(f *archivetest.Fixture, h *health.Health) (*Copied, error) {
			return Move(t.Context(), f.Archive, "p0", nil, by(f, h))
		}, 1},
		"repair": {func(f *archivetest.Fixture, h *health.Health) (*Copied, error) {
			return Repair(t.Context(), f.Archive, h, health.Policy{}, f.How)
		}, 1},
		"place": {func(f *archivetest.Fixture, h *health.Health) (*Copied, error) {
			return Place(t.Context(), f.Archive, 1, by(f, h))
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f, id := withOneCopy(t)
			wantAfter(f, must(c.run(f, late(archivetest.NewHealth(9, 0, 0, 0)))), 1, 0, c.failed, id, 0, 1)
			wantAfter(f, must(c.run(f, late(archivetest.NewHealth(9, 0, 0, 0)))), 0, 0, c.failed, id, 0, 1)
			thin := archivetest.NewHealth(9, 0, 0, 0)
			thin.Thin, thin.Providers[1].Unverified = true, true
			wantAfter(f, must(c.run(f, thin)), 0, 0, c.failed, id, 0, 1)
			wantAfter(f, must(c.run(f, archivetest.NewHealth(9, 0, 0, 0))), 0, 1, 0, id, 1)
			if s := loadSuperseded(f.Archive); len(s) > 0 {
				t.Errorf("the note still has %v", s)
			}
		})
	}
}

func TestASupersededCopyStaysIfUnseenVerdictsFailedItsReplacement(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	must(Repair(t.Context(), f.Archive, late(archivetest.NewHealth(9, 0, 0, 0)), health.Policy{}, f.How))
	wantAfter(f, must(Repair(t.Context(), f.Archive, archivetest.NewHealth(0, 1, 0, 0), health.Policy{}, f.How)), 0, 0, 0, id, 0, 1)
	// It counts as a copy again, so it is replaced like any other.
	wantAfter(f, must(Repair(t.Context(), f.Archive, archivetest.NewHealth(9, 0, 0, 0), health.Policy{}, f.How)), 1, 1, 0, id, 1, 2)

	f, id = withOneCopy(t)
	must(Move(t.Context(), f.Archive, "p0", nil, by(f, late(archivetest.NewHealth(0, 0, 0, 0)))))
	wantAfter(f, must(Move(t.Context(), f.Archive, "p0", nil, by(f, archivetest.NewHealth(0, 1, 0, 0)))), 1, 1, 0, id, 1, 2)
}

func TestByALateVerdictAReplacementThatIsGoneIsReplaced(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	must(Repair(t.Context(), f.Archive, late(archivetest.NewHealth(9, 0, 0, 0)), health.Policy{}, f.How))
	wantAfter(f, must(Place(t.Context(), f.Archive, 1, by(f, late(archivetest.NewHealth(9, 9, 0, 0))))), 1, 0, 0, id, 0, 1, 2)
	wantAfter(f, must(Repair(t.Context(), f.Archive, archivetest.NewHealth(9, 9, 0, 0), health.Policy{}, f.How)), 0, 2, 0, id, 2)
}

func TestADamagedNoteOfSupersededCopiesCostsOnlyACopy(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	must(Repair(t.Context(), f.Archive, late(archivetest.NewHealth(9, 0, 0, 0)), health.Policy{}, f.How))
	check(t, os.WriteFile(f.Path(supersededFile), []byte("[{"), 0o600))
	wantAfter(f, must(Repair(t.Context(), f.Archive, archivetest.NewHealth(9, 0, 0, 0), health.Policy{}, f.How)), 1, 1, 0, id, 1, 2)
}

// See journal/bug-move-by-late-verdict.md.
//
// Known issue (harm): By a thin verdict that is on time, `move` gives up an only copy for a confirmed one at a
// provider that the verdict did not verify. The old holder keeps its bytes.
// To avoid it: Move while `verdict` exits with 0.
func TestKnownBugMoveReleasesAnOnlyCopyByAThinVerdict(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	thin := archivetest.NewHealth(0, 0, 0, 0)
	thin.Thin = true
	for p := range thin.Providers {
		thin.Providers[p].Unverified = true
	}
	must(Move(t.Context(), f.Archive, "p0", nil, by(f, thin)))
	if slices.Contains(archive.HolderIDs(f.Item(id)), 0) {
		t.Fatal("the known bug did not show")
	}
	t.Skip("known bug: the item rests on a provider that the verdict did not verify")
}

// Known issue (delay): A `move` by a late verdict keeps the old copy for good, or makes one more, if the next
// verdict has the new holder unproven.
// To avoid it: `release` the old copy.
func TestKnownBugALateMoveToAnUnprovenProviderDoesNotFinish(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	f.How.Targets = func(p mesh.ProviderID) bool { return p == 1 }
	must(Move(t.Context(), f.Archive, "p0", nil, by(f, late(archivetest.NewHealth(0, 0, 0, 0)))))
	unproven := archivetest.NewHealth(0, 0, 0, 0)
	unproven.Providers[1] = verdict.ProviderRow{Standing: verdict.Unproven, Runs: 1, Unverified: true}
	must(Move(t.Context(), f.Archive, "p0", nil, by(f, unproven)))
	must(Move(t.Context(), f.Archive, "p0", nil, by(f, archivetest.NewHealth(0, 0, 0, 0))))
	if !slices.Equal(archive.HolderIDs(f.Item(id)), []mesh.ProviderID{0, 1}) {
		t.Fatal("the known bug did not show")
	}
	t.Skip("known bug: the old copy stays, though the new holder now passes")
}
