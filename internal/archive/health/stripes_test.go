package health_test

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var stripeCount = flag.Int("stripes", 22_400, "stripes in the catalog of BenchmarkStripes")

// madeUp adds a stripe with some items to a draft. No bytes have those IDs. holder gives the provider of each shard.
func madeUp(rng *rand.Rand, d *catalog.Draft, code stripe.Code, items int, holder func(shard int) mesh.ProviderID) (s stripe.Stripe, listed []catalog.Item) {
	anyID := func() mesh.ItemID { return content.ID(binary.BigEndian.AppendUint64(nil, rng.Uint64())) }
	s = stripe.Stripe{Code: code, Length: code.Capacity() - rng.Uint64N(code.Capacity()/8)*rng.Uint64N(2), Contents: mesh.Hash(anyID())}
	for i := range code.N {
		s.Shards = append(s.Shards, anyID())
		listed = append(listed, catalog.Item{ID: s.Shards[i], Size: s.ShardSize(), Holders: []catalog.Holder{{Provider: holder(i)}}})
	}
	stripe.Put(d, s)
	for id := s.ID(); items > 0; items-- {
		it := catalog.Item{ID: anyID(), Size: 1 + rng.Uint64N(1<<rng.IntN(28))}
		stripe.PutLayout(d, it.ID, stripe.Layout{{Stripe: id, Length: stripe.StoredSize(it.Size)}})
		listed = append(listed, it)
	}
	return s, listed
}

// Each of these leaves a stripe of 4-of-8 one shard short of replacing anything.
func TestOnlyTheNewestVerdictSettlesAStripe(t *testing.T) {
	m, d := catalogtest.New(t, 4, catalogtest.Providers(8), nil), catalog.Draft{}
	before := m.Store.Head().Seq
	s, items := madeUp(rand.New(rand.NewPCG(1, 1)), &d, stripe.Code{K: 4, N: 8}, 0, func(shard int) mesh.ProviderID { return mesh.ProviderID(shard) })
	d.Items = catalog.Sorted(items...)
	v, third := m.Change(t, d), health.Placed{Item: s.Shards[3], Provider: 3}
	for name, c := range map[string]struct {
		edit    func(*health.Health, *health.Stripes)
		present int
	}{
		"nothing":                  {func(*health.Health, *health.Stripes) {}, 8},
		"a late verdict":           {func(h *health.Health, _ *health.Stripes) { h.Late = true }, 8},
		"no earlier verdict":       {func(h *health.Health, _ *health.Stripes) { h.Audits = nil }, 8},
		"a recent change":          {func(h *health.Health, _ *health.Stripes) { h.Audits[0].Change = before }, 8},
		"17 passes":                {func(h *health.Health, _ *health.Stripes) { h.PassedEpochs[3] = 17 }, 8},
		"a claim":                  {func(h *health.Health, _ *health.Stripes) { h.Claimed = map[health.Placed]bool{third: true} }, 8},
		"a statement of 71 epochs": {func(h *health.Health, _ *health.Stripes) { h.Unavailable = map[health.Placed]mesh.Epoch{third: 30} }, 8},
		"a statement of 72 epochs": {func(h *health.Health, _ *health.Stripes) { h.Unavailable = map[health.Placed]mesh.Epoch{third: 29} }, 7},
		"a loss":                   {func(h *health.Health, _ *health.Stripes) { h.Lost[third] = true }, 7},
		"damage":                   {func(h *health.Health, _ *health.Stripes) { h.Damaged = map[health.Placed]bool{third: true} }, 7},
		"a conviction": {func(h *health.Health, _ *health.Stripes) {
			h.Providers[3] = verdict.ProviderRow{Standing: verdict.FailedInspection, Inspection: verdict.Inspection{Failed: mesh.Keeping}}
		}, 7},
		"a stop": {func(h *health.Health, _ *health.Stripes) {
			h.Providers[3] = verdict.ProviderRow{Standing: verdict.FailedDownloads, Inspection: verdict.Inspection{LimitedSince: h.Epoch, CutPercent: 100}}
		}, 7},
		"a shared home": {func(_ *health.Health, s *health.Stripes) { s.Homes = health.Homes{1, 2, 3, 1} }, 7},
		"two suspensions": {func(h *health.Health, _ *health.Stripes) {
			h.News = map[mesh.ProviderID]health.News{1: {Suspended: true}, 2: {Suspended: true}}
		}, 8},
		"two failures that a bulletin calls over": {func(h *health.Health, _ *health.Stripes) {
			h.Providers[1], h.Providers[2] = verdict.ProviderRow{Standing: verdict.FailedRate, FailedEpochs: 1}, verdict.ProviderRow{Standing: verdict.FailedRate, FailedEpochs: 1}
			h.News = map[mesh.ProviderID]health.News{1: {Answering: true}, 2: {Answering: true}}
		}, 8},
	} {
		h, stripes := archivetest.NewHealth(make([]uint32, 8)...), &health.Stripes{Store: m.Store, Version: v}
		h.Epoch, h.PassedEpochs = 100, slices.Repeat([]uint64{18}, 8)
		h.Audits = health.Audits{{Epoch: 82, Change: v.Ref().Seq, Passed: make([]uint64, 8), Needed: 18}}
		c.edit(h, stripes)
		stripes.Judge = h.Judge(health.Policy{})
		why, err := stripes.Unsettled([]stripe.ID{s.ID(), {1}})
		if err != nil || why[stripe.ID{1}] == "" || (why[s.ID()] == "") != (name == "nothing") {
			t.Errorf("with %s: %v, %v", name, why, err)
		}
		if st, err := stripes.Get(s.ID()); err != nil || st.Present() != c.present {
			t.Errorf("with %s, %d shards count: %v", name, st.Present(), err)
		}
	}
}

func TestACensusNoticesLayoutsThatComeAndGo(t *testing.T) {
	items := catalogtest.Items(5000, 8, 3)
	items[0].Holders = nil
	m, d := catalogtest.New(t, 4, catalogtest.Providers(8), items), catalog.Draft{}
	s, shards := madeUp(rand.New(rand.NewPCG(1, 1)), &d, stripe.Code{K: 1, N: 2}, 0, func(shard int) mesh.ProviderID { return mesh.ProviderID(shard) })
	d.Items = catalog.Sorted(shards...)
	var put, remove catalog.Draft
	layout := stripe.Layout{{Stripe: s.ID(), Length: stripe.StoredSize(items[0].Size)}}
	stripe.PutLayout(&put, items[0].ID, layout)
	stripe.DeleteLayout(&remove, items[0].ID, layout)
	h := archivetest.NewHealth(make([]uint32, 8)...)
	var census health.Census
	for i, d := range []catalog.Draft{d, put, remove} {
		v := m.Change(t, d)
		err := census.Update(m.Store, v, h.Judge(health.Policy{Copies: 3, Coding: health.CodingOf(v)}))
		if coded := int64(i % 2); err != nil || census.Coded != coded || census.Unplaced != 1-coded || census.ToRepair != 1-coded || census.Examined > 5010 {
			t.Errorf("after change %d and %d looks: %+v, %v", i, census.Examined, census.Counts, err)
		}
	}
}

// A scan goes by an index. Some ordinary items have the size of shards, and some shards and stripes are not listed.
func TestAScanTellsShardsAndCodedItemsAsSingleLookUpsDo(t *testing.T) {
	rng, m, d := rand.New(rand.NewPCG(1, 1)), catalogtest.New(t, 4, catalogtest.Providers(8), nil), catalog.Draft{}
	var items []catalog.Item
	for i := range 60 {
		s, listed := madeUp(rng, &d, stripe.Code{K: 4, N: 8}, 20, func(shard int) mesh.ProviderID { return mesh.ProviderID(shard) })
		lookAlike := listed[0]
		lookAlike.ID[31]++
		switch items = append(items, listed...); i % 4 {
		case 0:
			items = append(items, lookAlike)
		case 1:
			items[len(items)-len(listed)] = lookAlike
		case 2:
			stripe.Delete(&d, s)
		}
	}
	d.Items = catalog.Sorted(items...)
	v := m.Change(t, d)
	scan, shards, coded := health.CodingOf(v), 0, 0
	err := v.Items(func(it catalog.Item) error {
		if single := health.CodingOf(v); scan.IsShard(it) != single.IsShard(it) || scan.IsCoded(it) != single.IsCoded(it) {
			t.Errorf("they differ on item %s", it.ID)
		} else if single.IsShard(it) {
			shards++
		} else if single.IsCoded(it) {
			coded++
		}
		return nil
	})
	if err != nil || shards != 45*8-15 || coded != 45*20 {
		t.Errorf("%d shards and %d coded items: %v", shards, coded, err)
	}
}

// BenchmarkStripes times what the service does after each verdict. The full scale is 224,000 stripes.
func BenchmarkStripes(b *testing.B) {
	rng, providers := rand.New(rand.NewPCG(1, 1)), *stripeCount*10/56
	m := catalogtest.New(b, 4, catalogtest.Providers(providers), nil)
	var v *catalog.Version
	for made := 0; made < *stripeCount; {
		var d catalog.Draft
		var items []catalog.Item
		for end := min(made+25_000, *stripeCount); made < end; made++ {
			first := rng.IntN(providers)
			_, listed := madeUp(rng, &d, stripe.Code{K: 32, N: 80}, 54, func(shard int) mesh.ProviderID { return mesh.ProviderID((first + 7*shard) % providers) })
			items = append(items, listed...)
		}
		d.Items = catalog.Sorted(items...)
		v = m.Change(b, d)
	}
	judge := archivetest.NewHealth(make([]uint32, providers)...).Judge(health.Policy{Copies: 4, Coding: health.CodingOf(v)})
	b.Run("survey", func(b *testing.B) {
		for b.Loop() {
			if found, err := (&health.Stripes{Judge: judge, Store: m.Store, Version: v}).Survey(); err != nil || found.Stripes != *stripeCount || found.LeastMargin != 48 {
				b.Fatal(found, err)
			}
		}
	})
	b.Run("census", func(b *testing.B) {
		for b.Loop() {
			var census health.Census
			judge.Policy.Coding = health.CodingOf(v)
			if err := census.Update(m.Store, v, judge); err != nil || census.Coded != 54*int64(*stripeCount) || census.ToRepair > 0 {
				b.Fatal(census.Counts, err)
			}
		}
	})
}
