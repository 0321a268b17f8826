package world

import (
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Ingested returns the changes that the archive signs during the run, one after each Ingest.Every. Each adds made-up stripes.
func (w *World) Ingested() iter.Seq[catalog.Draft] {
	return func(yield func(catalog.Draft) bool) {
		random := rand.New(rand.NewPCG(w.Seed, 1))
		holder := stripetest.AtRandom(random, 0, mesh.ProviderID(w.Founders), w.LastEpoch()+2) // no farm has the shards, so none may come due
		for range w.ingests() {
			var draft catalog.Draft
			var items []catalog.Item
			for range w.Ingest.Stripes {
				_, listed := stripetest.MadeUp(random, &draft, stripe.Code{K: 32, N: 80}, stripetest.ItemsInStripe, holder)
				items = append(items, listed...)
			}
			slices.SortFunc(items, func(a, b catalog.Item) int { return catalog.CompareIDs(a.ID, b.ID) })
			if draft.Items = slices.Values(items); !yield(draft) {
				return
			}
		}
	}
}

func (w *World) ingests() int {
	if w.Ingest.Stripes == 0 {
		return 0
	}
	epochs := w.Epochs
	if w.SkipFirstEpoch {
		epochs--
	}
	return int(time.Duration(epochs) * w.Epoch / w.Ingest.Every)
}

// IngestTime returns when the archive sends the nth of those changes, counted from 1.
func (w *World) IngestTime(n uint64) time.Time {
	first := w.Schedule.First
	if w.SkipFirstEpoch {
		first++
	}
	return w.Schedule.Start(first).Add(time.Duration(n) * w.Ingest.Every)
}
