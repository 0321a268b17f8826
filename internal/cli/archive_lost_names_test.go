package cli

import (
	"fmt"
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
)

func TestFilesExitsWith3WhileItsListMayLackNames(t *testing.T) {
	archivetest.LargeNames(t)
	nametree.NodeSize = 1
	f := withTwoPublished(t)
	for _, pack := range f.StoredPacks()[:1] {
		f.Hide(pack)
	}
	if err := os.RemoveAll(f.Path(names.CacheDir)); err != nil {
		t.Fatal(err)
	}
	for _, args := range [][]string{{"files"}, {"files", f.DataPath("books")}, {"files", "--json"}} {
		inArchive(f, exit.Negative, "names cannot be read", args...)
	}
	inArchive(f, exit.Failure, "--anew", "import", f.Data)
	inArchive(f, 0, "", "import", f.Data, "--anew")
	inArchive(f, 0, "books/c", "files", f.Data)
	inArchive(f, exit.Negative, "names was lost", "files", f.Data, "--all")
}

func TestDropExitsWith3IfItKeepsAnItemOfAnEarlierRelease(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	f := archivetest.NewFixture(t, 2)
	it := catalog.Item{ID: f.Write("old", []byte("1")), Size: 1}
	held := catalog.Item{ID: it.ID, Size: 1, Holders: []catalog.Holder{{Provider: 0}}}
	f.UnderOldRules(catalog.Draft{Items: catalog.Sorted(it)}, catalog.Draft{Items: catalog.Sorted(held)})
	f.UseManifest(f.Version2(fmt.Sprintf(`{"path":"/old","id":"%s","size":1,"imported":10}`, it.ID)))
	inArchive(f, exit.Negative, "kept "+it.ID.String(), "drop", f.DataPath("old"))
	inArchive(f, 0, "0 names and 1 items", "drop", it.ID.String())
}
