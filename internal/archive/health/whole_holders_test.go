package health_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Providers fail and return, and get whole copies. Stripes come, and go as a thief would delete them, and come back.
func TestACensusOfStripesAgreesWithAScanAndReadsNoShardForAVerdict(t *testing.T) {
	const providers, steps = 40, 150
	rng, m := rand.New(rand.NewPCG(1, 1)), catalogtest.New(t, 4, catalogtest.Providers(providers), nil)
	var listed, deleted []stripe.Stripe
	add := func(count int) {
		var d catalog.Draft
		var items []catalog.Item
		for range count {
			s, more := stripetest.MadeUp(rng, &d, stripe.Code{K: 4, N: 8}, 4, stripetest.AtRandom(rng, 0, providers, 0))
			listed, items = append(listed, s), append(items, more...)
		}
		d.Items = catalog.Sorted(items...)
		m.Change(t, d)
	}
	add(500)
	var kept health.Census
	var hasWhole [providers]bool
	failed := make([]uint32, providers)
	for step := range steps {
		var d catalog.Draft
		p, needsNoLook := mesh.ProviderID(rng.IntN(providers)), false
		switch what := rng.IntN(12); {
		case what == 0:
			add(1)
		case what == 1:
			hasWhole[p] = true
			m.Change(t, catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: stripetest.AnyID(rng), Size: 1, Holders: []catalog.Holder{{Provider: p}}})})
		case what == 2 && step > steps/2:
			stripe.Delete(&d, listed[0])
			listed, deleted = listed[1:], append(deleted, listed[0])
			m.Change(t, d)
		case what == 3 && len(deleted) > 0:
			stripe.Put(&d, deleted[0])
			deleted = deleted[1:]
			m.Change(t, d)
		default:
			failed[p], needsNoLook = []uint32{0, 1, 100}[rng.IntN(3)], step > 0 && step <= steps/2 && !hasWhole[p]
		}
		h := archivetest.NewHealth(failed...)
		h.Epoch += mesh.Epoch(step)
		before, open := kept.Examined, len(kept.Open(health.Waiting, health.Short, health.LastCopy))
		var scanned health.Census
		for _, c := range []*health.Census{&kept, &scanned} {
			if err := c.Update(m.Store, m.Version, h.Judge(health.Policy{Copies: 1, Coding: health.CodingOf(m.Version)})); err != nil {
				t.Fatal(err)
			}
		}
		if kept.Counts != scanned.Counts || !slices.Equal(health.Distinct(kept.Open(health.Short)), health.Distinct(scanned.Open(health.Short))) {
			t.Fatalf("step %d: it has %+v, and a scan %+v", step, kept.Counts, scanned.Counts)
		}
		if looks := kept.Examined - before; needsNoLook && looks > uint64(open) {
			t.Fatalf("step %d: it looked at %d items, of which %d were open", step, looks, open)
		}
	}
}
