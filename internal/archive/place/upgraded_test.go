package place

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
)

func TestDaemonsOfAnEarlierReleaseGetNoCopies(t *testing.T) {
	t.Parallel()
	const old = 12
	f := archivetest.NewFixture(t, old+2)
	for _, host := range f.Hosts[:old] {
		host.Old.Store(true)
	}
	ids := f.ImportFiles(3)
	must(Place(t.Context(), f.Archive, 2, f.How))
	f.WantCopies(2, ids...)
	for _, id := range ids {
		if first := f.Item(id).Holders[0].Provider; first < old {
			t.Errorf("provider %d got item %s", first, id)
		}
	}
}
