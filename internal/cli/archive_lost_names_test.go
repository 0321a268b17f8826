package cli

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

func TestFilesExitsWith3WhileItsListMayLackNames(t *testing.T) {
	f := withTwoPublished(t)
	older := f.KeepNames()
	f.Write("films/new", []byte("new"))
	inArchive(f, 0, "", "import", f.Data)
	head, _ := f.StoredNames()
	if err := errors.Join(os.Remove(f.CopyPath(0, head)), os.Remove(f.CopyPath(1, head))); err != nil {
		t.Fatal(err)
	}
	older()
	inArchive(f, 0, "They are lost", "drop", head.String())
	for _, args := range [][]string{{"files"}, {"files", f.DataPath("films")}, {"files", f.DataPath("films/new")}, {"files", "--json"}} {
		inArchive(f, exit.Negative, "names was lost", args...)
	}
	inArchive(f, exit.Negative, "films/a", "files", f.Data)
	inArchive(f, 0, "", "import", f.Data)
	inArchive(f, 0, "films/new", "files", f.Data)
}

func TestDropExitsWith3IfItKeepsAnItemOfAnEarlierRelease(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	f := archivetest.NewFounded(t)
	it := catalog.Item{ID: f.Write("old", []byte("1")), Size: 1}
	for _, it.Holders = range [][]catalog.Holder{nil, {{Provider: 0}}} {
		if err := f.Commit(catalog.Draft{Items: catalog.Sorted(it)}); err != nil {
			t.Fatal(err)
		}
	}
	f.UseManifest(f.Version2(fmt.Sprintf(`{"path":"/old","id":"%s","size":1,"imported":10}`, it.ID)))
	inArchive(f, exit.Negative, "kept "+it.ID.String(), "drop", f.DataPath("old"))
	inArchive(f, 0, "0 names and 1 items", "drop", it.ID.String())
}
