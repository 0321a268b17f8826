package place

import (
	"context"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestNamesThatWereUploadedAndNeverListedAreDropped(t *testing.T) {
	t.Parallel()
	for _, crashesAgain := range []bool{false, true} {
		f := archivetest.NewFixture(t, 2)
		f.ImportFiles(2)
		st := &Storing{Archive: f.Archive, How: f.How, Copies: 2, Dir: f.Path(sealingDir), Key: sealed.KeyOf(f.Secret), Found: new(archive.SealedItems), Stored: must(names.LoadStored(f.Archive))}
		for _, step := range []func(context.Context) error{st.seal, st.Upload} { // and it crashes before listing them
			check(t, step(t.Context()))
		}
		orphans := slices.Concat(st.Parts, []mesh.ItemID{st.Head})
		if crashesAgain { // between listing them as orphans and dropping them
			check(t, f.Begin())
			check(t, f.Commit(catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: st.Head, Size: orphanSize})}))
		}
		f.Write("more", []byte("more"))
		placeTwoCopies(f)
		if dropped := must(f.Store.Dropped(f.Store.Head().Seq, orphans)); len(dropped) != len(orphans) {
			t.Errorf("%d of %d uploads can be pruned", len(dropped), len(orphans))
		}
		check(t, f.Version.Items(func(it catalog.Item) error {
			if len(it.Holders) != 2 && !settings.Is(it) {
				t.Errorf("the catalog has %+v", it)
			}
			return nil
		}))
	}
}
