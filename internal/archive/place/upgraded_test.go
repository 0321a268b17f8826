package place

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
)

func TestADaemonOfAnEarlierReleaseGetsNoCopies(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 3)
	f.Hosts[0].Old.Store(true)
	ids := f.ImportFiles(6)
	must(Place(t.Context(), f.Archive, 2, f.How))
	f.WantCopies(2, ids...)
	for _, id := range ids {
		if _, holds := f.Item(id).Holder(0); holds {
			t.Errorf("it got item %s", id)
		}
	}
}
