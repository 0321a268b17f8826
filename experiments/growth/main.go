// Command growth measures what one auditor pays for an epoch's outcomes, as the
// roster and the observations grow: their bytes, opening them, holding them and
// scoring them (journal/runs/growth.md). Outcomes are generated, and batches carry
// no jobs or claims.
//
//	go run ./growth -meshes 30,100,300,1000,300x10
package main

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/experiments/internal/rig"
	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/score"
)

// A seventh of the full catalog, with a run for every 100 placements, plans as
// many runs as the full one does.
const providers, items, placementsPerRun = 40_000, 1_620_000, 100

func main() {
	meshes := flag.String("meshes", "30,100,300,1000,300x10", "auditors, each with an optional multiple of the observations")
	receipts := flag.Bool("receipts", true, "false makes every batch stand alone, as when no quorum connects")
	flag.Parse()
	for name := range strings.SplitSeq(*meshes, ",") {
		var n int
		times := 1
		if count, err := fmt.Sscanf(name, "%dx%d", &n, &times); count == 0 {
			rig.Check(err)
		}
		study(name, n, times, *receipts)
	}
}

func study(name string, n, times int, receipts bool) {
	dir := rig.Must(os.MkdirTemp("", "growth"))
	defer os.RemoveAll(dir)
	keyed := meshtest.New(n)
	params := &keyed.Genesis.Charter.Params
	params.PlacementsPerRun = placementsPerRun
	if times > 1 { // a provider has 1.45 runs on average
		params.MinRuns = uint64(n * ((145*times + 50) / 100))
	}
	m := rig.Must(catalogtest.Build(dir, keyed, catalogtest.Providers(providers), catalogtest.Uneven(items, providers, 3)))
	input := func(prev *verdict.Table, batches []*batch.Batch) score.Input {
		return score.Input{Genesis: m.Genesis, Prev: prev, Set: inputs.New(prev.Epoch+1, m.Version.Ref(), batches, nil), Catalogs: m.Store}
	}
	first := rig.Must(score.Compute(input(verdict.Origin(m.Genesis), nil)))
	plan := rig.Must(challenge.NewPlan(m.Version, first.Epoch+1))
	scope := batch.Scope{Mesh: m.Genesis.ID(), Slots: mesh.StandardSlots, Charter: m.Genesis.Charter}

	for _, deadPercent := range []int{1, 20} {
		raws := generate(keyed, plan, deadPercent, receipts)
		var batches []*batch.Batch
		total, largest := 0, 0
		opening := measure(func() {
			for _, raw := range raws {
				batches = append(batches, rig.Must(scope.Open(bytes.Clone(raw))))
				total, largest = total+len(raw), max(largest, len(raw))
			}
		})
		scoring := measure(func() { rig.Must(score.Compute(input(first, batches))) })
		runtime.KeepAlive(raws)
		fmt.Printf("%s dead=%d%% runs=%d bytes=%.1fMB max=%.1fkB limit=%.0fkB open=%dms held=%.1fMB score=%dms alloc=%.0fMB\n",
			name, deadPercent, plan.Runs(), float64(total)/1e6, float64(largest)/1e3, float64(batch.Limit(scope.Charter))/1e3,
			opening.took.Milliseconds(), opening.kept/1e6, scoring.took.Milliseconds(), scoring.allocated/1e6)
	}
}

type cost struct {
	took            time.Duration
	kept, allocated float64
}

// measure runs work on one core.
func measure(work func()) cost {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	cores, began := runtime.GOMAXPROCS(1), time.Now()
	work()
	took := time.Since(began)
	runtime.GOMAXPROCS(cores)
	runtime.GC()
	runtime.ReadMemStats(&after)
	return cost{took, float64(after.HeapAlloc) - float64(before.HeapAlloc), float64(after.TotalAlloc - before.TotalAlloc)}
}

// generate returns an epoch's batches where some providers are dead, and a twentieth drop 2%.
func generate(keyed *meshtest.Mesh, plan *challenge.Plan, deadPercent int, receipts bool) [][]byte {
	luck, random := make([]int, plan.Providers()), rand.New(rand.NewPCG(1, 1))
	for p := range luck {
		luck[p] = random.IntN(100)
	}
	raws, id := make([][]byte, len(keyed.Auditors)*mesh.StandardSlots), keyed.Genesis.ID()
	var authors sync.WaitGroup
	for seat, secret := range keyed.Auditors {
		authors.Go(func() {
			results, random := make([]batch.Result, plan.Runs()), rand.New(rand.NewPCG(2, uint64(seat)))
			var series batch.Series
			for slot := range mesh.StandardSlots {
				for run, before := range results {
					switch luck := luck[plan.Provider(run)]; {
					case slot > 0 && before != batch.Passed:
						results[run] = batch.Result{}
					case luck < deadPercent, luck >= 95 && random.IntN(50) == 0:
						results[run] = batch.Result{End: mesh.NoAnswer}
					default:
						results[run] = batch.Passed
					}
				}
				header := batch.Header{Epoch: plan.Epoch, Slot: mesh.Slot(slot), Author: mesh.AuditorID(seat), Catalog: plan.Catalog.Ref().Seq}
				packed := series.Shorten(header.Catalog, batch.Compress(results))
				if receipts {
					series.Next(header.Catalog, &packed)
				}
				raws[seat*mesh.StandardSlots+slot] = batch.Sign(secret, id, header, body(packed)).Bytes()
			}
		})
	}
	authors.Wait()
	return raws
}

// body has as many tickets as a working auditor would.
func body(results batch.Results) batch.Body {
	b := batch.Body{Results: results}
	passed := b.Results.PassedRuns()
	tickets := make([]int, passed/challenge.Odds(passed))
	for i := range tickets {
		tickets[i] = i
	}
	b.Tickets = batch.NewSet(tickets)
	return b
}
