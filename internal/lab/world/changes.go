package world

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// afterTheRun returns the epoch from which the shards of a change are due. No farm has them, and machines may run until the deadline.
func (w *World) afterTheRun() mesh.Epoch {
	last, _, _ := w.Schedule.At(w.Deadline())
	return last + 2
}

// Sendings returns the scenario's changes and those of its ingest, in order of time.
func (w *World) Sendings() []scenario.Change {
	all, first := slices.Clone(w.Changes), w.Schedule.First
	if w.SkipFirstEpoch {
		first++
	}
	length := time.Duration(w.LastEpoch()+1-first) * w.Epoch
	for at := w.Ingest.Every; w.Ingest.Stripes > 0 && at <= length; at += w.Ingest.Every {
		all = append(all, scenario.Change{At: scenario.Moment{Epoch: first, Offset: at}, Stripes: w.Ingest.Stripes})
	}
	slices.SortStableFunc(all, func(a, b scenario.Change) int { return a.At.Time(w.Schedule).Compare(b.At.Time(w.Schedule)) })
	return all
}

// changeSizes returns all that the drafts of the changes depend on, beside the seed and the providers.
func (w *World) changeSizes() (sizes []int) {
	for _, change := range w.Sendings() {
		sizes = append(sizes, change.Stripes, int(w.afterTheRun()))
	}
	return sizes
}

// Drafts yields each of Sendings with its draft, which adds made-up stripes.
func (w *World) Drafts(yield func(scenario.Change, catalog.Draft) bool) {
	random := rand.New(rand.NewPCG(w.Seed, 1))
	holder := stripetest.AtRandom(random, 0, mesh.ProviderID(w.Founders), w.afterTheRun())
	for _, change := range w.Sendings() {
		var draft catalog.Draft
		var items []catalog.Item
		for range change.Stripes {
			_, listed := stripetest.MadeUp(random, &draft, scenario.StripeCode, stripetest.ItemsInStripe, holder)
			items = append(items, listed...)
		}
		if draft.Items = catalog.Sorted(items...); !yield(change, draft) {
			return
		}
	}
}

// ArchiveHost returns the machine that sends the changes.
func (w *World) ArchiveHost() string { return w.Hosts.Clients[len(w.Hosts.Clients)-1] }
