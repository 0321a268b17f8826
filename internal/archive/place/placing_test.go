package place

import (
	"context"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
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

func TestTheServiceUploadsWhatAPausedPlaceHasLeft(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 4)
	ids := f.ImportFiles(2)
	uploads := func() uint64 {
		return must(RepairSome(t.Context(), f.Archive, Round{Policy: health.Policy{Copies: 2}, Items: ids}, by(f, calm()))).Uploaded
	}
	running, pause := context.WithCancel(t.Context())
	end := announcePlacing(running, f.Archive)
	pause() // it keeps the lock
	check(t, os.Chtimes(f.Path(placingLock), time.Time{}, time.Now().Add(-2*pausedAfter)))
	during := uploads()
	if end(); during+uploads() == 0 {
		t.Fatal("the service uploads nothing once place has ended either")
	}
	if during == 0 {
		t.Errorf("the service uploads %d bytes while place makes no progress", during)
	}
}

func TestARunAfterAKilledPlaceUsesItsUploadsThoughTheChoicesDiffer(t *testing.T) {
	t.Parallel()
	placed := func(killed bool) uint64 {
		f := archivetest.NewFixture(t, 3)
		for _, name := range []string{"p0", "p1", "p2"} {
			check(t, f.EditProvider(name, func(p *catalog.Provider) { p.Capacity = 60_000 }))
		}
		f.ImportFiles(2)
		if killed {
			first, made := f.How, 0
			first.Made = func(transfer.Copy) {
				if made++; made == 2 { // the folder as a kill would leave it now
					f.Archive = archivetest.BackUp(t, f.Archive)
				}
			}
			must(Place(t.Context(), f.Archive, 1, first))
		}
		must(Place(t.Context(), f.Archive, 1, by(f, archivetest.NewHealth(9, 0, 0)))) // A verdict has failed p0 since.
		return held(f, 1) + held(f, 2)
	}
	if copies := placed(false); copies != 2 {
		t.Fatalf("with no run before it, place makes %d copies", copies)
	}
	copies := placed(true)
	if copies < 2 {
		t.Errorf("it places %d of 2 files at the two passing providers, which each offer room for one", copies)
	}
}

func TestAPlaceThatRunsForLongIsNotTakenForPaused(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		a := &archive.Archive{Dir: t.TempDir()}
		defer announcePlacing(t.Context(), a)()
		if time.Sleep(10 * pausedAfter); !IsPlacing(a) {
			t.Error("the service would upload beside it")
		}
	})
}
