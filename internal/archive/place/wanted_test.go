package place

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestAFolderWithNoNumberOfCopiesTakesItFromTheCatalogOrAsks(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		holders     []int // of each item
		asked, want int   // 0 if it must ask
	}{
		{[]int{3, 3, 3}, 0, 3},
		{[]int{3, 3, 1}, 0, 3},
		{[]int{1, 3}, 0, 3},
		{[]int{1, 1, 3}, 0, 0},
		{[]int{1, 1, 3}, 2, 2},
		{[]int{3, 3, 3}, 1, 3},
	} {
		f := archivetest.NewFixture(t, 3)
		var rows strings.Builder
		for i, holders := range c.holders {
			for p := range holders {
				fmt.Fprintf(&rows, "%s,5,p%d\n", mesh.ItemID{byte(i + 1)}, p)
			}
		}
		must(f.ImportInventory(t.Context(), strings.NewReader(rows.String()), archive.Inventory{}))
		_, err := AdoptPolicy(f.Archive, health.Policy{Copies: c.asked}, false)
		if got := must(StoredCopies(f.Archive)).Copies; got != c.want || errors.Is(err, ErrCopiesUnknown) != (c.want == 0) {
			t.Errorf("%+v: stored %d, with %v", c, got, err)
		}
	}
}

func TestACatalogOfAnEarlierReleaseTakesItsNumberFromTheStoredNames(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 3)
	f.ImportFiles(4)
	must(PlaceWithNames(t.Context(), f.Archive, 2, f.How))
	for _, name := range []string{"p0", "p1", "p2"} { // one item with more holders does not raise it
		listAt(f, name, mesh.ItemID{1})
	}
	f.StoreManifest(f.Version2())
	forgetSettings(f)
	if got, err := WantedCopies(f.Archive, 0); got.Copies != 2 || err != nil {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestOnlySetCopiesLowersTheNumber(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 4)
	id := f.ImportFiles(1)[0]
	must(Place(t.Context(), f.Archive, 2, f.How))
	must(Place(t.Context(), f.Archive, 1, f.How))
	must(Repair(t.Context(), f.Archive, calm(), health.Policy{Copies: 1}, f.How))
	wantAfter(f, move(f, "p0", f.How), 1, 1, 0, id, 1, 2)
	check(t, SetCopies(f.Archive, 1))
	wantAfter(f, repair(f, calm()), 0, 0, 0, id, 1, 2)
	wantAfter(f, move(f, "p1", f.How), 0, 1, 0, id, 2)
}

func TestAMoveGoesByANumberThatIsRaisedWhileItRuns(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	got := move(f, "p0", beside(f, func(other *archive.Archive) { check(t, SetCopies(other, 2)) }))
	wantAfter(f, got, 2, 1, 0, id, 1, 2)
}

func TestPlaceBesideRepairLeavesNoCopyTooMany(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	h := archivetest.NewHealth(9, 0, 0, 0)
	how := beside(f, func(other *archive.Archive) { must(Place(t.Context(), other, 1, only(by(f, h), 3))) })
	wantAfter(f, must(Repair(t.Context(), f.Archive, h, health.Policy{}, how)), 0, 0, 0, id, 0, 3)
}

func TestAnInventoryCanChangeOnlyANumberThatNobodyStated(t *testing.T) {
	t.Parallel()
	for asked, want := range map[int]int{0: 2, 1: 1} {
		f := archivetest.NewFixture(t, 2)
		listAt(f, "p0", mesh.ItemID{1})
		must(AdoptPolicy(f.Archive, health.Policy{Copies: asked}, false))
		inventoryAt(f, "p1", mesh.ItemID{1})
		if got := must(AdoptPolicy(f.Archive, health.Policy{}, false)).Copies; got != want {
			t.Errorf("after asking for %d, the number is %d", asked, got)
		}
	}
}

func inventoryAt(f *archivetest.Fixture, provider string, id mesh.ItemID) {
	check(f.T, FollowInventory(f.Archive, func() error { listAt(f, provider, id); return nil }))
}

func TestAnInventoryOfNewItemsLeavesTheNumberOfCopies(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 3)
	listAt(f, "p0", mesh.ItemID{1})
	listAt(f, "p1", mesh.ItemID{1})
	must(AdoptPolicy(f.Archive, health.Policy{}, false))
	listAt(f, "p2", mesh.ItemID{1}) // an extra copy, as an absence leaves
	for i := range byte(3) {
		inventoryAt(f, "p2", mesh.ItemID{2 + i})
		if got, err := AdoptPolicy(f.Archive, health.Policy{}, false); got.Copies != 2 || err != nil {
			t.Errorf("after %d new items the number is %d, with %v", i+1, got.Copies, err)
		}
	}
}

// forgetSettings makes the catalog one that an earlier release could have signed.
func forgetSettings(f *archivetest.Fixture) {
	check(f.T, editSettings(f.Archive, func(s *settings.Settings) error { *s = settings.Settings{}; return nil }))
}

func TestAFolderWithOnlyTheCatalogHasTheNumberOfCopiesWhoeverIsAbsent(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	absent := archivetest.NewHealth(9, 0, 0, 0)
	wantAfter(f, must(Repair(t.Context(), f.Archive, absent, health.Policy{Patience: 5}, f.How)), 1, 0, 0, id, 0, 1)
	dir := t.TempDir()
	check(t, os.CopyFS(filepath.Join(dir, archive.CatalogDir), os.DirFS(f.Path(archive.CatalogDir))))
	if got := must(adoptWithLastPatience(must(archive.Open(dir, "")), 0, true)); got != (health.Policy{Copies: 1, Patience: 5}) {
		t.Errorf("it works by %+v", got)
	}
}

func TestAnUpgradeKeepsTheNumberThatIsAskedThoughTheNamesHaveMore(t *testing.T) {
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
	if got != 2 {
		t.Errorf("most items have 2 copies, 2 were asked for, and it keeps %d", got)
	}
}

func TestAPlainPlaceKeepsTheTwoCopiesThatEveryItemHas(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 4)
	f.ImportFiles(3)
	must(Place(t.Context(), f.Archive, 2, f.How))
	if got := must(UsualCopies(f.Archive)); got != 2 {
		t.Fatalf("with its settings, it places %d copies", got)
	}
	forgetSettings(f)
	got := must(UsualCopies(f.Archive))
	if got != 2 {
		t.Errorf("every item has 2 copies, and it places %d", got)
	}
}

func TestAPlainPlaceKeepsOneCopyOnlyIfTheArchiveChoseThat(t *testing.T) {
	t.Parallel()
	f, _ := withOneCopy(t)
	forgetSettings(f)
	if got := must(UsualCopies(f.Archive)); got != 1 {
		t.Errorf("the archive placed one copy of everything, and now places %d", got)
	}
	listAt(f, "p0", mesh.ItemID{1})
	listAt(f, "p0", mesh.ItemID{2})
	if got := must(UsualCopies(f.Archive)); got != 3 {
		t.Errorf("most items are from an inventory, and it places %d copies", got)
	}
	listAt(f, "p1", mesh.ItemID{2})
	if got, err := UsualCopies(f.Archive); got != 3 || err != nil {
		t.Errorf("two inventories overlap, and it places %d copies, with %v", got, err)
	}
}

func TestAPlainPlaceAsksForANumberThatTheItemsDoNotShow(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 3)
	ids := f.ImportFiles(3)
	must(Place(t.Context(), f.Archive, 2, f.How))
	listAt(f, fmt.Sprint("p", 3-f.Item(ids[0]).Holders[0].Provider-f.Item(ids[0]).Holders[1].Provider), ids[0])
	forgetSettings(f)
	if got, err := UsualCopies(f.Archive); !errors.Is(err, ErrCopiesUnknown) {
		t.Errorf("it places %d copies, with %v", got, err)
	}
}
