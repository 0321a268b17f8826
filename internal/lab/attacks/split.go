package attacks

import (
	"fmt"
	"math"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
)

const (
	// pieces is how many names a provider splits into.
	pieces = 20
	// wholes is how many providers try each way, as one and split.
	wholes = 10
	// probation is how many epochs' pay a failure would cost under the rule that
	// the table sets beside ours. It is not the product's.
	probation = 8
)

// A split is one provider's conduct, to be tried under one name and under many.
type split struct {
	drop float64
	lie
	// gathered puts all that it drops on as few of its names as can bear it.
	gathered bool
}

var splits = []split{
	{}, {drop: 0.01}, {drop: 0.03}, {drop: 0.05},
	{drop: 0.055}, {drop: 0.058}, {drop: 0.06}, {drop: 0.065}, {drop: 0.07}, {drop: 0.08},
	{drop: 0.02, lie: slander}, {drop: 0.1, lie: cover}, {drop: 0.105, lie: cover},
	{drop: 0.1, gathered: true},
}

func (s split) String() string {
	name := fmt.Sprintf("drops %.1f%%", 100*s.drop)
	switch {
	case s.gathered:
		return name + ", all on the same bytes"
	case s.lie == slander:
		return name + "; slandered"
	case s.lie == cover:
		return name + "; covered"
	}
	return name
}

// cohorts returns the providers as one, the names that work, and those that are dead.
func (s split) cohorts() []cohort {
	whole := cohort{count: wholes, runs: pieces, behaviour: behaviour{drop: s.drop}, lie: s.lie}
	working := cohort{count: wholes * pieces, behaviour: whole.behaviour, lie: s.lie}
	dead := cohort{behaviour: behaviour{drop: 1}, lie: s.lie}
	if s.gathered {
		dead.count = int(math.Round(s.drop * wholes * pieces))
		working.count, working.drop = working.count-dead.count, 0
	}
	return []cohort{whole, working, dead}
}

// pay is what the same bytes earn under one name and under many, as parts of a
// perfect provider's pay.
type pay struct{ whole, split float64 }

func (p pay) gain() float64 { return p.split - p.whole }

// play returns the pay under the product's rules, and with probation. It notes
// whether each epoch's shares add up.
func (s split) play(liars int, seed uint64, epochs int, exact *meter) (ours, withProbation pay) {
	perfect := cohort{count: wholes, runs: pieces}
	t := newTrial(world{liars: liars, cohorts: append(s.cohorts(), perfect)}, seed)
	unpaidUntil := make([]int, len(t.cohortOf))
	warmUp := min(probation, epochs-1)
	for epoch := range epochs {
		t.play()
		exact.note(t.sharesAddUp())
		full := t.paid(3)
		for p, row := range t.rows.Providers[:t.firstOf(3)] {
			if row.Standing.Failed() {
				unpaidUntil[p] = epoch + probation
			}
			share := float64(row.Share) / full
			ours.add(p < wholes, share/float64(epochs))
			if epoch >= max(warmUp, unpaidUntil[p]) {
				withProbation.add(p < wholes, share/float64(epochs-warmUp))
			}
		}
	}
	return ours, withProbation
}

func (p *pay) add(whole bool, share float64) {
	if whole {
		p.whole += share
	} else {
		p.split += share
	}
}

func (t *trial) sharesAddUp() bool {
	sum := t.rows.Unallocated
	for _, row := range t.rows.Providers {
		sum += row.Share
	}
	return sum == verdict.Whole
}

// measureShares shows what splitting gains, and that shares add up.
func (r *Report) measureShares() {
	type result struct {
		ours, withProbation pay
		exact               meter
	}
	table := Table{
		Title:   fmt.Sprintf("Pay for the same bytes under one name and under %d, of a perfect provider's", pieces),
		Columns: []string{"provider", "as one", "split", fmt.Sprintf("if a failure cost %d epochs' pay: as one", probation), "split"},
	}
	var exact meter
	below, onLine, gathered := math.Inf(-1), math.Inf(-1), math.Inf(-1)
	for i, got := range inParallel(len(splits), func(i int) (got result) {
		got.ours, got.withProbation = splits[i].play(r.Liars, r.seed("split", i), r.Epochs, &got.exact)
		return got
	}) {
		s := splits[i]
		table.Rows = append(table.Rows, []string{
			s.String(), percent(got.ours.whole), percent(got.ours.split), percent(got.withProbation.whole), percent(got.withProbation.split),
		})
		switch exact.merge(got.exact); {
		case s.gathered:
			gathered = max(gathered, got.ours.gain())
		case s.drop <= 0.05 && s.lie == lie{}:
			below = max(below, got.ours.gain()/got.ours.whole)
		default:
			onLine = max(onLine, got.ours.gain())
		}
	}
	r.Tables = append(r.Tables, table)

	// Three standard errors of the difference, at 5% dropped.
	noise := 3 * math.Sqrt(2*0.05/float64(r.Epochs*wholes*pieces*auditors*8))
	r.check("gain from splitting a provider that drops 5% or less", "none", below <= noise, "%.3f%% (noise %.3f%%)", 100*below, 100*noise)
	limit := func(name string, gain, stated float64) {
		r.Checks = append(r.Checks, Check{name, "none", percent(gain) + " of full pay", gain <= noise, gain <= stated+noise})
	}
	// Just over the line a piece fails more often than not, and dead names earn nothing.
	limit("gain from splitting one just over the line", onLine, 0.5)
	limit("gain from splitting off a dead tenth", gathered, 0.9)

	allFail := newTrial(world{liars: r.Liars, cohorts: []cohort{{count: 50, behaviour: behaviour{drop: 1}, lie: cover}}}, r.seed("shares", 1))
	for range r.Epochs {
		allFail.play()
		exact.note(allFail.sharesAddUp() && allFail.rows.Unallocated == verdict.Whole)
	}
	r.check("epochs whose shares sum to exactly one", "all", exact.sum == exact.count,
		"%.0f of %.0f; in %d, every provider failed", exact.sum, exact.count, r.Epochs)
}
