package agenda

import (
	"maps"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// An auditor spares itself work on what it hears: it stops drawing a copy that is
// admitted, leaves a claim to whoever made it first, and stops rechecking once the votes
// decide. But any batch that it has heard can miss the input set, as when its author forks.
//
// So that reliance lasts only until one verdict lacks what was heard. The subject has then
// lapsed, and the auditor acts on it as if alone. It is the subject that lapses, since
// liars could take turns as authors, and a provider is not to blame for its carrier.

// lapseEpochs is how long a subject stays lapsed, unless a verdict bears it out first.
const lapseEpochs = 24

// lapses is what verdicts have lacked.
type lapses struct {
	subjects map[subject]mesh.Epoch        // by the verdict of that epoch
	accusers map[mesh.AuditorID]mesh.Epoch // whose claim it lacked
	// losses are the subjects whose copies were taken for lost meanwhile. A claim alone never
	// does that, so no liar's claim can keep a provider from being heard when it owns up.
	losses map[subject]mesh.Epoch
}

func newLapses() lapses {
	return lapses{map[subject]mesh.Epoch{}, map[mesh.AuditorID]mesh.Epoch{}, map[subject]mesh.Epoch{}}
}

func (a *Agenda) lapsed(s subject) bool { return a.lapses.subjects[s] != 0 }

// reliable reports whether a claim may keep the auditor from making or rechecking another
// on its subject. It must be one that is rechecked, and that a verdict can be expected to count.
func (a *Agenda) reliable(c Case) bool {
	return (c.entry.pinned || !a.lapsed(subjectOf(c.Claim))) && !a.Discredited(c) &&
		(c.Kind != batch.Restored || restores(c.Claim, a.restorable(c.Provider, c.Item)))
}

// restores reports whether a claim of restoration names the very range of a row, which may be nil.
// A verdict drops any other.
func restores(c *batch.Claim, row *verdict.PlacementRow) bool {
	return row != nil && *c == docket.ClaimOn(batch.Restored, row.Target)
}

// borneOut reports whether the latest verdict is as it would be after a claim on s had stood.
func (a *Agenda) borneOut(s subject) bool {
	switch s.kind {
	case batch.WrongJob:
		return a.state.Barred(s.provider, a.settled)
	case batch.Unserved:
		return a.state.Barred(s.provider, a.settled) || a.state.Hold(s.provider, mesh.Hash(s.item)) != nil
	case batch.RightJob:
		return a.state.Hold(s.provider, mesh.Hash(s.item)) == nil
	}
	loss := a.state.Loss(s.provider, s.item)
	if s.kind == batch.Lost {
		return loss != nil
	}
	if loss == nil {
		return a.awaitingVotes(a.state, s.provider, s.item) == nil
	}
	return loss.Since == a.settled // its provider has owned up again
}

// noteLapses holds the claims and votes heard up to the latest verdict's epoch against
// that verdict. Before is the state that it replaced, and follows says that it was the one before.
func (a *Agenda) noteLapses(before *docket.State, follows bool, owed func(batch.Target) bool) {
	over := func(s subject, in mesh.Epoch) bool { return in+lapseEpochs <= a.settled || a.borneOut(s) }
	maps.DeleteFunc(a.lapses.subjects, over)
	maps.DeleteFunc(a.lapses.losses, over)
	maps.DeleteFunc(a.lapses.accusers, func(_ mesh.AuditorID, in mesh.Epoch) bool { return in+docket.Lifetime <= a.settled })
	carried := map[mesh.Hash]uint32{}
	for _, f := range a.state.Filings {
		carried[f.Batch] = f.Open
	}
	for _, e := range a.entries {
		if e.Epoch > a.settled {
			break
		}
		for i := range docket.Members(e.Open) {
			c, bit := &e.Claims[i], uint32(1)<<i
			if a.borneOut(subjectOf(c)) || !c.Kind.OfJob() && !owed(batch.Target{Provider: c.Provider, Item: c.Item}) {
				continue
			}
			open, decided := carried[e.Batch]&bit != 0, e.decidedBy(i, a.settled)
			// A claim's first verdict keeps it open, unless it is refuted or could change nothing.
			missing := !open && follows && e.Epoch == a.settled && e.falls&bit == 0 && e.refutations(i) <= a.faulty && a.matters(before, c)
			if missing {
				a.lapses.accusers[e.Author] = a.settled
			}
			if missing || decided && (open || e.stands&bit != 0) {
				a.lapses.subjects[subjectOf(c)] = a.settled
			}
		}
	}
}

// matters reports whether the verdict after one with the given state would carry c.
func (a *Agenda) matters(state *docket.State, c *batch.Claim) bool {
	if c.Kind == batch.Restored {
		return restores(c, a.awaitingVotes(state, c.Provider, c.Item))
	}
	if c.Kind.OfHold() {
		return state.Holding(c.Job) == (c.Kind == batch.RightJob)
	}
	return c.Kind == batch.WrongJob || state.Loss(c.Provider, c.Item) == nil
}

// reopenLapsed forgets what the votes heard have decided on lapsed subjects.
func (a *Agenda) reopenLapsed() {
	for _, e := range a.entries {
		for i := range docket.Members(e.Open & (e.stands | e.falls)) {
			if bit := uint32(1) << i; a.lapsed(subjectOf(&e.Claims[i])) {
				e.stands, e.falls, e.shaky = e.stands&^bit, e.falls&^bit, e.shaky&^bit
			}
		}
	}
}
