package place

import (
	"os"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

// The packs of a lost head are such items, and no path leads to them.
func TestALostItemWithNoFileIsReportedWithItsRemedy(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	id := f.ImportFiles(1)[0]
	must(Place(t.Context(), f.Archive, 1, f.How))
	it := f.Item(id)
	must(names.Drop(t.Context(), f.Archive, id.String()))
	check(t, f.Begin())
	check(t, f.Commit(catalog.Draft{Items: catalog.Sorted(it)}))
	check(t, os.Remove(f.CopyPath(it.Holders[0].Provider, id)))

	got := must(Place(t.Context(), f.Archive, 2, f.How))
	if got.Failed.Count != 1 || !strings.Contains(got.Failed.First[0].Why, "'auditmesh archive drop "+id.String()+"'") {
		t.Fatalf("%+v", got.Failed)
	}
	must(names.Drop(t.Context(), f.Archive, id.String()))
	if got := must(Place(t.Context(), f.Archive, 2, f.How)); got.Failed.Count != 0 {
		t.Errorf("after the drop: %+v", got.Failed)
	}
}
