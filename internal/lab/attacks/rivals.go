package attacks

import (
	"math"
	"math/bits"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/score/trust"
)

// The ways to combine reports, as columns of the tables.
const (
	ours = iota
	mean
	median
	eigenTrust
	eigenTrustPlus
	yuma
	methods
)

var methodNames = [methods]string{"auditmesh", "mean", "median", "EigenTrust", "EigenTrust++", "Yuma"}

// A judgement is one method's view of one epoch.
type judgement struct {
	failed  []bool    // by provider
	scores  []float64 // by provider, from 0 to 1
	weights []float64 // by seat; nil if the method has no trust
}

// judgement returns the product's view of the epoch last played.
func (t *trial) judgement() (j judgement) {
	for _, row := range t.rows.Providers {
		j.failed = append(j.failed, row.Standing.Failed())
		j.scores = append(j.scores, float64(row.Score)/verdict.Unit)
	}
	for _, row := range t.rows.Auditors {
		j.weights = append(j.weights, float64(row.Weight))
	}
	return j
}

// judgements returns every method's view of the epoch last played. The rivals
// are shown all ten planned challenges of a provider's first run, and fail it at
// a combined failure rate of 10% or more.
func (t *trial) judgements() (all [methods]judgement) {
	var seats []int
	for seat := range auditors {
		if t.reports(seat) {
			seats = append(seats, seat)
		}
	}
	rates := make([][]float64, len(t.cohortOf)) // by provider and reporting seat
	for p := range rates {
		rates[p] = make([]float64, len(seats))
		for i, seat := range seats {
			rates[p][i] = float64(bits.OnesCount16(uint16(t.masks[seat][t.layout[p]]))) / slots
		}
	}
	equal := slices.Repeat([]float64{1}, len(seats))
	apart := disagreement(rates)
	classic := t.declaredTrust(seats, apart, func(float64) float64 { return 1 })
	plus := t.declaredTrust(seats, apart, func(d float64) float64 { return 1 - math.Sqrt(d) })

	all[ours] = t.judgement()
	all[mean] = combine(rates, func(r []float64) float64 { return average(r, equal, 0) })
	all[median] = combine(rates, middle)
	all[eigenTrust] = combine(rates, func(r []float64) float64 { return average(r, classic, 0) })
	all[eigenTrustPlus] = combine(rates, func(r []float64) float64 { return average(r, plus, 0) })
	// Yuma clips ratings above the median down to it, and leaves lower ones be.
	all[yuma] = combine(rates, func(r []float64) float64 { return average(r, equal, middle(r)) })
	for method, weights := range map[int][]float64{eigenTrust: classic, eigenTrustPlus: plus} {
		all[method].weights = append(weights, make([]float64, auditors-len(seats))...) // The silent sit last.
	}
	return all
}

func combine(rates [][]float64, rate func([]float64) float64) (j judgement) {
	for _, r := range rates {
		failing := rate(r)
		j.failed, j.scores = append(j.failed, failing >= 0.1-1e-9), append(j.scores, 1-failing)
	}
	return j
}

// average returns the weighted mean of rates, each raised to at least floor.
func average(rates, weights []float64, floor float64) float64 {
	var sum, total float64
	for i, r := range rates {
		sum, total = sum+weights[i]*max(r, floor), total+weights[i]
	}
	return sum / total
}

func middle(values []float64) float64 {
	sorted := slices.Clone(values)
	slices.Sort(sorted)
	return sorted[len(sorted)/2]
}

// disagreement returns the mean squared difference in rates of each two auditors.
func disagreement(rates [][]float64) [][]float64 {
	n := len(rates[0])
	products := make([][]float64, n)
	for i := range products {
		products[i] = make([]float64, i+1)
	}
	for _, r := range rates {
		for i, ri := range r {
			for j := 0; ri != 0 && j <= i; j++ {
				products[i][j] += ri * r[j]
			}
		}
	}
	apart := make([][]float64, n)
	for i := range apart {
		apart[i] = make([]float64, n)
		for j := range i {
			d := max(products[i][i]+products[j][j]-2*products[i][j], 0) / float64(len(rates))
			apart[i][j], apart[j][i] = d, d
		}
	}
	return apart
}

// declaredTrust is EigenTrust as published, where each auditor declares its own
// local trust, with a = 0.15 and even pre-trust. Honest auditors declare
// agreement less disagreement, and liars rate only each other. Each rating is
// scaled by credibility, which EigenTrust++ derives from the two auditors' reports.
func (t *trial) declaredTrust(seats []int, apart [][]float64, credibility func(apart float64) float64) []float64 {
	local := make([][]uint64, len(seats))
	for i, rater := range seats {
		local[i] = make([]uint64, len(seats))
		for j, rated := range seats {
			rating := max(1-2*apart[i][j], 0)
			if t.liar(rater) >= 0 && t.loss == 0 {
				rating = float64(min(max(t.liar(rated)+1, 0), 1))
			}
			if i != j {
				local[i][j] = uint64(rating * credibility(apart[i][j]) * verdict.Unit)
			}
		}
	}
	var weights []float64
	for _, trust := range trust.EigenTrust(local, slices.Repeat([]uint64{1}, len(seats)), verdict.Unit*15/100) {
		weights = append(weights, float64(trust))
	}
	return weights
}
