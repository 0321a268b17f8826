package audit

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A contest that is longer than it need be dilutes slander further, so that it costs
// less pay. Such challenges may add this share to a slot's plan, or leastSurplus.
const (
	surplusPercent = 2
	leastSurplus   = 16
)

// runState is how one of the auditor's own runs stands.
type runState uint8

const (
	clean runState = iota
	// A run that failed an extra challenge is over for rule 1. It goes on with its
	// planned ones, and reports their first failure for rule 2. Otherwise extras
	// would end the runs that an outage should.
	failedExtra
	// A run that met silence just after a break goes on too, and may report one more failure: see returns.
	awaited
	ended
)

// runs is the state of the auditor's own runs in one epoch.
type runs struct {
	plan    *challenge.Plan
	state   []runState
	refused []bool  // it has met bad data
	spent   []uint8 // challenges reported, or allotted to a slot that is still open

	afterWhole mesh.Slot                     // follows the last recalled slot that was no break
	lastBroke  bool                          // the last recalled slot was one
	late       map[mesh.ProviderID]*lateness // of the providers with a run that has been awaited
}

// quota is a run's challenges in one slot: the planned one, then make-ups, then those of a contest.
type quota struct{ challenges, makeUps uint8 }

func (q quota) kind(attempt int) Kind {
	switch {
	case attempt == 0:
		return Planned
	case attempt <= int(q.makeUps):
		return MakeUp
	}
	return Contest
}

func newRuns(plan *challenge.Plan) *runs {
	return &runs{plan: plan, state: make([]runState, plan.Runs()), refused: make([]bool, plan.Runs()), spent: make([]uint8, plan.Runs()), late: map[mesh.ProviderID]*lateness{}}
}

// pace returns how many of the extra challenges that a run is owed to make in a
// slot: one, or as many as the load allows once the later slots are too few.
func pace(owed, laterSlots int) int {
	return max(0, min(owed, max(1, owed-laterSlots), LoadFactor-1))
}

// allot returns each run's quota in a slot. Extras come from one budget, first
// for the contests in their order, and then to make up for missed slots. A part
// of what is left takes contests beyond their need. A run that has ended gets its planned challenge if it goes on.
func (r *runs) allot(slot mesh.Slot, slots int, contests []contest, budget int, goesOn func(run int) bool) []quota {
	quotas := make([]quota, len(r.state))
	grant := func(run, contested int) {
		if r.state[run] == ended || quotas[run].challenges > 0 {
			return
		}
		missed, extra := int(slot)-int(r.spent[run]), 0
		if r.state[run] == clean {
			extra = min(pace(missed+contested, slots-1-int(slot)), budget)
		}
		quotas[run] = quota{uint8(1 + extra), uint8(max(0, min(missed, extra)))}
		r.spent[run] += uint8(1 + extra)
		budget -= extra
	}
	for _, c := range contests {
		for i := range r.plan.RunsOf(c.provider) {
			grant(r.plan.First(c.provider)+i, c.length)
		}
	}
	for run := range quotas {
		grant(run, 0)
		if r.state[run] == ended && goesOn(run) {
			quotas[run] = quota{challenges: 1}
			r.spent[run]++
		}
	}
	budget = min(budget, max(leastSurplus, len(quotas)*surplusPercent/100))
	for _, c := range contests {
		for run := r.plan.First(c.provider); run < r.plan.First(c.provider)+r.plan.RunsOf(c.provider); run++ {
			if q := &quotas[run]; r.state[run] == clean {
				more := max(0, min(LoadFactor-int(q.challenges), int(slot)+1+c.longest-int(r.spent[run]), budget))
				q.challenges, r.spent[run], budget = q.challenges+uint8(more), r.spent[run]+uint8(more), budget-more
			}
		}
	}
	return quotas
}

// anyEnded reports whether one of the provider's runs has met a failure.
func (r *runs) anyEnded(p mesh.ProviderID) bool {
	return slices.ContainsFunc(r.state[r.plan.First(p):][:r.plan.RunsOf(p)], func(s runState) bool { return s != clean })
}

// report settles a run's allotment against what its slot reported.
func (r *runs) report(run int, allotted uint8, result batch.Result) {
	r.spent[run] += uint8(result.Challenges()) - allotted
	r.refused[run] = r.refused[run] || result.End == mesh.BadData
	switch {
	case result.End.Failed() && result.Passes == 0:
		r.state[run] = ended
	case result.End.Failed():
		r.state[run] = max(r.state[run], failedExtra)
	}
}

// recall takes a batch that the auditor signed before it last started. Its
// plan may be of another catalog version, so runs are matched by provider.
func (r *runs) recall(plan *challenge.Plan, own *batch.Batch) {
	var silent []int
	unasked := 0
	for run, result := range own.Results.Range(0, plan.Runs()) {
		p := plan.Provider(run)
		nth := run - plan.First(p)
		if nth >= r.plan.RunsOf(p) {
			continue
		}
		if run = r.plan.First(p) + nth; r.state[run] == clean && result == (batch.Result{}) {
			unasked++
		} else if r.state[run] == clean && result == (batch.Result{End: mesh.NoAnswer}) {
			silent = append(silent, run)
		}
		r.report(run, 0, result)
	}
	broke := isBreak(unasked-own.Undrawn(), plan.Runs())
	if (broke || own.Slot != r.afterWhole) && plan.Catalog.Charter().Rules().ReadsSecondFailures {
		r.await(silent, true) // Had nothing cut them off, the next batch would have ended them.
	}
	if r.lastBroke = broke; !broke {
		r.noteCalm()
		r.afterWhole = own.Slot + 1
	}
}

// await lets runs go on that have just ended in silence, after a break that may have cut their providers off, or not.
func (r *runs) await(silent []int, cut bool) {
	for _, run := range silent {
		r.state[run] = awaited
		p := r.plan.Provider(run)
		if r.late[p] == nil {
			r.late[p] = &lateness{cut: cut}
		}
		r.late[p].runs++
	}
}

// noteCalm takes a slot in which the awaited providers could have returned.
func (r *runs) noteCalm() {
	for _, l := range r.late {
		l.calm++
	}
}
