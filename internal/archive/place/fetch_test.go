package place

import (
	"context"
	"errors"
	"net/http"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/assign"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// fetchingWithOneCopy has an item at p0, and no original.
func fetchingWithOneCopy(t *testing.T) (*archivetest.Fixture, mesh.ItemID) {
	f := archivetest.NewFetching(t, 4, &fetch.Config{Allow: fetch.Loopback})
	id := f.ImportFiles(1)[0]
	must(Place(t.Context(), f.Archive, 1, f.How))
	check(t, os.RemoveAll(f.Data))
	return f, id
}

func TestANewItemIsUploadedOnceUnlessTheProvidersCannotFetchIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fetching *fetch.Config
		uploads  uint64
	}{
		"they fetch":                   {&fetch.Config{Allow: fetch.Loopback}, 1},
		"they are old":                 {nil, 3},
		"they may not dial each other": {&fetch.Config{}, 3},
	} {
		f := archivetest.NewFetching(t, 4, c.fetching)
		ids := f.ImportFiles(10)
		if got := must(Place(t.Context(), f.Archive, 3, f.How)); got.Uploaded != 10*40_000*c.uploads || got.StruckOut.Count > 0 {
			t.Errorf("%s: %+v", name, got)
		}
		f.WantCopies(3, ids...)
	}
}

func TestATargetsWordThatItHasFetchedGivesUpNoCopy(t *testing.T) {
	t.Parallel()
	for _, mayRead := range []bool{false, true} {
		f, id := fetchingWithOneCopy(t)
		h := established(f)
		check(t, MoveLater(f.Archive, "p0", nil))
		f.How.MayRead = func(uint64) bool { return mayRead }
		f.How.Targets = func(p mesh.ProviderID) bool { return p == 1 }
		f.How.Made = func(transfer.Copy) { _ = os.Remove(f.CopyPath(1, id)) }
		got := repair(f, h)
		if wantAfter(f, got, 1, 0, 0, id, 0, 1); got.Uploaded > 0 {
			t.Errorf("the archive sent %d bytes", got.Uploaded)
		}
	}
}

func TestATargetThatFailsInMidFetchIsReplaced(t *testing.T) {
	t.Parallel()
	f, id := fetchingWithOneCopy(t)
	front(f, "p1", func(w http.ResponseWriter, _ *http.Request) bool {
		w.Header().Set("Auditmesh-Assignments", "1")
		_, _ = w.Write([]byte(`{"state":"failed","cause":"expired"}`))
		return true
	})
	got := must(Repair(t.Context(), f.Archive, calm(), health.Policy{Copies: 2}, f.How))
	if wantAfter(f, got, 1, 0, 0, id, 0, 2); got.Uploaded > 0 {
		t.Errorf("the archive sent %d bytes", got.Uploaded)
	}
}

func TestAFetchIsGivenUpOnOnlyIfItStalls(t *testing.T) {
	const size, stall = 160_000_000, DefaultStall
	errDown := errors.New("connection refused")
	at := func(perSecond uint64, since time.Duration) (assign.Status, error) {
		if bytes := perSecond * uint64(since/time.Second); bytes < size {
			return assign.Status{State: assign.Fetching, Bytes: bytes}, nil
		}
		return assign.Status{State: assign.Done}, nil
	}
	downFor := func(span time.Duration) func(time.Duration) (assign.Status, error) {
		return func(since time.Duration) (assign.Status, error) {
			if since > time.Minute && since < time.Minute+span {
				return assign.Status{}, errDown
			}
			return at(250_000, since)
		}
	}
	for name, c := range map[string]struct {
		answer func(since time.Duration) (assign.Status, error)
		want   error
		within time.Duration
	}{
		"a home line": {downFor(0), nil, 11 * time.Minute},
		"it restarts": {downFor(10 * time.Second), nil, 11 * time.Minute},
		"it dies":     {downFor(time.Hour), errDown, 90 * time.Second},
		"it stops":    {func(since time.Duration) (assign.Status, error) { return at(250_000, min(since, time.Minute)) }, errFetchStalls, 4 * time.Minute},
		"it drips":    {func(since time.Duration) (assign.Status, error) { return at(100, since) }, errFetchStalls, 3 * time.Minute},
		"it forgets":  {func(time.Duration) (assign.Status, error) { return assign.Status{State: assign.Unknown}, nil }, errFetchStalls, 3 * time.Minute},
		"it is full": {func(time.Duration) (assign.Status, error) {
			return assign.Status{State: assign.Failed, Cause: assign.NoRoom}, nil
		}, upload.ErrNoRoom, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			began, asked := time.Now(), 0
			err := awaitFetch(t.Context(), size, stall, func(context.Context, bool) (assign.Status, error) { asked++; return c.answer(time.Since(began)) }, func(uint64, float64) bool { return true })
			if !errors.Is(err, c.want) || time.Since(began) > c.within || asked > 150 {
				t.Errorf("%s: %v, after %v and %d requests", name, err, time.Since(began), asked)
			}
		})
	}
}

func TestNoHolderIsAskedForMoreFetchesThanAHomeLineCarries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, began := new(turns), time.Now()
		var fetches sync.WaitGroup
		for range 6 * servedEach {
			fetches.Go(func() {
				_, served, _ := p.takeHolder(t.Context(), []mesh.ProviderID{0, 1}, class{})
				time.Sleep(time.Minute)
				served()
			})
		}
		if fetches.Wait(); time.Since(began) != 3*time.Minute {
			t.Errorf("two holders took %v", time.Since(began))
		}
	})
}
