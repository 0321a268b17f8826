package place

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func lastSnapshot(f *archivetest.Fixture) (number uint64) {
	check(f.T, names.Snapshots(f.Archive, func(s names.Snapshot) error { number = s.Number; return nil }))
	return number
}

func importOne(f *archivetest.Fixture, name, text string) mesh.ItemID {
	id := f.Write(name, []byte(text))
	must(files.ImportFolder(f.T.Context(), f.Archive, f.DataPath(name)))
	return id
}

func TestGivingUpAPackKeepsTheSnapshotsInTheOthers(t *testing.T) {
	for _, lose := range []string{"first", "last"} {
		f := archivetest.NewFixture(t, 2)
		placeInParts(f)
		versions := map[uint64]mesh.ItemID{}
		for i := range 4 {
			id := importOne(f, "z", fmt.Sprint(i))
			versions[lastSnapshot(f)] = id
		}
		for i := range 40 { // one more snapshot, which fills several packs
			f.Write(fmt.Sprint("y/", i), nil)
		}
		must(files.ImportFolder(t.Context(), f.Archive, f.DataPath("y")))
		must(PlaceWithNames(t.Context(), f.Archive, 2, f.How))
		head, packs := f.StoredNames()
		last := lastSnapshot(f)
		hide(f, map[string]mesh.ItemID{"first": packs[0], "last": packs[len(packs)-1]}[lose])
		if err := fetchNames(f); !errors.Is(err, names.ErrUnreadNames) {
			t.Fatalf("fetching: %v", err)
		}
		must(names.Drop(t.Context(), f.Archive, head.String()))
		must(StoreNames(t.Context(), f.Archive, 2, f.How))
		check(t, fetchNames(f))
		if f.StoredNames(); lastSnapshot(f) <= last {
			t.Errorf("without the %s pack, snapshot %d follows %d", lose, lastSnapshot(f), last)
		}
		for number, want := range versions {
			var got []mesh.ItemID
			err := names.Read(f.Archive, number, func(v names.View) (err error) { got, err = v.Resolve(f.DataPath("z")); return err })
			if err != nil || got[0] != want {
				t.Errorf("without the %s pack, snapshot %d has %v: %v", lose, number, got, err)
			}
			count := 0
			err = names.Read(f.Archive, number, func(v names.View) error { return v.Under("/", func(names.File) error { count++; return nil }) })
			if count < 40 || errors.Is(err, nametree.ErrDamaged) != (lose == "first") {
				t.Errorf("without the %s pack, snapshot %d lists %d entries, with the error %v", lose, number, count, err)
			}
		}
	}
}

func TestGivingUpAPackKeepsWhatAFolderThatIsBehindHas(t *testing.T) {
	f := archivetest.NewFixture(t, 2)
	_, old := placeInParts(f)
	backup, had := f.KeepNames(), len(archivetest.Entries(f.Archive))
	for i := range 6 {
		importOne(f, fmt.Sprint("m", i, "-new"), "new")
	}
	must(PlaceWithNames(t.Context(), f.Archive, 2, f.How))
	head, packs := f.StoredNames()
	last := lastSnapshot(f)
	hide(f, packs[slices.IndexFunc(packs, func(id mesh.ItemID) bool { return !slices.Contains(old, id) })])
	backup()
	if err := names.CatchUp(t.Context(), f.Archive, f.How.Fetcher); !errors.Is(err, names.ErrUnreadNames) {
		t.Fatalf("fetching: %v", err)
	}
	importOne(f, "own", "own")
	must(names.Drop(t.Context(), f.Archive, head.String()))
	must(StoreNames(t.Context(), f.Archive, 2, f.How))
	check(t, fetchNames(f))
	must(names.Resolve(f.Archive, f.DataPath("own"), f.DataPath("m5-new")))
	for i := range had - 1 {
		must(names.Resolve(f.Archive, f.DataPath(fmt.Sprint("m", i))))
	}
	check(t, names.Read(f.Archive, last, func(names.View) error { return nil }))
	f.StoredNames()
}

func TestAFolderThatCannotBeWrittenIsNoReasonToGiveUpNames(t *testing.T) {
	f := archivetest.NewFixture(t, 2)
	_, packs := placeInParts(f)
	path := must(names.Cached(f.Archive))[packs[0]]
	check(t, errors.Join(os.Remove(path), os.MkdirAll(path+"/in the way", 0o700)))
	if err := names.CatchUp(t.Context(), f.Archive, f.How.Fetcher); err == nil || errors.Is(err, names.ErrUnreadNames) {
		t.Errorf("fetching: %v", err)
	}
}

func TestGivingUpAPackListsNoFileThatWasTakenBack(t *testing.T) {
	f := archivetest.NewFixture(t, 2)
	placeInParts(f)
	var private []mesh.ItemID
	check(t, names.Change(t.Context(), f.Archive, func(e *names.Edit) error {
		check(t, e.Update(func(put func(string, []names.File) error) error {
			for i := range 80 { // so many that the draft ends in another pack than the drop
				name := fmt.Sprintf("m3-wrong/%02d", i)
				file := names.File{Path: f.DataPath(name), ID: f.Write(name, []byte(name)), Size: uint64(len(name)), Revision: e.Revision()}
				private = append(private, file.ID)
				check(t, put(file.Path, []names.File{file}))
			}
			return nil
		}))
		return e.SaveDraft("import" + names.Interrupted)
	}))
	must(names.DropFolders(t.Context(), f.Archive, f.DataPath("m3-wrong")))
	must(PlaceWithNames(t.Context(), f.Archive, 2, f.How))
	head, packs := f.StoredNames()
	for _, id := range packs[len(packs)-3:] {
		hide(f, id)
	}
	if err := fetchNames(f); !errors.Is(err, names.ErrUnreadNames) {
		t.Fatalf("fetching: %v", err)
	}
	if err := names.Recover(t.Context(), f.Archive, f.How.Fetcher); !errors.Is(err, names.ErrUnreadNames) || len(archivetest.Entries(f.Archive)) == 0 {
		t.Fatalf("recovering gave no names: %v", err)
	}
	must(names.Drop(t.Context(), f.Archive, head.String()))
	must(PlaceWithNames(t.Context(), f.Archive, 2, f.How))
	for _, id := range private {
		if _, unlisted := f.Listed(id); unlisted == nil {
			t.Fatal("a file that was taken back is listed")
		}
	}
}

func TestUnreadNamesKeepNoFolderShortOfItsCopies(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 3)
	id := f.Write("vital/deed", []byte("deed"))
	placeTwoCopies(f)
	check(t, SetFolderCopies(t.Context(), f.Archive, f.DataPath("vital"), 3))
	backup := f.KeepNames()
	f.Write("thesis", []byte("thesis"))
	f.Reimport()
	must(StoreNames(t.Context(), f.Archive, 2, f.How))
	head, _ := f.StoredNames()
	putBack := hide(f, head)
	backup()
	copiesAfterRepair := func(unread bool) int {
		if err := names.CatchUp(t.Context(), f.Archive, f.How.Fetcher); (err != nil) != unread {
			t.Fatalf("fetching the names gives: %v", err)
		}
		repair(f, archivetest.NewHealth(0, 0, 0))
		return len(f.Item(id).Holders)
	}
	copies := copiesAfterRepair(true)
	putBack()
	if later := copiesAfterRepair(false); later != 3 {
		t.Fatalf("with the names read, the file has %d copies", later)
	}
	if copies < 3 {
		t.Errorf("the file has %d of its folder's 3 copies", copies)
	}
}
