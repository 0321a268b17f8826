package names_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/format/content"
)

func TestAnItemIsListedExactlyWhileItHasANameOrAnInventoryListedIt(t *testing.T) {
	t.Parallel()
	const data = "same"
	id := content.ID([]byte(data))
	for seed := range uint64(8) {
		f, r := archivetest.NewFixture(t, 2), rand.New(rand.NewPCG(seed, 0))
		named, inventoried := map[string]bool{}, false
		var backup func() // puts back an older cache
		for step := range 30 {
			name := fmt.Sprint(r.IntN(2))
			switch op := r.IntN(12); {
			case op < 4:
				f.Write(name, []byte(data))
				must(files.Import(t.Context(), f.Archive, f.DataPath(name), files.Importing{BringBack: true}))
				named[name] = true
			case op < 8 && named[name]:
				must(names.Drop(t.Context(), f.Archive, f.DataPath(name)))
				delete(named, name)
			case op == 8:
				_, _ = f.ImportInventory(t.Context(), strings.NewReader(id.String()+",4,p1\n"), archive.Inventory{}) // it may change nothing
				inventoried = true
			case op == 9 && (inventoried || len(named) > 0):
				must(names.Drop(t.Context(), f.Archive, id.String()))
				named, inventoried = map[string]bool{}, false
			case op == 10 && len(named) > 0:
				must(place.PlaceWithNames(t.Context(), f.Archive, 1, f.How))
				backup = f.KeepNames()
			case op == 11 && backup != nil:
				must(place.StoreNames(t.Context(), f.Archive, 1, f.How))
				backup()
				check(t, names.CatchUp(t.Context(), f.Archive, f.How.Fetcher))
			}
			if _, err := f.Listed(id); (err == nil) != (inventoried || len(named) > 0) {
				t.Fatalf("seed %d, step %d: with the names %v, and inventoried %v: %v", seed, step, named, inventoried, err)
			}
		}
	}
}
