package place

import (
	"errors"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// Earlier releases gave the names the most copies that any place had asked for, and that number wins.
//
// Known issue (harm): The upgrade of an archive from `840c2e0` raises its number of copies to the most that any `place`
// ever asked for, even against `--copies`.
// To avoid it: Give the first `place` both `--copies` and `--fewer`.
func TestKnownBugAnUpgradeRaisesTheCopiesAboveWhatIsAsked(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 4)
	f.Write("early", []byte("early"))
	f.Reimport()
	must(PlaceWithNames(t.Context(), f.Archive, 4, f.How))
	for i := range byte(5) {
		listAt(f, "p0", mesh.ItemID{1 + i})
		listAt(f, "p1", mesh.ItemID{1 + i})
	}
	forgetSettings(f)
	if w, err := WantedCopies(f.Archive, 0); w.Copies != 2 || !errors.Is(err, ErrCopiesUnknown) {
		t.Fatalf("unasked, it has %+v, %v", w, err)
	}
	got := must(AdoptPolicy(f.Archive, health.Policy{Copies: 2}, false)).Copies
	knownbug.Expect(t, got != 2, "most items have 2 copies, 2 were asked for, and it keeps %d", got)
}

// An exported inventory carries no settings, and place takes at least 3 for a number that nobody stated.
//
// Known issue (harm): After an upgrade from `840c2e0`, or starting again from an exported inventory, a plain `place` raises
// an archive with 2 copies of everything to 3, and does not say so.
// To avoid it: Give `--copies 2`.
func TestKnownBugAPlainPlaceRaisesTwoCopiesToThree(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 4)
	f.ImportFiles(3)
	must(Place(t.Context(), f.Archive, 2, f.How))
	if got := must(UsualCopies(f.Archive)); got != 2 {
		t.Fatalf("with its settings, it places %d copies", got)
	}
	forgetSettings(f)
	got := must(UsualCopies(f.Archive))
	knownbug.Expect(t, got != 2, "every item has 2 copies, and it places %d", got)
}
