package place

import (
	"sync"
	"testing"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
)

func TestTheServiceUploadsOnlyWhatARunOfPlaceHasLeft(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFetching(t, 4, &fetch.Config{Allow: fetch.Loopback})
	ids := f.ImportFiles(10)
	serviceUploads := func() uint64 {
		a := must(archive.Open(f.Dir, ""))
		check(t, a.Ready())
		got := must(RepairSome(t.Context(), a, Round{Policy: health.Policy{Copies: 2}, Items: ids}, by(f, calm())))
		if got.Failed.Count > 0 {
			t.Errorf("the service reports %+v", got.Failed)
		}
		return got.Uploaded
	}
	var during uint64
	meanwhile := sync.OnceFunc(func() { during = serviceUploads() })
	how := by(f, calm())
	how.MaxBytes, how.Made = 7*2*40_000, func(transfer.Copy) { meanwhile() }
	must(Place(t.Context(), f.Archive, 2, how))
	if after := serviceUploads(); during != 0 || after != 3*40_000 {
		t.Errorf("the service uploaded %d bytes while place ran, and %d of the three items that it left", during, after)
	}
	check(t, f.Reload())
	f.WantCopies(2, ids...)
}
