package health_test

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
)

// In each step one stripe, which may be new, loses three of its four shards in one way.
func TestATableOfHoldersHidesNoLostStripeAndSparesMostLookUps(t *testing.T) {
	const providers, steps, first = 400, 100, 1000
	rng, m := rand.New(rand.NewPCG(1, 1)), catalogtest.New(t, 4, catalogtest.Providers(providers), nil)
	var shardsOf [][]catalog.Item
	add := func(count int) {
		var d catalog.Draft
		var items []catalog.Item
		for range count {
			_, shards := stripetest.MadeUp(rng, &d, stripe.Code{K: 2, N: 4}, 0, stripetest.AtRandom(rng, 0, providers, 0))
			shardsOf, items = append(shardsOf, shards), append(items, shards...)
		}
		d.Items = catalog.Sorted(items...)
		m.Change(t, d)
	}
	add(first)
	var saved []byte
	var lookUps int
	for step := range steps {
		victim := rng.IntN(len(shardsOf))
		if step%2 == 1 {
			add(1)
			victim = len(shardsOf) - 1 - rng.IntN(min(step, 8))
		}
		shards, failed, homes := shardsOf[victim], make([]uint32, providers), make(health.Homes, providers)
		for p := range homes {
			homes[p] = uint32(p) + 1
		}
		lost := map[health.Placed]bool{}
		for _, it := range shards[1:] {
			switch p := it.Holders[0].Provider; step % 5 {
			case 0, 1:
				failed[p] = 3
			case 2:
				lost[health.Placed{Item: it.ID, Provider: p}] = true
			case 3:
				homes[p] = homes[shards[0].Holders[0].Provider]
			case 4:
				m.Change(t, catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: it.ID, Size: it.Size})})
			}
		}
		h := archivetest.NewHealth(failed...)
		h.Lost = lost
		stripes := &health.Stripes{Judge: h.Judge(health.Policy{}), Store: m.Store, Version: m.Version, Homes: homes}
		collect := func(into map[stripe.ID]bool) func(*health.Stripe) error {
			return func(st *health.Stripe) error {
				if len(st.Holders(func(c plan.Copy) bool { return !c.State.Gone() })) < st.Code.K {
					into[st.ID] = true
				}
				return nil
			}
		}
		got, want := map[stripe.ID]bool{}, map[stripe.ID]bool{}
		table, _ := health.DecodeHolderTable(saved)
		better, err := stripes.EachMaybeLost(table, func(st *health.Stripe) error { lookUps++; return collect(got)(st) })
		if errAll := stripes.Each(collect(want)); err != nil || errAll != nil || len(want) == 0 || !maps.Equal(got, want) {
			t.Fatalf("step %d: it finds %d of %d lost stripes: %v, %v", step, len(got), len(want), err, errAll)
		}
		if better != nil {
			saved = better.Encode()
		}
		if step%5 == 4 { // the shards come back, so that lost stripes do not add up
			m.Change(t, catalog.Draft{Items: catalog.Sorted(shards...)})
		}
	}
	if lookUps > steps*first/8 {
		t.Errorf("it looked up %d stripes", lookUps)
	}
	saved[rng.IntN(len(saved))]++
	if table, err := health.DecodeHolderTable(saved); table != nil || err == nil {
		t.Error("it takes a damaged table")
	}
}
