package inspector

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A State is how a provider stands with the inspector.
type State string

// The states.
const (
	Clear     State = "clear"
	OnTrial   State = "on trial"
	Stopped   State = "stopped"
	Convicted State = "convicted"
)

// lateHashesShown is how many late hashes in a row are worth a person's look. That is a day's.
const lateHashesShown = 6

// A Report tells a person about one provider.
type Report struct {
	ID    mesh.ProviderID `json:"id"`
	Name  string          `json:"name"`
	State State           `json:"state"`
	// Why is empty if there is nothing to say.
	Why string `json:"why,omitzero"`
	// Listed is what the catalog holds against it, and Unsigned says that the inspector has decided otherwise since.
	Listed    Sanction `json:"listed"`
	Unsigned  bool     `json:"unsigned"`
	Questions []Score  `json:"questions"`
	// Tests has the latest of each kind and the latest failures, oldest first.
	Tests []Seen `json:"tests"`
}

// A Score says how far a provider is towards a penalty on one question, if the failures that wait for a verdict count.
type Score struct {
	Question   string     `json:"question"`
	Percent    int        `json:"percent"`
	LastPassed mesh.Epoch `json:"last_passed"`
}

// Report returns what the notes and a provider's record say of it. Where the record is newer, that decides.
func (n *Notes) Report(p *catalog.Provider) Report {
	var e Entry
	if int(p.ID) < len(n.Providers) {
		e = n.Providers[p.ID]
	}
	r := Report{ID: p.ID, Name: p.Name, State: Clear, Listed: SanctionOf(p), Tests: slices.Clone(e.Failures)}
	due := r.Listed
	if e.Listed == r.Listed && !due.Convicts() {
		due = e.Due()
	}
	r.Unsigned = due != r.Listed
	for q, t := range e.Suspected() {
		r.Questions = append(r.Questions, Score{rule.Question(q).String(), t.Percent(rule.Question(q)), t.LastPassed})
	}
	for _, seen := range e.Latest {
		if seen.Test != "" && !slices.Contains(r.Tests, seen) {
			r.Tests = append(r.Tests, seen)
		}
	}
	slices.SortStableFunc(r.Tests, func(a, b Seen) int { return a.Time.Compare(b.Time) })
	if r.State, r.Why = explain(&e, due); r.Unsigned {
		r.Why += " That is not signed yet."
	}
	return r
}

func explain(e *Entry, due Sanction) (State, string) {
	switch worst, percent := e.Worst(); {
	case due.Convicts():
		return Convicted, fmt.Sprintf("It %s, and is paid through epoch %d.", due.Conviction.Failed.Fault(), due.Conviction.LastPassed)
	case due.CutPercent > 0 && e.Stop == nil && e.Speed.Limit > 0:
		why := fmt.Sprintf("Nearly all its downloads run at about %s a second, which lowers its pay by %d%%.", humanize.Bytes(e.Speed.Limit), due.CutPercent)
		if due.Stops() {
			return Stopped, why
		}
		return Clear, why
	case due.Stops() && due.MonthlyBytes > 0:
		return Stopped, fmt.Sprintf("Its limit on downloads, %s a month, is too low or used up.", humanize.Bytes(due.MonthlyBytes))
	case due.Stops() && e.Stop != nil:
		return Stopped, fmt.Sprintf("Since %s it has not shown that it %s.", e.Stop.Since.UTC().Format("2006-01-02 15:04"), e.Stop.Question)
	case due.Stops():
		return Stopped, "It does not serve its inspections."
	case (e.OnTrial() || percent >= halfway) && e.Conviction == nil:
		return OnTrial, fmt.Sprintf("Tests of whether it %s are %d%% of the way to a penalty.", worst, percent)
	case due.CutPercent > 0:
		return Clear, fmt.Sprintf("Its limit on downloads, %s a month, lowers its pay by %d%%.", humanize.Bytes(due.MonthlyBytes), due.CutPercent)
	case e.LateHashes >= lateHashesShown:
		return Clear, fmt.Sprintf("It was late with its last %d keyed hashes: its disk is slow, or it borrows from a mirror.", e.LateHashes)
	}
	return Clear, ""
}
