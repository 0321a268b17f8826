package place

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/publication"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// giveUpPartOfWide publishes wide, whose files have their own bytes and one more name each, and then loses some of its names.
func giveUpPartOfWide(t *testing.T) (f *archivetest.Fixture, backup func()) {
	f = archivetest.NewFixture(t, 2)
	for i := range filesInWide {
		f.Write(fmt.Sprintf("wide/%02d", i), fmt.Append(nil, i))
		f.Write(fmt.Sprintf("copies/%02d", i), fmt.Append(nil, i))
	}
	_, packs := placeInParts(f)
	must(names.Publish(t.Context(), f.Archive, publication.Request{Folder: f.DataPath("wide"), Name: "public"}))
	must(PlaceWithNames(t.Context(), f.Archive, 2, f.How))
	head, _ := f.StoredNames()
	backup = f.KeepNames()
	hide(f, packs[len(packs)*3/4])
	if err := fetchNames(f); !errors.Is(err, names.ErrUnreadNames) {
		t.Fatalf("fetching: %v", err)
	}
	must(names.Drop(t.Context(), f.Archive, head.String()))
	must(PlaceWithNames(t.Context(), f.Archive, 2, f.How))
	if count, _ := restoreOf(f, "wide", 0); count == 0 || count == filesInWide {
		t.Fatalf("%d names are left", count)
	}
	return f, backup
}

func TestDropKeepsItemsThatALostNameMayHave(t *testing.T) {
	f, backup := giveUpPartOfWide(t)
	later := importOne(f, "copies/later", "no lost name can have this")
	check(t, os.RemoveAll(f.Data))
	got := must(names.DropFolders(t.Context(), f.Archive, f.DataPath("copies")))
	if _, listed, err := f.Version.Item(later); listed || err != nil || got.Items != 1 {
		t.Errorf("%d items went, and the later one is listed: %v, %v", got.Items, listed, err)
	}
	must(PlaceWithNames(t.Context(), f.Archive, 2, f.How))
	recoverIn(f, backup)
	if count, succeeds := restoreOf(f, "wide", 0); !succeeds || count != filesInWide {
		t.Errorf("restore gives %d files, and succeeds: %v", count, succeeds)
	}
}

func TestDropWithdrawsPublishedPathsWhoseNamesAreLost(t *testing.T) {
	f, _ := giveUpPartOfWide(t)
	published := func() int {
		must(PlaceWithNames(t.Context(), f.Archive, 2, f.How))
		paths, _ := f.ReadPublic()
		return len(paths)
	}
	var named []mesh.ItemID
	check(t, names.Under(f.Archive, f.DataPath("wide"), func(file names.File) error { named = append(named, file.ID); return nil }))
	var lost mesh.ItemID
	check(t, names.Under(f.Archive, f.DataPath("copies"), func(file names.File) error {
		if !slices.Contains(named, file.ID) {
			lost = file.ID
		}
		return nil
	}))
	must(names.Drop(t.Context(), f.Archive, lost.String()))
	must(names.DropFolders(t.Context(), f.Archive, f.DataPath("copies")))
	if got := published(); got != filesInWide-1 {
		t.Errorf("after the drops of one item and of another folder, %d of %d paths are published", got, filesInWide)
	}
	must(names.DropFolders(t.Context(), f.Archive, f.DataPath("wide")))
	if got := published(); got != 0 {
		t.Errorf("%d paths are still published", got)
	}
}
