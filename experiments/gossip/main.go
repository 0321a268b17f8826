// Command gossip spreads one slot's observations among auditors on real
// sockets, as batches or as single signed records, at rising sizes until a
// slot's worth takes longer than a slot (journal/decisions/batches-or-gossip.md).
//
//	go run ./gossip -way batches|flood|direct -auditors 31
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/experiments/internal/rig"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var (
	way      = flag.String("way", "batches", "batches; flood (records passed on among six neighbours); or direct (records from author to all)")
	auditors = flag.Int("auditors", 31, "size of the roster")
	sizes    = flag.String("runs", "1000,4000,16000,32000,58000", "observations by each auditor in the slot")
	slot     = flag.Duration("slot", 30*time.Second, "time allowed; the default is a slot of a five-minute epoch")
)

func main() {
	flag.Parse()
	start := map[string]func(rig.Place) rig.Auditor{"batches": startBatches, "flood": startFlood, "direct": startDirect}[*way]
	if start == nil {
		log.Fatalf("no way is called %q", *way)
	}
	rig.Serve(start)
	rig.Check(run())
}

func run() error {
	r, err := rig.Start(*auditors)
	if err != nil {
		return err
	}
	defer r.Close()
	for size := range strings.SplitSeq(*sizes, ",") {
		runs, err := strconv.Atoi(size)
		if err != nil {
			return err
		}
		fmt.Printf("%s n=%d runs=%d: ", *way, *auditors, runs)
		result, err := r.Trial(runs, *slot)
		if errors.Is(err, rig.ErrTimeout) {
			fmt.Println("over a slot")
			return nil
		} else if err != nil {
			return err
		}
		fmt.Printf("%.3fs cpu=%.3fs in=%.3fMB rss=%.0fMB\n", result.Took.Seconds(), result.CPU.Seconds(), result.Received/1e6, result.Memory/1e6)
	}
	return nil
}

// observe returns what a seat saw, in which one run in 25 fails.
func observe(t rig.Trial, seat int) []batch.Result {
	random, results := rand.New(rand.NewPCG(uint64(t.Number), uint64(seat))), make([]batch.Result, t.Size)
	for run := range results {
		if results[run] = batch.Passed; random.IntN(25) == 0 {
			results[run] = batch.Result{End: mesh.NoAnswer}
		}
	}
	return results
}

// tally sums up the failures that an auditor has heard of, in any order.
type tally struct{ count, sum uint64 }

func (t *tally) add(author, run int) {
	t.count, t.sum = t.count+1, t.sum+uint64(author+1)*uint64(run+1)
}

func (t tally) outcome() rig.Outcome { return rig.Outcome{Answer: fmt.Sprint(t.count, t.sum)} }
