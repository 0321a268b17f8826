package auditsim

import (
	"flag"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	seeds    = flag.Uint64("seeds", 24, "how many seeds to run")
	first    = flag.Uint64("first", 1, "the first seed")
	auditors = flag.Int("auditors", 0, "the size of the roster, up to 61, or 0 to leave it to the seed")
	steps    = flag.Bool("steps", false, "print what each seed picked, and its verdicts")
	failures = flag.Int64("failures", 10, "stop after this many seeds have failed")
)

func TestPromisesHoldOnEverySeed(t *testing.T) { runSeeds(t, Options{Auditors: *auditors}) }

func TestPromisesHoldAgainstForgedBatches(t *testing.T) {
	runSeeds(t, Options{Auditors: *auditors, Forges: true})
}

func runSeeds(t *testing.T, options Options) {
	archives := &Archives{Dir: t.TempDir()}
	if *steps {
		options.Trace = os.Stdout
	}
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	var next atomic.Uint64
	var failed atomic.Int64
	var workers sync.WaitGroup
	counts := make([]Counts, runtime.GOMAXPROCS(0))
	for worker := range counts {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < *seeds && failed.Load() < *failures; i = next.Add(1) - 1 {
				c, err := Run(archives, *first+i, options)
				if counts[worker].Add(c); err != nil {
					t.Errorf("seed %d: %v", *first+i, err)
					failed.Add(1)
				}
			}
		})
	}
	workers.Wait()
	var total Counts
	for _, c := range counts {
		total.Add(c)
	}
	t.Logf("%+v", total)
}

// A dead provider was disputed in the first and the last, and an honest auditor found idle in the others.
func TestRunsThatOnceFailed(t *testing.T) {
	archives := &Archives{Dir: t.TempDir()}
	punctual := Options{Punctual: true}
	for seed, options := range map[uint64]Options{526: punctual, 231: punctual, 1464: punctual, 286: {Auditors: 31, Punctual: true}, 334: {}, 6048: {}} {
		if _, err := Run(archives, seed, options); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestASeedAlwaysGivesTheSameRun(t *testing.T) {
	archives := &Archives{Dir: t.TempDir()}
	for seed := range uint64(2) {
		once, _ := Run(archives, seed, Options{})
		if again, _ := Run(archives, seed, Options{}); once != again || once.Reads == 0 {
			t.Errorf("seed %d gave %+v, and then %+v", seed, once, again)
		}
	}
}

func TestTheAuditorsOwnTroubleFailsNoGoodProvider(t *testing.T) {
	runSeeds(t, Options{Auditors: *auditors, Lines: true})
}

func TestWithoutProbesAndLookupsTheirTroubleIsNoticed(t *testing.T) {
	const seeds = 12
	archives, broken := &Archives{Dir: t.TempDir()}, 0
	for seed := range uint64(seeds) {
		if _, err := (&world{Options: Options{Lines: true}, blind: true}).run(archives, seed); err != nil {
			broken++
		}
	}
	if broken < seeds/3 {
		t.Errorf("only %d of %d runs broke a promise", broken, seeds)
	}
}

// Four auditors made too few probes to see the refusals in time. See journal/bugs/auditors/slight-refusals.md.
func TestSlightRefusalsInASmallMeshFailNoGoodProvider(t *testing.T) {
	archives := &Archives{Dir: t.TempDir()}
	for _, seed := range []uint64{941, 1095, 677, 718, 934, 1071, 1401} {
		if _, err := Run(archives, seed, Options{Lines: true}); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
