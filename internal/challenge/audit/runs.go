package audit

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// maxAttempts bounds a run's challenges in one slot.
	maxAttempts = 32
	// leastContest is the fewest challenges that a contest adds to a run when
	// the budget has to be shared. Fewer would not outweigh the slander.
	leastContest = 8
)

// runs is the state of the auditor's own runs in one epoch.
type runs struct {
	plan  *challenge.Plan
	ended []bool
	spent []uint8 // challenges reported, or allotted to a slot that is still open
}

func newRuns(plan *challenge.Plan) *runs {
	return &runs{plan, make([]bool, plan.Runs()), make([]uint8, plan.Runs())}
}

// allot returns each run's number of challenges in a slot: the planned one, and
// from a budget of extras first any contest and then up to makeUp for missed slots.
func (r *runs) allot(slot mesh.Slot, contested []mesh.ProviderID, contestExtra, makeUp, budget int) []uint8 {
	quota := make([]uint8, len(r.ended))
	for run, ended := range r.ended {
		if !ended {
			quota[run] = 1
		}
	}
	clean := r.cleanRuns(contested)
	each := min(contestExtra, maxAttempts-1, max(leastContest, budget/max(1, len(clean))))
	for _, run := range clean {
		if budget >= each {
			quota[run] += uint8(each)
			budget -= each
		}
	}
	for run := range quota {
		if quota[run] > 0 {
			extra := max(0, min(int(slot)-int(r.spent[run]), makeUp, budget, maxAttempts-int(quota[run])))
			quota[run] += uint8(extra)
			budget -= extra
			r.spent[run] += quota[run]
		}
	}
	return quota
}

// cleanRuns returns the providers' runs that have not ended, in their order.
func (r *runs) cleanRuns(providers []mesh.ProviderID) (clean []int) {
	for _, p := range providers {
		for i := range r.plan.RunsOf(p) {
			if run := r.plan.First(p) + i; !r.ended[run] {
				clean = append(clean, run)
			}
		}
	}
	return clean
}

// anyEnded reports whether one of the provider's runs has ended.
func (r *runs) anyEnded(p mesh.ProviderID) bool {
	return slices.Contains(r.ended[r.plan.First(p):][:r.plan.RunsOf(p)], true)
}

// report settles a run's allotment against what its slot reported.
func (r *runs) report(run int, allotted uint8, result batch.Result) {
	r.spent[run] += uint8(result.Challenges()) - allotted
	r.ended[run] = r.ended[run] || result.End.Failed()
}

// recall takes a batch that the auditor signed before it last started. Its
// plan may be of another catalog version, so runs are matched by provider.
func (r *runs) recall(plan *challenge.Plan, results *batch.Results) {
	for run, result := range results.Range(0, plan.Runs()) {
		p := plan.Provider(run)
		if nth := run - plan.First(p); nth < r.plan.RunsOf(p) {
			r.report(r.plan.First(p)+nth, 0, result)
		}
	}
}
