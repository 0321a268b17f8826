// Package explain says why a verdict treats a provider as it does. The row
// gives what scoring counted, and the input set who saw what, and when.
package explain

import (
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/inspection/grounds"
	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score"
)

// Epoch is a verdict's header with its verified inputs.
type Epoch struct {
	Schedule mesh.Schedule
	Header   *verdict.Header
	Charter  *mesh.Charter
	Inputs   *inputs.Set
}

// Explanation is what auditors saw of one provider in one epoch.
type Explanation struct {
	Epoch    mesh.Epoch          `json:"epoch"`
	Start    time.Time           `json:"start"`
	End      time.Time           `json:"end"`
	Provider verdict.ProviderRow `json:"provider"`
	Slots    []Slot              `json:"slots"`
	Auditors []Witness           `json:"auditors"` // the whole roster
	// OtherPlans counts batches drawn from another catalog version than most.
	// The row may count them, but Slots and Auditors cannot.
	OtherPlans int `json:"other_plans"`
	// Exact reports whether Slots and Auditors add up to the row.
	Exact     bool                  `json:"exact"`
	WrongJobs []verdict.WrongJobRow `json:"wrong_jobs,omitempty"`
	JobPay    *verdict.JobPay       `json:"job_pay,omitempty"`
	// Seen and Earned say how its share came about. They are nil before rules 7.
	Seen   *verdict.Seen   `json:"seen,omitempty"`
	Earned *verdict.Earned `json:"earned,omitempty"`
	Copy   *Copy           `json:"copy,omitempty"`
	// Tests are the latest inspections before its penalty, oldest first. They are the archive's word.
	Tests []grounds.Test `json:"tests,omitempty"`
	// TestsUnknown says that no server proved whether there are any.
	TestsUnknown bool `json:"tests_unknown,omitempty"`
}

// Slot is what all auditors saw in one slot.
type Slot struct {
	Start    time.Time `json:"start"`
	Auditors int       `json:"auditors"` // that made a challenge
	score.Seen
}

// Marks for what one auditor saw in one slot. It gets the last that applies.
const (
	markNoReport = '?'
	markNotAsked = '-'
	markPass     = '.'
	markSilence  = 's'
	markBadData  = 'X'
)

// Witness is what one auditor saw.
type Witness struct {
	ID   mesh.AuditorID `json:"id"`
	Name string         `json:"name"`
	// Slots has a character a slot: . passed, s no answer, X bad data,
	// - not asked, ? no report.
	Slots string `json:"slots"`
	score.Seen
	FirstFailure time.Time `json:"first_failure,omitzero"` // when that challenge was due
	ShutOut      bool      `json:"shut_out"`               // it was served nothing, not even a control item
	Forked       bool      `json:"forked"`                 // its reports count for nothing
	Disbelieved  bool      `json:"disbelieved"`            // rule 1 leaves it out, as one of the most favourable
}

// New explains the first provider among the answers, with whatever they say of
// its jobs and of an item. It returns nil if they have no provider's row.
func New(e Epoch, answers []*proof.Answer) *Explanation {
	i := slices.IndexFunc(answers, func(a *proof.Answer) bool { return a.Provider != nil })
	if i < 0 {
		return nil
	}
	epoch := e.Header.Epoch
	x := &Explanation{Epoch: epoch, Start: e.Schedule.Start(epoch).UTC(), End: e.Schedule.Start(epoch + 1).UTC(), Provider: *answers[i].Provider}
	breakdown := score.Explain(e.Inputs, e.Header, &x.Provider, e.Charter.Roster, e.Schedule.Slots)
	x.Exact = breakdown.Exact
	for slot, seen := range breakdown.Slots {
		x.Slots = append(x.Slots, Slot{Start: e.Schedule.SlotStart(epoch, mesh.Slot(slot)).UTC(), Seen: seen})
	}
	for _, counted := range breakdown.Witnesses {
		x.Auditors = append(x.Auditors, x.hear(e, counted))
	}
	for _, a := range answers {
		switch q := a.Question; {
		case q.Kind == proof.WrongJobs && q.Provider == x.Provider.ID:
			x.WrongJobs = a.WrongJobs
		case a.Account != nil && q.Provider == x.Provider.ID:
			x.JobPay, x.Seen, x.Earned = a.Account.JobPay, a.Account.Seen, a.Account.Earned
		case q.Kind == proof.Item:
			x.Copy = newCopy(q.Item, a.Item, x.Provider.ID)
		}
	}
	return x
}

// hear adds to an auditor's counts what else its batches say.
func (x *Explanation) hear(e Epoch, counted score.Witness) Witness {
	w := Witness{
		ID: counted.Auditor, Name: counted.Name, Seen: counted.Seen,
		Forked: e.Inputs.Fork(counted.Auditor) != nil, Disbelieved: counted.Disbelieved,
	}
	for slot, seen := range counted.Slots {
		b := e.Inputs.Batch(w.ID, mesh.Slot(slot))
		switch {
		case b == nil:
			w.Slots += string(markNoReport)
			continue
		case b.Catalog != e.Header.Plan:
			w.Slots += string(markNoReport)
			x.OtherPlans++
		default:
			w.Slots += string(mark(seen))
		}
		w.ShutOut = w.ShutOut || slices.Contains(slices.Collect(b.ShutOut.All()), int(x.Provider.ID))
		if seen.Tally().Challenges > 0 {
			x.Slots[slot].Auditors++
		}
		if seen.Tally().Failures > 0 && w.FirstFailure.IsZero() {
			w.FirstFailure = firstFailure(e.Schedule, b, &x.Provider)
		}
	}
	return w
}

// firstFailure returns when the earliest of a batch's failed challenges of a
// provider was due.
func firstFailure(s mesh.Schedule, b *batch.Batch, p *verdict.ProviderRow) (first time.Time) {
	for i, result := range b.Results.Range(int(p.FirstRun), int(min(p.Runs, batch.MaxRuns))) {
		if !result.End.Failed() {
			continue
		}
		if at := moment(s, b, challenge.Cast(b.Seed(), int(p.FirstRun)+i, int(result.Passes))); first.IsZero() || at.Before(first) {
			first = at
		}
	}
	return first
}

func moment(s mesh.Schedule, b *batch.Batch, lot challenge.Lot) time.Time {
	return challenge.NewWindow(s, b.Epoch, b.Slot).Moment(lot.Phase()).UTC()
}

func mark(seen score.Seen) rune {
	switch {
	case seen.BadData > 0:
		return markBadData
	case seen.Silences > 0:
		return markSilence
	case seen.Passes > 0:
		return markPass
	}
	return markNotAsked
}
