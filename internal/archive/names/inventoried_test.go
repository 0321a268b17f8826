package names_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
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
			backup()
			check(t, names.CatchUp(ctx, f.Archive, f.How.Fetcher))
			if got := must(names.Drop(ctx, f.Archive, f.DataPath("a"))); got.Inventoried.Count != 1 || names.Holders(f.Archive, id) < 2 {
				t.Errorf("with the names lost %s the inventory of %s, the drop gave %+v", lost, holder, got)
			}
		}
	}
}

// importedByTheThirdRelease returns an archive with the file "0", as that release left it after import. Its chain has no head of names.
func importedByTheThirdRelease(t *testing.T, holders ...catalog.Holder) (*archivetest.Fixture, catalog.Item) {
	f := archivetest.NewFixture(t, 2)
	it := catalog.Item{ID: f.Write("0", []byte("0")), Size: 1}
	changes := []catalog.Draft{{Items: catalog.Sorted(it)}}
	if it.Holders = holders; len(holders) > 0 {
		changes = append(changes, catalog.Draft{Items: catalog.Sorted(it)})
	}
	f.UnderOldRules(changes...)
	f.UseManifest(fmt.Appendf(nil, `{"manifest_version":3}`+"\n"+`{"path":%q,"id":"%s","size":1,"revision":5}`+"\n", f.DataPath("0"), it.ID))
	return f, it
}

// Such an inventory's change is the same as one of place. See journal/bugs/names/unmarked-inventory.md.
func TestADropKeepsAnItemThatAnUnmarkedInventoryMayHaveListed(t *testing.T) {
	t.Parallel()
	for _, importsAgain := range []bool{false, true} {
		f, it := importedByTheThirdRelease(t, catalog.Holder{Provider: 0})
		if importsAgain {
			f.Reimport()
		}
		got := must(names.Drop(t.Context(), f.Archive, f.DataPath("0")))
		if got.Items != 0 || names.Holders(f.Archive, it.ID) != 1 || !slices.Equal(got.Undecided, []mesh.ItemID{it.ID}) {
			t.Fatalf("dropping the path gave %+v", got)
		}
		if got := must(names.Drop(t.Context(), f.Archive, it.ID.String())); got.Items != 1 {
			t.Fatalf("dropping the ID gave %+v", got)
		}
		must(files.Import(t.Context(), f.Archive, f.Data, files.Importing{BringBack: true}))
		placeTwoCopies(f)
		if got := must(names.Drop(t.Context(), f.Archive, f.DataPath("0"))); got.Items != 1 {
			t.Errorf("after a new import, dropping the path gave %+v", got)
		}
	}
}

func TestADropKeepsSuchAnItemOnceItLiesOnlyInAStripe(t *testing.T) {
	t.Parallel()
	f, it := importedByTheThirdRelease(t, catalog.Holder{Provider: 0})
	f.Reimport()
	f.StoreStripe(stripe.Code{K: 1, N: 2}, 0, []byte("0"))
	check(t, errors.Join(f.Begin(), f.Commit(catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: it.ID, Size: it.Size})}), f.Close()))
	if got := must(names.Drop(t.Context(), f.Archive, f.DataPath("0"))); got.Items != 0 || !slices.Equal(got.Undecided, []mesh.ItemID{it.ID}) {
		t.Errorf("dropping the path gave %+v", got)
	}
}

func TestADropTakesAnOldItemThatGotItsFirstCopyAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	f, _ := importedByTheThirdRelease(t)
	placeTwoCopies(f)
	if got := must(names.Drop(t.Context(), f.Archive, f.DataPath("0"))); got.Items != 1 || len(got.Undecided) > 0 {
		t.Errorf("%+v", got)
	}
}
