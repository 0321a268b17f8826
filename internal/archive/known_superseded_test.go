package archive

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// These tests are expected to fail, and are skipped when they do.

func only(how Copying, target mesh.ProviderID) Copying {
	how.EvenFailing, how.Targets = true, func(p mesh.ProviderID) bool { return p == target }
	return how
}

// Known issue (harm): Between the two runs of a `move` by a late verdict, `place` counts the old copies, so files
// can end with fewer than were asked for, in silence.
// To avoid it: Run `place` again after the move.
func TestKnownBugALatePlaceCountsACopyThatAMoveThenReleases(t *testing.T) {
	f, id := withOneCopy(t)
	must(f.Move(t.Context(), "p0", nil, f.by(late(health(0, 0, 0, 0)))))
	placed := must(f.Place(t.Context(), 2, f.by(late(health(0, 0, 0, 0)))))
	must(f.Move(t.Context(), "p0", nil, f.by(health(0, 0, 0, 0))))
	if placed.Failed.Count > 0 || len(f.item(id).Holders) >= 2 {
		t.Fatal("the known bug did not show")
	}
	t.Skip("known bug: place reported two copies, and the move left one")
}

// Known issue (harm): The second run of such a `move` ignores a new `--to`, and releases a sound copy for one at a
// provider that has since failed, if the item has another good copy.
// To avoid it: Run `repair` afterwards.
func TestKnownBugASecondMoveGivesUpASoundCopyForAFailingOne(t *testing.T) {
	f, id := withOneCopy(t)
	must(f.Place(t.Context(), 2, only(f.how, 1)))
	must(f.Move(t.Context(), "p0", nil, only(f.by(late(health(0, 0, 0, 0))), 2)))
	got := must(f.Move(t.Context(), "p0", nil, only(f.by(health(0, 0, 2, 0)), 3)))
	if got.Failed.Count > 0 || slices.Contains(holderIDs(f.item(id)), 3) {
		t.Fatal("the known bug did not show")
	}
	t.Skip("known bug: the move succeeded, and its target has no copy")
}

// Known issue (delay): Finishing one such `move` forgets the others. They then make one copy more, or fail for want
// of room.
// To avoid it: Finish each before the next, or `release` the old copies.
func TestKnownBugFinishingOneLateMoveForgetsAnother(t *testing.T) {
	f, _ := withOneCopy(t)
	f.write("other", []byte("other"))
	f.reimport()
	must(f.Place(t.Context(), 1, only(f.how, 1)))
	for _, from := range []string{"p0", "p1"} {
		must(f.Move(t.Context(), from, nil, only(f.by(late(health(0, 0, 0, 0))), 2)))
	}
	onTime := only(f.by(health(0, 0, 0, 0)), 2)
	must(f.Move(t.Context(), "p0", nil, onTime))
	if must(f.Move(t.Context(), "p1", nil, onTime)).Failed.Count == 0 {
		t.Fatal("the known bug did not show")
	}
	t.Skip("known bug: the second move can never finish")
}

// Known issue (delay): An `import` between its two runs gives the names one more copy, and with no spare provider
// the `move` never finishes.
// To avoid it: Finish the move first.
func TestKnownBugNamesThatAreStoredAfterALateMoveGainACopy(t *testing.T) {
	f := newFixture(t, 3)
	f.importFiles(1)
	must(f.PlaceWithNames(t.Context(), 2, f.how))
	head, _ := f.storedNames()
	from := f.Version.Providers()[f.item(head).Holders[0].Provider].Name
	must(f.Move(t.Context(), from, nil, f.by(late(health(0, 0, 0)))))
	f.write("later", []byte("later"))
	f.reimport()
	onTime := f.by(health(0, 0, 0))
	must(f.UpdateNames(t.Context(), onTime))
	if must(f.Move(t.Context(), from, nil, onTime)).Failed.Count == 0 {
		t.Fatal("the known bug did not show")
	}
	t.Skip("known bug: every provider has the names, so the move can never finish")
}
