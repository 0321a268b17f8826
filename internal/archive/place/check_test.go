package place

import (
	"io"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/internal/access/assign"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestDamageThatShowsAfterACopyWasReadStopsTheRelease(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*archivetest.Fixture, mesh.ItemID){
		"another command meets rot": func(f *archivetest.Fixture, id mesh.ItemID) {
			rot(f, 1, id)
			f.SetDown(true, 0)
			other := must(archive.Open(f.Dir, ""))
			if _, err := must(transfer.NewReader(other, f.How.Fetcher, nil)).Whole(t.Context(), id); err == nil || !isDir(f.Path("damaged")) {
				t.Errorf("the read left no note: %v", err)
			}
		},
		"the file is gone": func(f *archivetest.Fixture, id mesh.ItemID) { check(t, os.Remove(f.CopyPath(1, id))) },
	} {
		f, id := withOneCopy(t)
		must(Place(t.Context(), f.Archive, 2, f.How))
		afterTheRead := sync.OnceFunc(func() { spoil(f, id) })
		front(f, "p1", func(_ http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodPost {
				afterTheRead()
			}
			return false
		})
		if tryRelease(f, "p0", nil, calm()) == nil {
			t.Errorf("%s, and the last whole copy is released", name)
		}
	}
}

func isDir(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

func TestASilentHolderDoesNotCostAReleaseATimeoutForEachItem(t *testing.T) {
	t.Parallel()
	const items = 60
	f := archivetest.NewFetching(t, 3, &fetch.Config{Allow: fetch.Loopback})
	f.ImportFiles(items)
	must(Place(t.Context(), f.Archive, 3, f.How))
	var timeouts atomic.Int64
	silent := f.Version.Providers()[1].URL
	f.How.Fetcher = dialing(func(address string) error {
		if "http://"+address != silent {
			return nil
		}
		timeouts.Add(1)
		return os.ErrDeadlineExceeded
	})
	if check(t, tryRelease(f, "p0", nil, audited(f))); timeouts.Load() > 2*transfer.LargeAtOnce {
		t.Errorf("%d items took %d timeouts", items, timeouts.Load())
	}
}

// Some of those would write the copy anew, and so double the room that a file takes which was hashed where it lies.
func TestADaemonOfAnEarlierReleaseDoesNotVerifyItsCopyAndHoldsNoReleaseBack(t *testing.T) {
	t.Parallel()
	f, _ := withSpareCopy(t, nil)
	for _, name := range []string{"p1", "p2"} {
		front(f, name, func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path != assign.Path {
				return false
			}
			if must(io.ReadAll(r.Body))[0] == 1 {
				t.Errorf("%s got an order of a version that it takes", name)
			}
			w.Header().Set(assign.Header, "1")
			http.Error(w, "format version is 2, and this build reads version 1", http.StatusBadRequest)
			return true
		})
	}
	check(t, tryRelease(f, "p0", nil, audited(f)))
}
