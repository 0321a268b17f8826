package undo

import (
	"flag"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var (
	manyItems   = flag.Int("items", 2000, "items in the archive of TestAnUndoInALargeArchive")
	manyDropped = flag.Int("dropped", 1000, "how many of them the thief drops")
)

// peakHeap runs work, and returns the most that the live heap has grown at any collection.
func peakHeap(work func()) (grown uint64) {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	live := func() uint64 { metrics.Read(sample); return sample[0].Value.Uint64() }
	runtime.GC()
	before, ended := live(), make(chan struct{})
	go func() { defer close(ended); work() }()
	for samples := time.Tick(20 * time.Millisecond); ; {
		select {
		case <-samples:
			grown = max(grown, max(live(), before)-before)
		case <-ended:
			return grown
		}
	}
}

// With -v, -items and -dropped it gives the figures of journal/runs/long-histories-and-large-undos.md.
func TestAnUndoInALargeArchive(t *testing.T) {
	r, random := newRobbed(t, 3), rand.New(rand.NewPCG(1, 1))
	ids := make([]mesh.ItemID, *manyItems)
	for i := range ids {
		ids[i] = stripetest.AnyID(random)
	}
	slices.SortFunc(ids, catalog.CompareIDs)
	r.by(r.honest, catalog.Draft{Items: func(yield func(catalog.Item) bool) {
		holders := []catalog.Holder{{Provider: 0}, {Provider: 1}, {Provider: 2}}
		for i := 0; i < len(ids) && yield(catalog.Item{ID: ids[i], Size: 1000, Holders: holders}); i++ {
		}
	}})
	want := r.Totals()
	r.beginTheft()
	random.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	r.by(r.thief, catalog.Draft{Drop: ids[:*manyDropped]})
	var got *Restored
	began := time.Now()
	heap := peakHeap(func() { got = r.undo() })
	t.Logf("%d items, of which %d were dropped: %.1f s, and a live heap of %d MB", len(ids), *manyDropped, time.Since(began).Seconds(), heap/1e6)
	if got.Items != *manyDropped || r.Totals() != want {
		t.Errorf("it has brought back %d items, and the totals are %+v, want %+v", got.Items, r.Totals(), want)
	}
}
