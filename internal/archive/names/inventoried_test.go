package names_test

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/names"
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
