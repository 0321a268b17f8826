package names_test

import (
	"cmp"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// draftFile leaves the draft of an import that was interrupted after reading one file.
func draftFile(f *archivetest.Fixture, name string) mesh.ItemID {
	file := names.File{Path: f.DataPath(name), ID: f.Write(name, []byte(name)), Size: uint64(len(name))}
	check(f.T, names.Change(f.T.Context(), f.Archive, func(e *names.Edit) error {
		file.Revision = e.Revision()
		must(e.Lacks(&file))
		check(f.T, e.Update(func(put func(string, []names.File) error) error { return put(file.Path, []names.File{file}) }))
		return cmp.Or(e.KeepOnlyRead(file.Path, 1), e.SaveUnsigned(file.Path))
	}))
	return file.ID
}

func TestNoChangeListsAFileOfAnImportThatIsTakenBack(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	f.Write("right", []byte("right"))
	placeTwoCopies(f)
	private := map[mesh.ItemID]bool{draftFile(f, "wrong/a"): true, draftFile(f, "wrong/b"): true}
	if got := must(names.DropFolders(t.Context(), f.Archive, f.DataPath("wrong"))); got.Names.Count != 2 {
		t.Errorf("dropped %+v", got)
	}
	must(place.PlaceWithNames(t.Context(), f.Archive, 2, f.How))
	f.WantNames("right")
	check(t, f.Store.EditedSince(0, func(id mesh.ItemID) {
		if private[id] {
			t.Errorf("the chain has the private item %s", id)
		}
	}))
}

func TestAnImportCanBeTakenBackInSeveralDrops(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	f.Write("right", []byte("right"))
	placeTwoCopies(f)
	draftFile(f, "wrong/a")
	private, wanted := draftFile(f, "wrong/b"), draftFile(f, "wanted")
	for _, name := range []string{"wrong/a", "wrong/b"} {
		must(names.Drop(t.Context(), f.Archive, f.DataPath(name)))
		must(place.UpdateNames(t.Context(), f.Archive, f.How))
		if _, unlisted := f.Listed(private); unlisted == nil {
			t.Errorf("dropping %s has listed another file of the import", name)
		}
	}
	must(place.PlaceWithNames(t.Context(), f.Archive, 2, f.How))
	f.WantNames("right wanted")
	f.WantCopies(2, wanted)
}
