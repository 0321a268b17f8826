package sim

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	first    = flag.Uint64("first", 0, "the first seed")
	seeds    = flag.Uint64("seeds", 24, "how many seeds to run")
	small    = flag.Bool("small", false, "use only rosters of four to seven")
	auditors = flag.Int("auditors", 0, "use only this roster size")
	traced   = flag.Bool("steps", false, "print every step")
	failures = flag.Int("failures", 5, "stop after this many failing seeds")
)

func scenarioOf(seed uint64) Scenario {
	if *auditors != 0 {
		return Draw(seed, *auditors)
	}
	return Draw(seed, Size(seed, *small))
}

// runBothWays runs a scenario that has differing changes without them too. They move every
// random draw and let an auditor amend its seal, so a run with them cannot stand for one without.
func runBothWays(s Scenario, trace io.Writer) (Result, error) {
	if plain := s; s.Chains != NoChain {
		plain.Chains = NoChain
		if result, err := Run(plain, trace); err != nil {
			return result, err
		}
	}
	result, err := Run(s, trace)
	// A run with restores or disasters is several times as long, so only some seeds have one.
	if err != nil || s.Seed%2 != 0 || s.Auditors > 7 {
		return result, err
	}
	longer := s.WithRestores()
	if s.Seed%4 != 0 {
		longer = s.WithDisasters()
	}
	restored, err := Run(longer, trace)
	for what, count := range restored.Seen {
		result.Seen[what] += count
	}
	return result, err
}

// TestPromisesHoldOnEverySeed checks promises 1, 2 and 5, and liveness. Command
// simcheck runs it on many more seeds.
func TestPromisesHoldOnEverySeed(t *testing.T) {
	var trace io.Writer
	if *traced {
		trace = os.Stdout
	}
	// Runs make much garbage and keep little, so the default pace doubles their cost.
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	var next, failed atomic.Uint64
	var workers sync.WaitGroup
	sum := summary{seen: map[string]int{}}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < *seeds && failed.Load() < uint64(*failures); i = next.Add(1) - 1 {
				s := scenarioOf(*first + i)
				result, err := runBothWays(s, trace)
				if err != nil {
					failed.Add(1)
					t.Errorf("%v\nreplay with -first %d -seeds 1 -auditors %d -steps", err, s.Seed, s.Auditors)
					continue
				}
				if passed := sum.add(result); passed%50_000 == 0 {
					t.Logf("%d seeds have passed", passed)
				}
			}
		})
	}
	workers.Wait()
	sum.log(t)
}

type summary struct {
	mu         sync.Mutex
	seen       map[string]int
	recoveries []time.Duration
	slowest    Result
}

func (s *summary) add(r Result) (passed int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for what, count := range r.Seen {
		s.seen[what] += count
	}
	s.seen[fmt.Sprintf("roster of %3d", r.Scenario.Auditors)]++
	if r.Recovery >= s.slowest.Recovery {
		s.slowest = r
	}
	s.recoveries = append(s.recoveries, r.Recovery)
	return len(s.recoveries)
}

func (s *summary) log(t *testing.T) {
	n := len(s.recoveries)
	if n == 0 {
		return
	}
	for _, what := range slices.Sorted(maps.Keys(s.seen)) {
		t.Logf("%10d %s", s.seen[what], what)
	}
	slices.Sort(s.recoveries)
	t.Logf("every overdue verdict was out after the storm in: median %.1fs, 99%% %.1fs, worst %.1fs with %v",
		s.recoveries[n/2].Seconds(), s.recoveries[n*99/100].Seconds(), s.slowest.Recovery.Seconds(), s.slowest.Scenario)
	t.Logf("%d seeds passed", n)
}

func TestASeedReplaysExactly(t *testing.T) {
	for seed, name := range slices.Sorted(maps.Keys(adversaries)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := Draw(uint64(seed), 4)
			s.Liars, s.Forgetters = []string{name}, 0
			once, err := Run(s, nil)
			if err != nil {
				t.Fatal(err)
			}
			again, err := Run(s, io.Discard)
			if err != nil || again.Fingerprint != once.Fingerprint {
				t.Fatalf("the second run differs: %x and %x, error %v", once.Fingerprint, again.Fingerprint, err)
			}
		})
	}
}
