package sim

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// BenchmarkWait reports the virtual time from a cutoff until every honest auditor
// has the verdict, with f liars and no other fault. Each iteration is one seed.
func BenchmarkWait(b *testing.B) {
	n, kinds := cmp.Or(*auditors, 31), slices.Sorted(maps.Keys(adversaries))
	for _, name := range append(kinds, "mixed") {
		b.Run(name, func(b *testing.B) {
			var waits []time.Duration
			for seed := *first; b.Loop(); seed++ {
				// A storm with no faults that ends at cutoff makes the recovery the wait.
				s := Scenario{Seed: seed, Auditors: n, Storm: cutoff(1), Liars: slices.Repeat([]string{name}, mesh.Faulty(n))}
				if rng := rand.New(rand.NewPCG(seed, 3)); name == "mixed" {
					for i := range s.Liars {
						s.Liars[i] = pick(rng, kinds...)
					}
				}
				result, err := Run(s, nil)
				if err != nil {
					b.Fatal(err)
				}
				waits = append(waits, result.Recovery)
			}
			slices.Sort(waits)
			b.ReportMetric(waits[len(waits)/2].Seconds(), "median-s")
			b.ReportMetric(waits[len(waits)*99/100].Seconds(), "p99-s")
			b.ReportMetric(waits[len(waits)-1].Seconds(), "worst-s")
		})
	}
}
