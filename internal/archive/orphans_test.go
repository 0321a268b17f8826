package archive

import (
	"context"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestNamesThatWereUploadedAndNeverListedAreDropped(t *testing.T) {
	for _, crashesAgain := range []bool{false, true} {
		f := newFixture(t, 2)
		f.importFiles(2)
		st := &storing{archive: f.Archive, how: f.how, copies: 2, dir: f.Path(sealingDir), key: sealed.KeyOf(f.secret), found: new(sealedItems), stored: must(f.loadStored())}
		for _, step := range []func(context.Context) error{st.seal, st.upload} { // and it crashes before listing them
			check(t, step(t.Context()))
		}
		orphans := slices.Concat(st.parts, []mesh.ItemID{st.head})
		if crashesAgain { // between listing them as orphans and dropping them
			check(t, f.begin())
			check(t, f.commit(catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: st.head, Size: orphanSize})}))
		}
		f.write("more", []byte("more"))
		f.place()
		if dropped := must(f.Store.Dropped(f.Store.Head().Seq, orphans)); len(dropped) != len(orphans) {
			t.Errorf("%d of %d uploads can be pruned", len(dropped), len(orphans))
		}
		check(t, f.Version.Items(func(it catalog.Item) error {
			if len(it.Holders) != 2 {
				t.Errorf("the catalog has %+v", it)
			}
			return nil
		}))
	}
}
