package unconfirmed_test

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/unconfirmed"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func check(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func TestAStoredItemIsShownAgainOnlyIfItsVersionLosesARace(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	var im unconfirmed.Import
	check(t, im.Add(f.Archive, mesh.ItemID{1}), im.Add(f.Archive, mesh.ItemID{2}), im.Save(f.Archive))
	wantShown := func(stored byte, want ...mesh.ItemID) {
		t.Helper()
		var shown []mesh.ItemID
		lists, err := unconfirmed.Open(f.Archive)
		check(t, err, lists.Sift(f.Archive, func(ids []mesh.ItemID) (map[mesh.ItemID]bool, error) {
			shown = append(shown, ids...)
			return map[mesh.ItemID]bool{{stored}: true}, nil
		}))
		if slices.SortFunc(shown, catalog.CompareIDs); !slices.Equal(shown, want) {
			t.Errorf("it shows %v, want %v", shown, want)
		}
	}
	before := f.Version.Ref().Seq
	check(t, f.Begin(), f.Commit(catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: mesh.ItemID{2}, Size: 1})}), f.Close())
	wantShown(2, mesh.ItemID{1}, mesh.ItemID{2})
	wantShown(0, mesh.ItemID{1})
	check(t, f.Store.GoBack(before), f.Reload())
	wantShown(2, mesh.ItemID{1}, mesh.ItemID{2})

	f.Genesis = &mesh.Genesis{Catalog: f.Version.Ref()} // which makes that version final
	wantShown(1, mesh.ItemID{1})
	wantShown(0)
	if left, _ := os.ReadDir(f.Path("unconfirmed")); len(left) > 0 {
		t.Errorf("%v is left", left)
	}
}

func TestAMarkThatIsCutShortSpoilsNoLaterOne(t *testing.T) {
	t.Parallel()
	f, want := archivetest.NewFixture(t, 0), unconfirmed.Mark{1, 2, 3}
	check(t, os.WriteFile(f.Path("layouts-read.cache"), []byte("short"), 0o600), unconfirmed.NoteRead(f.Archive, []unconfirmed.Mark{want}))
	var got []unconfirmed.Mark
	check(t, unconfirmed.EachRead(f.Archive, func(m unconfirmed.Mark) { got = append(got, m) }))
	if !slices.Contains(got, want) {
		t.Errorf("the marks are %v", got)
	}
}
