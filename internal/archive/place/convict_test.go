package place

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestAConvictGetsNoCopyThoughNoVerdictShowsItsConviction(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 3)
	convict := f.Version.Providers()[1]
	convict.SetConviction(catalog.Conviction{Failed: mesh.Keeping, Change: f.Store.Head().Seq + 1})
	check(t, f.Commit(catalog.Draft{Providers: []catalog.Provider{convict}}))
	ids := f.ImportFiles(3)
	must(PlaceWithNames(t.Context(), f.Archive, 2, f.How))
	if f.WantCopies(2, ids...); held(f, 1) > 0 {
		t.Errorf("the convict has %d copies", held(f, 1))
	}
}
