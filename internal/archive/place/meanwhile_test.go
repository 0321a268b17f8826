package place

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/assign"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// answerOrders answers the orders to a provider in its place.
func answerOrders(f *archivetest.Fixture, name string, answer func(assign.Order) assign.Status) {
	var mu sync.Mutex
	front(f, name, func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodPost {
			return false
		}
		mu.Lock()
		defer mu.Unlock()
		if body, err := io.ReadAll(r.Body); err == nil {
			w.Header().Set(assign.Header, "1")
			_ = json.NewEncoder(w).Encode(answer(must(assign.Decode(body))))
		}
		return true
	})
}

func dropBeside(f *archivetest.Fixture, ids ...mesh.ItemID) {
	other := must(archive.Open(f.Dir, ""))
	check(f.T, errors.Join(other.Begin(), other.Commit(catalog.Draft{Drop: health.Distinct(ids)}), other.Close()))
}

func TestNoUploadBeginsAfterItsItemIsDropped(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	ids := f.ImportFiles(5)
	var uploads atomic.Int64
	drop := sync.OnceFunc(func() { dropBeside(f, ids...) })
	for _, name := range []string{"p0", "p1"} {
		front(f, name, func(_ http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodPut {
				body, _ := io.ReadAll(r.Body)
				if r.Body = io.NopCloser(bytes.NewReader(body)); len(body) > 0 {
					uploads.Add(1)
					drop()
				}
			}
			return false
		})
	}
	f.How.Parallel = 1
	if got := must(Place(t.Context(), f.Archive, 2, f.How)); uploads.Load() != 1 || got.Failed.Count+got.StruckOut.Count > 0 {
		t.Errorf("there were %d uploads after the drop: %+v", uploads.Load()-1, got)
	}
}

func TestAnUploadStopsWhenItsItemIsDropped(t *testing.T) {
	t.Parallel()
	const size = 48 << 20 // which is more than sockets buffer
	f := archivetest.NewFixture(t, 1)
	id := f.Write("large", make([]byte, size))
	f.ImportFiles(0)
	received := make(chan int64, 1)
	front(f, "p0", func(_ http.ResponseWriter, r *http.Request) bool {
		n, _ := io.CopyN(io.Discard, r.Body, 1000)
		dropBeside(f, id)
		rest, _ := io.Copy(io.Discard, r.Body)
		received <- n + rest
		return true
	})
	if got := must(Place(t.Context(), f.Archive, 1, f.How)); <-received == size || got.Failed.Count > 0 {
		t.Errorf("all was sent, or the command fails: %+v", got)
	}
}

func TestAFetchIsCalledOffWhenItsItemIsDropped(t *testing.T) {
	t.Parallel()
	f, id := fetchingWithOneCopy(t)
	var cancelled atomic.Bool
	answerOrders(f, "p1", func(o assign.Order) assign.Status {
		if o.Verb == assign.Fetch {
			dropBeside(f, id)
			return assign.Status{State: assign.Fetching}
		}
		cancelled.Store(o.Verb == assign.Cancel)
		return assign.Status{State: assign.Done}
	})
	if must(Place(t.Context(), f.Archive, 2, f.How)); !cancelled.Load() {
		t.Error("the target was left to fetch the dropped item")
	}
}

func TestCopiesThatAnotherCommandHasMadeMeanwhileAreNotSentAgain(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 2)
	ids := f.ImportFiles(5)
	got := must(Place(t.Context(), f.Archive, 1, beside(f, func(other *archive.Archive) { must(Place(t.Context(), other, 1, f.How)) })))
	if f.WantCopies(1, ids...); got.Uploaded != 40_000 {
		t.Errorf("it uploaded %d bytes", got.Uploaded)
	}
}

func TestTheManyItemsOfASlowHolderDoNotHoldUpAnothers(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFetching(t, 4, &fetch.Config{Allow: fetch.Loopback})
	id := f.ImportFiles(1)[0]
	must(Place(t.Context(), f.Archive, 1, only(f.How, 1)))
	var films []catalog.Item
	for i := range 100 { // they come first
		films = append(films, catalog.Item{ID: mesh.ItemID{1, byte(i)}, Size: 1 << 30, Holders: []catalog.Holder{{Provider: 0}}})
	}
	check(t, errors.Join(f.Begin(), f.Commit(catalog.Draft{Items: catalog.Sorted(films...)})))
	for p := range 4 {
		answerOrders(f, fmt.Sprint("p", p), func(o assign.Order) assign.Status {
			return assign.Status{State: map[bool]assign.State{true: assign.Done, false: assign.Fetching}[o.Item == id]}
		})
	}
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	defer stop()
	f.How.Stall, f.How.Made = time.Hour, func(transfer.Copy) { stop() }
	if _, err := Place(ctx, f.Archive, 2, f.How); len(f.Item(id).Holders) != 2 {
		t.Errorf("the small item is at %v: %v", f.Item(id).Holders, err)
	}
}

func TestAnInterruptedFetchGoesOnAtTheSameTarget(t *testing.T) {
	t.Parallel()
	f, id := fetchingWithOneCopy(t)
	ctx, interrupt := context.WithCancel(t.Context())
	answerOrders(f, "p3", func(o assign.Order) assign.Status {
		if ctx.Err() != nil {
			return assign.Status{State: assign.Done}
		} else if o.Verb == assign.Ask {
			interrupt()
		}
		return assign.Status{State: assign.Fetching, Bytes: 20_000}
	})
	if _, err := Place(ctx, f.Archive, 2, only(f.How, 3)); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	wantAfter(f, must(Place(t.Context(), f.Archive, 2, f.How)), 1, 0, 0, id, 0, 3)
}
