package place

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/inplace"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/hashing"
)

// hashAt has a daemon serve a file of 40,000 bytes in place. No catalog lists it yet.
func hashAt(f *archivetest.Fixture, p mesh.ProviderID, n byte) mesh.ItemID {
	dir, data := f.T.TempDir(), bytes.Repeat([]byte{'h', n}, 20_000)
	check(f.T, os.WriteFile(filepath.Join(dir, "file"), data, 0o644))
	must(hashing.Run(f.T.Context(), hashing.Config{
		Store: must(folderstore.Open(f.StoreDir(p))), Under: dir, ProgressFile: filepath.Join(dir, "progress"),
		Item: func(mesh.ItemID, uint64) error { return nil }, Progress: func(hashing.Totals) {},
	}))
	return content.ID(data)
}

func hashAndList(f *archivetest.Fixture, p mesh.ProviderID, n byte) mesh.ItemID {
	id := hashAt(f, p, n)
	listAt(f, fmt.Sprint("p", p), id)
	return id
}

// withHashedCopy returns an archive whose two providers hold one item. The first serves it in place.
// counted returns the bytes that count against that one's capacity after a repair.
func withHashedCopy(t *testing.T) (f *archivetest.Fixture, id mesh.ItemID, counted func() uint64) {
	f = archivetest.NewFixture(t, 2)
	id = hashAndList(f, 0, 0)
	setCapacity(f, 0, 100_000)
	must(Place(t.Context(), f.Archive, 2, f.How))
	counted = func() uint64 {
		repair(f, calm())
		return must(findInPlace(f.Archive, false)).used(0, must(f.Version.Holdings(0, catalog.Eventually)))
	}
	if got := counted(); got != 0 || held(f, 0)+held(f, 1) != 2 {
		t.Fatalf("%d bytes count, of %+v", got, f.Item(id))
	}
	return f, id, counted
}

func later(f *archivetest.Fixture, by time.Duration) {
	now := f.Now().Add(by)
	f.Now = func() time.Time { return now }
}

func TestAHashedCopyTakesRoomOnceTheArchiveHasWrittenIt(t *testing.T) {
	t.Parallel()
	for name, write := range map[string]func(*archivetest.Fixture, mesh.ItemID){
		"rewritten": func(f *archivetest.Fixture, id mesh.ItemID) {
			check(t, os.Remove(f.CopyPath(0, id)))
			h := archivetest.NewHealth(0, 0)
			h.Lost[health.Placed{Item: id, Provider: 0}] = true
			repair(f, h)
			later(f, storeAnswerLasts+time.Minute)
		},
		"released and placed again": func(f *archivetest.Fixture, id mesh.ItemID) {
			check(t, f.Begin())
			check(t, f.Commit(catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: id, Size: 40_000, Holders: []catalog.Holder{{Provider: 1}}})}))
			check(t, os.Remove(f.CopyPath(0, id)))
			must(Place(t.Context(), f.Archive, 2, f.How))
		},
	} {
		f, id, counted := withHashedCopy(t)
		write(f, id)
		noted := counted()
		check(t, os.Remove(f.Path(inPlaceFile)))
		check(t, os.Remove(f.Path(inPlaceList(0))))
		if anew := counted(); noted != 40_000 || anew != 40_000 {
			t.Errorf("%s: %d bytes count, and %d in a folder that was recovered", name, noted, anew)
		}
	}
}

// An export does not say which copies are hashed.
func TestAfterStartingAgainAShrinkMovesAllUploadsAndNoHashedCopy(t *testing.T) {
	t.Parallel()
	for _, hasNames := range []bool{true, false} {
		f := archivetest.NewFixture(t, 2)
		uploaded := f.ImportFiles(1)[0]
		must(Place(t.Context(), f.Archive, 1, only(f.How, 0)))
		if hasNames {
			must(StoreNames(t.Context(), f.Archive, 2, f.How))
		}
		hashed := hashAndList(f, 0, 0)
		startAgain(f)
		setCapacity(f, 0, 1)
		repair(f, calm())
		holds := func(id mesh.ItemID) bool { return slices.Contains(archive.HolderIDs(f.Item(id)), 0) }
		if holds(uploaded) || !holds(hashed) {
			t.Errorf("with names %v, it keeps the upload: %v, and the hashed copy: %v", hasNames, holds(uploaded), holds(hashed))
		}
	}
}

func TestADaemonThatDoesNotSayWhatIsHashedStopsOnlyItsShrink(t *testing.T) {
	t.Parallel()
	f, id := withOneCopy(t)
	var upgraded atomic.Bool
	var asked atomic.Int32
	front(f, "p0", func(w http.ResponseWriter, r *http.Request) (refused bool) {
		if refused = r.URL.Path == inplace.Path && asked.Add(1) > 0 && !upgraded.Load(); refused {
			http.NotFound(w, r)
		}
		return refused
	})
	setCapacity(f, 0, 1)
	got := must(Repair(t.Context(), f.Archive, calm(), health.Policy{Copies: 2}, f.How))
	if wantAfter(f, got, 1, 0, 0, id, 0, 1); got.Stuck.Count != 1 || !strings.Contains(got.Stuck.First[0].Why, "earlier release") || stuckByStatus(f, calm()).Count != 1 {
		t.Errorf("it reports %+v", got.Stuck)
	}
	upgraded.Store(true)
	later(f, storeSilenceLasts+time.Minute)
	if got := repair(f, calm()); held(f, 0) > 0 || asked.Load() != 2 {
		t.Errorf("after %d questions it holds %d copies, with %+v", asked.Load(), held(f, 0), got)
	}
}

func TestAnAnswerFromBeforeAnInventoryMovesNothing(t *testing.T) {
	t.Parallel()
	f, _, _ := withHashedCopy(t)
	front(f, "p0", func(w http.ResponseWriter, r *http.Request) (refused bool) {
		if refused = r.URL.Path == inplace.Path; refused {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return refused
	})
	hashAndList(f, 0, 1)
	setCapacity(f, 0, 1)
	if got := repair(f, calm()); held(f, 0) != 2 || got.Stuck.Count != 1 || !strings.Contains(got.Stuck.First[0].Why, "503") {
		t.Errorf("it holds %d copies, after %+v", held(f, 0), got)
	}
}
