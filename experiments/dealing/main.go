// Dealing compares ways to choose which copies the auditors read. It is a model of one provider
// with one run from each of 300 auditors, of whom 99 lie. See journal/decisions/dealing-copies.md.
package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

const (
	readsOfAKind = 1500.0 // in an epoch, by copies, and again by bytes
	honest       = 201.0 / 300
	voting       = 0.2 // epochs from the first failed read until the votes are in
	trials       = 400_000
)

type design struct {
	name       string
	kindsDealt int  // 1: the reads by copies; 2: also those by bytes
	slotKnown  bool // the provider knows in which slot a dealt read comes
	carried    bool // a copy that got a read fewer is next in line in the following epoch
}

func main() {
	fmt.Println("| design | copies | read in an epoch: usual; tiny | marked, 99%: usual; tiny | refused with no failure | refused at 5% failures |")
	fmt.Println("|---|---|---|---|---|---|")
	r := rand.New(rand.NewPCG(1, 0))
	for _, d := range []design{
		{name: "random"},
		{"all dealt, slot known", 2, true, true},
		{"all dealt", 2, false, true},
		{"half dealt, slot known", 1, true, true},
		{"half dealt, nothing carried over", 1, false, false},
		{"half dealt", 1, false, true},
	} {
		for _, copies := range []float64{900, 1800} {
			read, marked := d.find(r, copies, 2)
			tinyRead, tinyMarked := d.find(r, copies, 1)
			free, cheap := d.refuse(r, copies)
			fmt.Printf("| %s | %.0f | %.0f%%; %.0f%% | %.1f h; %.1f h | %.0f%% | %.0f%% |\n",
				d.name, copies, 100*read, 100*tinyRead, marked, tinyMarked, 100*free, 100*cheap)
		}
	}
}

// dealt returns the times of the honest reads of one kind that a copy is dealt in an epoch.
func dealt(r *rand.Rand, copies, phase, epoch float64) (times []float64) {
	rate := readsOfAKind / copies
	for range int(math.Floor(phase+rate*(epoch+1)) - math.Floor(phase+rate*epoch)) {
		if r.Float64() < honest {
			times = append(times, epoch+r.Float64())
		}
	}
	return times
}

// firstRead returns when an honest auditor first reads a copy from some time on.
// A copy of the usual size gets reads of two kinds, and a tiny one of one.
func (d design) firstRead(r *rand.Rand, copies, from float64, kinds int) float64 {
	first := math.Inf(1)
	for kind := range kinds {
		if kind >= d.kindsDealt {
			first = min(first, from+r.ExpFloat64()*copies/readsOfAKind/honest)
			continue
		}
		for epoch, phase := 0.0, r.Float64(); epoch < first; epoch++ {
			if !d.carried {
				phase = r.Float64()
			}
			for _, at := range dealt(r, copies, phase, epoch) {
				if at >= from {
					first = min(first, at)
				}
			}
		}
	}
	return first
}

// find returns the share of copies read in an epoch, and in how many epochs 99% of losses are marked.
func (d design) find(r *rand.Rand, copies float64, kinds int) (read, marked float64) {
	delays := make([]float64, trials)
	for i := range delays {
		if d.firstRead(r, copies, 0, kinds) < 1 {
			read += 1.0 / trials
		}
		lost := r.Float64()
		delays[i] = math.Ceil(d.firstRead(r, copies, lost, kinds)+voting) - lost
	}
	slices.Sort(delays)
	return read, delays[trials*99/100]
}

// refuse returns the share of clients' reads that a provider can refuse if it knows the deal
// and the liars: with no failed challenge, and with 5% of the honest ones failed.
// It first refuses the copies for which no dealt read can come, and then any.
func (d design) refuse(r *rand.Rand, copies float64) (free, cheap float64) {
	safe := 0.0
	for range trials {
		now, awaited := r.Float64(), false
		for range d.kindsDealt {
			awaited = awaited || slices.ContainsFunc(dealt(r, copies, r.Float64(), 0), func(at float64) bool {
				return at > now && (!d.slotKnown || int(10*at) == int(10*now))
			})
		}
		if !awaited {
			safe += 1.0 / trials
		}
	}
	if random := 1 - float64(d.kindsDealt)/2; random > 0 {
		return 0, min(safe, 0.05/random)
	}
	return safe, safe + 0.05*(1-safe)
}
