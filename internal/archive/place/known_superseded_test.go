package place

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// These tests are expected to fail, and are skipped when they do.

func only(how transfer.Copying, target mesh.ProviderID) transfer.Copying {
	how.EvenFailing, how.Targets = true, func(p mesh.ProviderID) bool { return p == target }
	return how
}

// Known issue (harm): Between the two runs of a `move` by a late verdict, `place` counts the old copies, so files
// can end with fewer than were asked for, in silence.
// To avoid it: Run `place` again after the move.
func TestKnownBugALatePlaceCountsACopyThatAMoveThenReleases(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	must(Move(t.Context(), f.Archive, "p0", nil, by(f, late(archivetest.NewHealth(0, 0, 0, 0)))))
	placed := must(Place(t.Context(), f.Archive, 2, by(f, late(archivetest.NewHealth(0, 0, 0, 0)))))
	must(Move(t.Context(), f.Archive, "p0", nil, by(f, archivetest.NewHealth(0, 0, 0, 0))))
	if placed.Failed.Count > 0 || len(f.Item(id).Holders) >= 2 {
		t.Fatal("the known bug did not show")
	}
	t.Skip("known bug: place reported two copies, and the move left one")
}

// Known issue (harm): The second run of such a `move` ignores a new `--to`, and releases a sound copy for one at a
// provider that has since failed, if the item has another good copy.
// To avoid it: Run `repair` afterwards.
func TestKnownBugASecondMoveGivesUpASoundCopyForAFailingOne(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	must(Place(t.Context(), f.Archive, 2, only(f.How, 1)))
	must(Move(t.Context(), f.Archive, "p0", nil, only(by(f, late(archivetest.NewHealth(0, 0, 0, 0))), 2)))
	got := must(Move(t.Context(), f.Archive, "p0", nil, only(by(f, archivetest.NewHealth(0, 0, 2, 0)), 3)))
	if got.Failed.Count > 0 || slices.Contains(archive.HolderIDs(f.Item(id)), 3) {
		t.Fatal("the known bug did not show")
	}
	t.Skip("known bug: the move succeeded, and its target has no copy")
}

// Known issue (delay): Finishing one such `move` forgets the others. They then make one copy more, or fail for want
// of room.
// To avoid it: Finish each before the next, or `release` the old copies.
func TestKnownBugFinishingOneLateMoveForgetsAnother(t *testing.T) {
	t.Parallel()
	f, _ := withOneCopy(t)
	f.Write("other", []byte("other"))
	f.Reimport()
	must(Place(t.Context(), f.Archive, 1, only(f.How, 1)))
	for _, from := range []string{"p0", "p1"} {
		must(Move(t.Context(), f.Archive, from, nil, only(by(f, late(archivetest.NewHealth(0, 0, 0, 0))), 2)))
	}
	onTime := only(by(f, archivetest.NewHealth(0, 0, 0, 0)), 2)
	must(Move(t.Context(), f.Archive, "p0", nil, onTime))
	if must(Move(t.Context(), f.Archive, "p1", nil, onTime)).Failed.Count == 0 {
		t.Fatal("the known bug did not show")
	}
	t.Skip("known bug: the second move can never finish")
}

// Known issue (delay): An `import` between its two runs gives the names one more copy, and with no spare provider
// the `move` never finishes.
// To avoid it: Finish the move first.
func TestKnownBugNamesThatAreStoredAfterALateMoveGainACopy(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 3)
	f.ImportFiles(1)
	must(PlaceWithNames(t.Context(), f.Archive, 2, f.How))
	head, _ := f.StoredNames()
	from := f.Version.Providers()[f.Item(head).Holders[0].Provider].Name
	must(Move(t.Context(), f.Archive, from, nil, by(f, late(archivetest.NewHealth(0, 0, 0)))))
	f.Write("later", []byte("later"))
	f.Reimport()
	onTime := by(f, archivetest.NewHealth(0, 0, 0))
	must(UpdateNames(t.Context(), f.Archive, onTime))
	if must(Move(t.Context(), f.Archive, from, nil, onTime)).Failed.Count == 0 {
		t.Fatal("the known bug did not show")
	}
	t.Skip("known bug: every provider has the names, so the move can never finish")
}
