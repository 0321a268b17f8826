package score

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/lab/day"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

var dayProviders = flag.Int("providers", 40_000, "providers in BenchmarkDay")

type generated struct {
	name     string
	auditors int
	second   bool // The day before was the same.
	day.Day
}

// badConditions has the share of providers in each condition on a bad day, in percent.
var badConditions = []int{day.Good: 70, day.ServesOnlyLiars: 5, day.SilentOnATenth: 2, day.Dead: 3, day.DropsOneIn100: 20}

// BenchmarkDay times a verdict from signed batches with generated outcomes: for an
// auditor, which has checked the batches as they came, with a draft and without; and
// for an outsider, who starts from the published files. Run it with -cpu 1.
func BenchmarkDay(b *testing.B) {
	calm, bad := day.Day{Jobs: 21_000}, day.Day{Bad: true, Jobs: 63_000, Losses: 20_000}
	worst, minute, stating := bad, bad, bad
	worst.Worst, minute.Jobs, stating.Stated, stating.Later = true, 1050, verdict.MaxCarried, true
	for _, d := range []generated{
		{"calm", 300, false, calm}, {"bad", 300, false, bad}, {"worst", 300, false, worst}, {"bad-minute", 300, false, minute},
		{"stating-first", 300, false, stating}, {"stating", 300, true, stating},
		{"calm-1000", 1000, false, calm}, {"bad-1000", 1000, false, bad},
	} {
		b.Run(d.name, func(b *testing.B) {
			in := d.input(b, b.TempDir())
			want := must(Compute(in))
			d.check(b, want)
			fmt.Printf("The root of %s is %s.\n", d.name, want.Root().Short())
			same := func(b *testing.B, in Input, want *verdict.Table) {
				if must(Compute(in)).Root() != want.Root() {
					b.Fatal("another root")
				}
			}
			b.Run("undrafted", func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					same(b, in, want)
				}
			})
			b.Run("drafting", func(b *testing.B) {
				var draft *Draft
				for b.Loop() {
					draft = draftOf(in)
				}
				with := liveBytes()
				runtime.KeepAlive(draft)
				b.ReportMetric(float64(with-liveBytes())/1e6, "MB-held")
			})
			without := func(omit func(*batch.Batch) bool) Input {
				less := in
				less.Set = inputs.New(in.Set.Epoch, in.Set.Adopt, slices.DeleteFunc(slices.Clone(in.Set.Batches), omit), nil)
				return less
			}
			liar, last := func(b *batch.Batch) bool { return int(b.Author) < mesh.Faulty(d.auditors) }, mesh.Slot(slots-1)
			fewer := without(func(b *batch.Batch) bool { return b.Author%60 == 0 && b.Slot == last })
			unadopted := in
			unadopted.Set = inputs.New(in.Set.Epoch, in.Prev.After.Catalog, in.Set.Batches, nil)
			for _, c := range []struct {
				name          string
				heard, agreed Input
				guessed       bool // The verdict of the heard set was computed before.
			}{
				{"own-set", in, in, false},
				{"other-set", in, without(func(b *batch.Batch) bool { return liar(b) && b.Slot == last }), false}, // so every liar is read again
				{"liars-unheard", without(liar), in, false},
				{"twenty-unheard", without(func(b *batch.Batch) bool { return b.Author%15 == 0 }), in, false},
				{"change-unheard", unadopted, in, false},
				{"again-five-late", fewer, in, true},
				{"again-unadopted", in, unadopted, true},
			} {
				b.Run(c.name, func(b *testing.B) {
					want := must(Compute(c.agreed))
					b.ReportAllocs()
					for b.Loop() {
						b.StopTimer()
						var guess *verdict.Table
						if c.heard.Draft = draftOf(c.heard); c.guessed {
							guess = must(Compute(c.heard))
						}
						c.agreed.Draft = c.heard.Draft
						b.StartTimer()
						same(b, c.agreed, want)
						runtime.KeepAlive(guess)
					}
				})
			}
			scope := batch.Scope{Mesh: in.Prev.Mesh, Slots: slots, Charter: in.Genesis.Charter}
			b.Run("opening-twenty", func(b *testing.B) {
				for b.Loop() {
					for _, late := range in.Set.Batches {
						if late.Author%15 == 0 {
							must(scope.Open(late.Bytes()))
						}
					}
				}
			})
			prev, set := in.Prev.Encode(), in.Set.Encode()
			b.Run("outsider", func(b *testing.B) {
				for b.Loop() {
					read := Input{Genesis: in.Genesis, Prev: must(verdict.DecodeTable(prev)), Set: must(inputs.Open(scope, set)), Catalogs: in.Catalogs}
					same(b, read, want)
				}
				b.ReportMetric(float64(len(set))/1e6, "MB")
			})
		})
	}
}

// draftOf returns a draft that has heard a set's batches, slot by slot.
func draftOf(in Input) *Draft {
	draft := must(NewDraft(in.Genesis, in.Prev, in.Catalogs))
	draft.Expect(must(in.Catalogs.At(in.Set.Adopt.Seq)))
	for _, b := range slices.SortedFunc(slices.Values(in.Set.Batches), func(a, b *batch.Batch) int { return a.Origin().Compare(b.Origin()) }) {
		draft.Hear(b)
	}
	return draft
}

func liveBytes() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func (d generated) check(b *testing.B, t *verdict.Table) {
	totals := must(verdict.FindTotals(t))
	failed := totals.Standings[verdict.FailedRate] + totals.Standings[verdict.FailedRuns] + totals.Standings[verdict.FailedShutOut]
	if totals.Jobs != uint64(d.Jobs) || totals.Lost < uint64(d.Losses)*8/10 || d.Bad != (failed > uint64(*dayProviders)*35/400) || failed > uint64(*dayProviders)*45/400 {
		b.Fatalf("the totals are %+v", totals)
	}
}

// volunteers returns providers whose rows are as long as real ones, and whose names are in no order.
func volunteers(n int) []catalog.Provider {
	all, r := catalogtest.Providers(n), rand.NewChaCha8([32]byte{})
	for i := range all {
		p := &all[i]
		must(r.Read(p.Key[:]))
		p.Name = fmt.Sprintf("%x-%d", r.Uint64()>>32, i)
		p.URL, p.Payee = "http://"+p.Name+".invalid:7420", p.Name+"@example.org"
	}
	return all
}

// input gets the runs from a seventh of the full catalog's placements, since their
// number costs a verdict nothing.
func (d generated) input(b testing.TB, dir string) Input {
	providers, items := *dayProviders, *dayProviders*81/2
	keys := meshtest.New(d.auditors)
	keys.Genesis.Charter.Params.PlacementsPerRun = 100 * uint64(d.auditors) / 300
	keys.Genesis.Charter.Params.BatchProviders = uint64(providers)
	m := must(catalogtest.Build(dir, keys, volunteers(providers), catalogtest.Uneven(items, providers, 3)))
	c := &chain{Mesh: m, tb: b, last: verdict.Origin(m.Genesis)}
	c.finish(nil) // Later verdicts also read the rows of the one before.

	var hundred []day.Condition
	for condition, percent := range badConditions {
		hundred = append(hundred, slices.Repeat([]day.Condition{day.Condition(condition)}, percent)...)
	}
	conditions, r := make([]day.Condition, providers), rand.New(rand.NewPCG(1, 1))
	for p := 0; d.Bad && p < providers; p++ {
		conditions[p] = hundred[r.IntN(len(hundred))]
	}
	report := func() (batches []*batch.Batch) {
		reporter := day.NewReporter(d.Day, day.Mesh{ID: c.last.Mesh, Slots: slots, Auditors: c.Auditors, Archive: c.Archive, Conditions: conditions}, c.plan(1))
		for range slots {
			batches = append(batches, reporter.Next()...)
		}
		return batches
	}
	if d.second {
		c.finish(report())
	}
	if d.Stated > 0 {
		c.Change(b, packing(items, providers))
	}
	in := c.input(report())
	in.Vouchers = new(docket.Vouchers)
	return in
}

// packing returns a change that releases the copies of one item in 512, and places
// as many new items with one holder each. That is all that scoring sees of new stripes.
func packing(items, providers int) (change catalog.Draft) {
	var shards []catalog.Item
	for old := range catalogtest.Uneven(items, providers, 3) {
		if binary.BigEndian.Uint16(old.ID[30:]) < 1<<16/512 {
			holder := catalog.Holder{Provider: old.Holders[0].Provider, Due: 5}
			change.Drop = append(change.Drop, old.ID)
			shards = append(shards, catalog.Item{ID: mesh.ItemID(mesh.Sum("shard", old.ID[:])), Size: old.Size, Holders: []catalog.Holder{holder}})
		}
	}
	change.Items = catalog.Sorted(shards...)
	return change
}
