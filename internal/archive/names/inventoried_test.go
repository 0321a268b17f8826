package names_test

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

func TestAnInventoryKeepsItsItemWhateverBecomesOfTheNames(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"before", "after"} {
		for _, holder := range []string{"p0", "p1", "p2"} { // one of them is new
			f, ctx := archivetest.NewFixture(t, 3), t.Context()
			id := f.Write("a", []byte("a"))
			placeTwoCopies(f)
			backup := f.KeepNames()
			if lost == "before" {
				check(t, os.RemoveAll(f.Path(names.CacheDir)))
			}
			row := id.String() + ",1," + holder + "\n"
			if _, err := f.ImportInventory(ctx, strings.NewReader(row), archive.Inventory{}); !errors.Is(err, archive.ErrNoChange) {
				check(t, err)
			}
			if backup(); names.CatchUp(ctx, f.Archive, f.How.Fetcher) != nil {
				giveUp(f)
			}
			if got := must(names.Drop(ctx, f.Archive, f.DataPath("a"))); got.Inventoried.Count != 1 || names.Holders(f.Archive, id) < 2 {
				t.Errorf("with the names lost %s the inventory of %s, the drop gave %+v", lost, holder, got)
			}
		}
	}
}

// Such an inventory's change is the same as one of place. See journal/limit-unmarked-inventory.md.
//
// Known issue (harm): If a file was imported, and an inventory of the first three releases then listed its item, `drop` of its last path gives the item up.
// To avoid it: Run that inventory again after upgrading.
func TestKnownBugADropTakesAnItemThatAnUnmarkedInventoryListed(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	it := f.Item(f.ImportFiles(1)[0])
	it.Holders = []catalog.Holder{{Provider: 0}}
	check(t, f.Commit(catalog.Draft{Items: slices.Values([]catalog.Item{it})}))
	got := must(names.Drop(t.Context(), f.Archive, f.DataPath("0")))
	knownbug.Expect(t, got.Items == 1, "the item is dropped")
}
