// Package tally counts an epoch's reports: passes and failures by auditor and run, missed
// slots, and each auditor's breaks. It judges nobody. Every version of the rules reads
// these counts, so a count that exists must never change; add a new one instead.
package tally

import "github.com/auditmesh/auditmesh/internal/mesh"

// Tally counts challenges to one provider, and how many of them failed.
type Tally struct {
	Challenges int64 `json:"challenges"`
	Failures   int64 `json:"failures"`
}

// Excess is positive above the 10% line and negative below it. Unlike a rate it
// adds up over auditors, which is what makes rule 1 cheap to decide.
func (t Tally) Excess() int64 { return mesh.FailLine*t.Failures - t.Challenges }

// Fails reports whether a tenth or more of the challenges failed.
func (t Tally) Fails() bool { return t.Failures > 0 && t.Excess() >= 0 }

// Harshest sums the auditors' tallies of one provider, leaving out up to f of
// those that speak most for it. Rule 1 is Harshest(tallies, f).Fails(): that
// holds exactly when some choice of up to f auditors to disbelieve leaves a
// failure rate of 10% or more, and the liars are one such choice.
//
// Among equal excesses the tally with fewer failures goes first, so the result
// does not depend on the order of tallies. Counts must be below 2^27.
func Harshest(tallies []Tally, f int) Tally {
	marks := make([]Mark, len(tallies))
	for i, t := range tallies {
		marks[i] = t.Mark()
	}
	return newSummarizer(len(marks)).summarize(marks, f, 0).harsh
}
