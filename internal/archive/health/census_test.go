package health

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func allPassing(providers int) *Health {
	return NewHealth(1, slices.Repeat([]verdict.ProviderRow{{Standing: verdict.Passing}}, providers), nil, nil)
}

// disturb returns a verdict after h, in which a few providers and copies have changed.
func disturb(h *Health, items []catalog.Item, r *rand.Rand) *Health {
	rows := slices.Clone(h.Providers)
	rows[r.IntN(len(rows))] = verdict.ProviderRow{Standing: verdict.FailedRate, FailedEpochs: []uint32{1, 3, 100, 600}[r.IntN(4)]}
	rows[r.IntN(len(rows))] = verdict.ProviderRow{Standing: verdict.Passing}
	next := NewHealth(h.Epoch+1, rows, nil, nil)
	next.Late = r.IntN(4) == 0
	someCopy := func() Placed { it := items[r.IntN(len(items))]; return Placed{it.ID, it.Holders[0].Provider} }
	next.Lost[someCopy()], next.Claimed[someCopy()], next.Unavailable[someCopy()] = true, true, 1
	return next
}

func update(t testing.TB, c *Census, m *catalogtest.Mesh, j *Judge) *Census {
	if err := c.Update(m.Store, m.Version, j); err != nil {
		t.Fatal(err)
	}
	return c
}

func TestACensusThatFollowsChangesAgreesWithAScanAndReadsFarLess(t *testing.T) {
	const providers, steps = 600, 120
	r, items := rand.New(rand.NewPCG(1, 1)), catalogtest.Items(6000, providers, 3)
	m := catalogtest.New(t, 4, catalogtest.Providers(providers), items)
	h, policy, kept := allPassing(providers), Policy{Copies: 3}, new(Census)
	for step := range steps {
		switch it := items[r.IntN(len(items))]; r.IntN(4) {
		case 0:
			h = disturb(h, items, r)
		case 1:
			news := *h
			news.News = map[mesh.ProviderID]News{}
			for _, holder := range it.Holders[1:] {
				news.News[holder.Provider] = News{Suspended: true, Outage: plan.BriefOutage}
			}
			h = &news
		case 2:
			it.Holders = slices.Clone(it.Holders[r.IntN(3):])
			if r.IntN(2) == 0 { // a new item, with an assigned copy
				it.ID[31], it.Holders[0].Due = ^it.ID[31], h.Epoch+2
			}
			m.Change(t, catalog.Draft{NotBefore: h.Epoch, Items: catalog.Sorted(it)})
		case 3:
			policy.More = &Exceptions{Copies: map[mesh.ItemID]uint8{it.ID: 5}}
		}
		update(t, kept, m, h.Judge(policy))
		scanned := update(t, new(Census), m, h.Judge(policy))
		for u := Waiting; u <= LastCopy; u++ {
			if kept.Counts != scanned.Counts || !slices.Equal(Distinct(kept.Open(u)), Distinct(scanned.Open(u))) {
				t.Fatalf("step %d, urgency %d: it has %+v, and a scan %+v", step, u, kept.Counts, scanned.Counts)
			}
		}
	}
	if kept.ToRepair == 0 || kept.Examined > uint64(len(items)*steps/20) {
		t.Errorf("it examined %d items, and found %+v", kept.Examined, kept.Counts)
	}
}

// This is promise 8, for the planner.
func TestABulletinMayAddACopyOrBlockAReleaseAndNeverPermitsOne(t *testing.T) {
	var added, blocked int
	items := catalogtest.Items(20, 6, 4)
	for seed := range uint64(3000) {
		r := rand.New(rand.NewPCG(seed, 8))
		without := disturb(allPassing(6), items, r)
		with, outages := *without, new(Outages)
		var entries []bulletin.Entry
		for _, p := range r.Perm(6)[:r.IntN(4)] {
			entries = append(entries, bulletin.Entry{Provider: mesh.ProviderID(p), Reason: bulletin.Reason(1 + r.IntN(3))})
		}
		for i := range 1 + r.IntN(2) {
			with.News = outages.News(without, entries, time.Unix(0, 0).Add(time.Duration(i)*RebootTime))
		}
		it, wanted, leaving := items[r.IntN(len(items))], 1+r.IntN(3), r.IntN(8)
		step := func(h *Health) plan.Step {
			copies := h.Judge(Policy{}).AppendCopies(nil, it)
			for i := range copies {
				copies[i].Proved, copies[i].Leaving = true, i == leaving
			}
			return plan.Item(copies, wanted)
		}
		was, is := step(without), step(&with)
		if is.Add < was.Add || len(is.Release) > 0 && !slices.Equal(is.Release, was.Release) {
			t.Fatalf("seed %d: %v turns %+v into %+v", seed, entries, was, is)
		}
		for _, e := range entries {
			if with.TakesCopies(e.Provider) && (e.Reason.Suspends() || !without.TakesCopies(e.Provider)) {
				t.Fatalf("seed %d: %v may get copies", seed, e)
			}
		}
		added, blocked = added+is.Add-was.Add, blocked+len(was.Release)-len(is.Release)
	}
	if added == 0 || blocked == 0 {
		t.Errorf("bulletins added %d copies, and blocked %d releases", added, blocked)
	}
}

func TestAnOutageIsLongOnlyAfterBulletinsHaveShownItWithoutABreak(t *testing.T) {
	var outages Outages
	now, down := time.Unix(0, 0), []bulletin.Entry{{Reason: bulletin.Down}}
	for i, want := range []plan.Outage{plan.BriefOutage, plan.BriefOutage, plan.NoOutage, plan.BriefOutage, plan.BriefOutage, plan.LongOutage} {
		now = now.Add(RebootTime / 2)
		if got := outages.News(allPassing(1), down[:min(int(want), 1)], now)[0].Outage; got != want {
			t.Errorf("bulletin %d gives %v, want %v", i, got, want)
		}
	}
}

func TestSuspectCopiesAreNotGoodAndAreReplacedInTimeButNeverGivenUp(t *testing.T) {
	for since, want := range map[mesh.Epoch]plan.State{1000: plan.Failing, 998: plan.Absent, 1: plan.Absent} {
		h := allPassing(1)
		h.Epoch, h.Suspect = 1000, map[mesh.ProviderID]mesh.Epoch{0: since}
		if got := h.Judge(Policy{}).Copy(new(mesh.ItemID), catalog.Holder{}).State; got != want || h.TakesCopies(0) {
			t.Errorf("suspect since %d: %v, want %v", since, got, want)
		}
	}
}

var benchItems = flag.Int("items", 1_000_000, "items in BenchmarkCensus")

func BenchmarkCensus(b *testing.B) {
	const providers = 40_000
	m, err := catalogtest.Build(b.TempDir(), meshtest.New(4), catalogtest.Providers(providers), catalogtest.Uneven(*benchItems, providers, 3))
	if err != nil {
		b.Fatal(err)
	}
	policy, calm := Policy{Copies: 3}, allPassing(providers)
	b.Run("scan", func(b *testing.B) {
		for b.Loop() {
			update(b, new(Census), m, calm.Judge(policy))
		}
	})
	for name, changed := range map[string]int{"nothing-changes": 0, "10-providers-change": 10, "300-providers-change": 300} {
		troubled := *calm
		troubled.News = map[mesh.ProviderID]News{}
		for _, p := range rand.New(rand.NewPCG(1, 1)).Perm(providers)[:changed] {
			troubled.News[mesh.ProviderID(p)] = News{Suspended: true, Outage: plan.BriefOutage}
		}
		b.Run(name, func(b *testing.B) {
			c := update(b, new(Census), m, calm.Judge(policy))
			c.Examined = 0
			for next, other := &troubled, calm; b.Loop(); next, other = other, next {
				update(b, c, m, next.Judge(policy))
			}
			b.ReportMetric(float64(c.Examined)/float64(b.N), "items/op")
		})
	}
}
