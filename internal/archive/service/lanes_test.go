package service

import (
	"bytes"
	"context"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/assign"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// neverFinish makes every provider say that it is still fetching an item. It counts the orders to fetch that.
func (r *rig) neverFinish(item mesh.ItemID) *atomic.Int64 {
	orders := new(atomic.Int64)
	for _, p := range r.Version.Providers() {
		proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(p.URL)))
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) {
			body, _ := io.ReadAll(q.Body)
			if o, err := assign.Decode(body); err == nil && o.Item == item {
				if o.Verb == assign.Fetch {
					orders.Add(1)
				}
				w.Header().Set(assign.Header, "1")
				_, _ = w.Write([]byte(`{"state":"fetching"}`))
				return
			}
			q.Body = io.NopCloser(bytes.NewReader(body))
			proxy.ServeHTTP(w, q)
		}))
		r.T.Cleanup(server.Close)
		must(0, r.EditProvider(p.Name, func(p *catalog.Provider) { p.URL = server.URL }))
	}
	return orders
}

// A changingVerdict may be replaced while the lanes run.
type changingVerdict struct{ atomic.Pointer[health.Health] }

func (v *changingVerdict) Latest(*archive.Archive) (*health.Health, error) { return v.Load(), nil }
func (v *changingVerdict) LatestOrLate(*archive.Archive) *health.Health    { return v.Load() }

func TestACopyThatTakesLongHoldsUpNoOtherAndIsStartedOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	slow := r.ImportFiles(2)[1]
	must(place.Place(t.Context(), r.Archive, 3, r.How))
	orders := r.neverFinish(slow)
	must(deliver.Submit(t.Context(), r.Archive))
	must(0, r.Close())

	s, verdict := r.service, new(changingVerdict)
	ctx, stop := context.WithTimeout(t.Context(), 3*time.Minute)
	s.Verdicts, s.How.Stall, s.How.SignEvery = verdict, time.Hour, time.Millisecond
	s.Open = func() (*archive.Archive, error) {
		a, err := archive.Open(r.Dir, "")
		if err == nil {
			a.Wait = func() bool { return wait.For(ctx, time.Millisecond) }
		}
		return a, err
	}
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	lanes := []*lane{{next: s.lastCopies()}, {next: s.afterVerdicts()}}
	for _, l := range lanes {
		l.wake = make(chan struct{})
		running.Go(func() { s.runLane(ctx, l) })
	}
	lost, epoch := map[health.Placed]bool{}, mesh.Epoch(10)
	// loseTwoUntil gives verdicts by which an item too is down to one copy, until something has happened.
	loseTwoUntil := func(id mesh.ItemID, what string, happened func() bool) {
		lost = maps.Clone(lost)
		for _, holder := range r.Item(id).Holders[:2] {
			lost[health.Placed{Item: id, Provider: holder.Provider}] = true
			must(0, os.Remove(r.CopyPath(holder.Provider, id)))
		}
		for ; !happened(); epoch++ {
			h := archivetest.NewHealth(0, 0, 0, 0)
			h.Epoch, h.Lost = epoch, lost
			verdict.Store(h)
			must(0, r.HoldNewest())
			must(0, s.count(r.Archive, h.Judge(health.Policy{Copies: 3}), false))
			for _, l := range lanes {
				select {
				case l.wake <- struct{}{}:
				default:
				}
			}
			if !wait.For(ctx, 200*time.Millisecond) {
				t.Fatal(what)
			}
		}
	}
	verdictsSince := 0
	loseTwoUntil(slow, "the first item is not assigned", func() bool { verdictsSince += int(min(orders.Load(), 1)); return verdictsSince > 5 })
	before := r.Item(r.item)
	loseTwoUntil(r.item, "the second item waits for the first", func() bool {
		return slices.ContainsFunc(r.Item(r.item).Holders, func(h catalog.Holder) bool { return !slices.Contains(before.Holders, h) })
	})
	if orders.Load() != 1 {
		t.Errorf("the first item was assigned %d times", orders.Load())
	}
}
