package score

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// In a benchEpoch some providers are dead, and a twentieth drop 2%.
type benchEpoch struct {
	name       string
	deadIn100  int
	slanderers int  // fail every run in some slot
	noisy      int  // fill their batches with results at random
	wide       int  // list the most runs that a batch may have, in a few bytes
	noReceipts bool // so every batch lists every run that has ended
	repair     bool // the epoch adopts a change that releases a copy from most providers
}

// BenchmarkCompute times a verdict of 300 auditors, 40,000 providers and about
// 58,000 runs.
func BenchmarkCompute(b *testing.B) {
	benchmark(b, []benchEpoch{
		{name: "usual", deadIn100: 1},
		{name: "fifth-dead", deadIn100: 20},
		{name: "99-slander", deadIn100: 1, slanderers: 99},
		{name: "both", deadIn100: 20, slanderers: 99},
		{name: "usual-repair", deadIn100: 1, repair: true},
		{name: "fifth-dead-repair", deadIn100: 20, repair: true},
	})
}

// BenchmarkLongBatches is the same for the epochs with most bytes to unpack.
func BenchmarkLongBatches(b *testing.B) {
	benchmark(b, []benchEpoch{
		{name: "fifth-dead-no-receipts", deadIn100: 20, noReceipts: true},
		{name: "99-noisy", deadIn100: 1, noisy: 99},
		{name: "99-wide", deadIn100: 1, wide: 99},
	})
}

// benchmark gets the runs from a seventh of the full catalog's placements, since
// their number costs a verdict nothing.
func benchmark(b *testing.B, epochs []benchEpoch) {
	const items = 1_620_000
	keys := meshtest.New(300)
	keys.Genesis.Charter.Params.PlacementsPerRun = 100
	m, err := catalogtest.Build(b.TempDir(), keys, catalogtest.Providers(40_000), catalogtest.Uneven(items, 40_000, 3))
	if err != nil {
		b.Fatal(err)
	}
	for _, s := range epochs {
		b.Run(s.name, func(b *testing.B) {
			c := &chain{Mesh: m, tb: b, last: verdict.Origin(m.Genesis)}
			in := c.input(nil)
			in.Set.Adopt = m.Genesis.Catalog
			c.last = must(Compute(in)) // Later verdicts also read the rows of the one before.
			if s.repair && m.Version.Ref().Seq == 1 {
				var drop []mesh.ItemID
				for it := range catalogtest.Uneven(items, 40_000, 3) {
					if it.ID[31] < 8 {
						drop = append(drop, it.ID)
					}
				}
				m.Change(b, catalog.Draft{Drop: drop})
			}
			in = c.input(c.generate(s))
			b.ReportAllocs()
			for b.Loop() {
				must(Compute(in))
			}
			b.ReportMetric(float64(c.plan(1).Runs()), "runs")
		})
	}
}

func (c *chain) generate(e benchEpoch) (batches []*batch.Batch) {
	plan, r := c.plan(1), rand.New(rand.NewPCG(1, 1))
	luck := make([]int, plan.Providers())
	for p := range luck {
		luck[p] = r.IntN(100)
	}
	wide := batch.Compress(slices.Repeat([]batch.Result{{End: mesh.NoAnswer}}, batch.MaxRuns-slots))
	for seat := range c.Auditors {
		if seat < e.wide {
			for slot := range slots {
				batches = append(batches, c.sign(seat, slot, 1, batch.Results{Runs: batch.MaxRuns - slot, Groups: wide.Groups}))
			}
			continue
		}
		results, series := make([]batch.Result, plan.Runs()), new(batch.Series)
		for slot := range slots {
			for run, before := range results {
				switch luck := luck[plan.Provider(run)]; {
				case seat < e.noisy:
					results[run] = batch.Result{Passes: uint8(r.IntN(10))}
				case slot > 0 && before != batch.Passed:
					results[run] = batch.Result{}
				case luck < e.deadIn100, luck >= 95 && r.IntN(50) == 0, seat < e.slanderers && r.IntN(2) == 0:
					results[run] = batch.Result{End: mesh.NoAnswer}
				default:
					results[run] = batch.Passed
				}
			}
			if e.noReceipts {
				series.Reset()
			}
			batches = append(batches, c.sign(seat, slot, 1, shorten(series, 1, results)))
		}
	}
	return batches
}
