package agenda

import (
	"cmp"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// ReleaseEpochs is how long after a verdict adopts a release the copy may still be drawn.
const ReleaseEpochs = 3

type copyID struct {
	provider mesh.ProviderID
	item     mesh.ItemID
}

func (c copyID) loss() subject { return subject{batch.Lost, c.provider, c.item} }

// losses is the copies known to be lost: those in the latest verdict, and those
// that the batches heard since will put in the next. A verdict drops a loss once
// the copy is released, so those are remembered until no plan can have them.
type losses struct {
	count     map[mesh.ProviderID]int
	remaining map[mesh.ProviderID]remainder
	expected  map[copyID]expectation
	released  map[copyID]mesh.Epoch // by the verdict of that epoch
	withdrawn map[copyID]mesh.Epoch // the last in which that was heard, until its verdict
	// changed has the providers whose losses may have grown since the last call of Emptied.
	changed map[mesh.ProviderID]bool
}

// expectation is the first and the last epoch in which a copy was heard to be admitted or confirmed lost.
type expectation struct{ first, last mesh.Epoch }

func newLosses() losses {
	return losses{
		count: map[mesh.ProviderID]int{}, remaining: map[mesh.ProviderID]remainder{}, changed: map[mesh.ProviderID]bool{},
		expected: map[copyID]expectation{}, released: map[copyID]mesh.Epoch{}, withdrawn: map[copyID]mesh.Epoch{},
	}
}

// Lost reports whether a copy is known to be lost.
func (a *Agenda) Lost(t batch.Target) bool {
	if a.losses.count[t.Provider] == 0 {
		return false
	}
	c := copyID{t.Provider, t.Item}
	return a.expected[c].first != 0 || a.released[c] != 0 || a.state.Loss(t.Provider, t.Item) != nil
}

// Unavailable reports whether a copy is listed as unavailable, and was so before an epoch.
// A claim of loss from that epoch then says that the copy is now refused.
func (a *Agenda) Unavailable(t batch.Target, epoch mesh.Epoch) bool {
	loss := a.state.Loss(t.Provider, t.Item)
	return loss != nil && loss.Unavailable && loss.Since < epoch
}

// Reclaimable reports whether a new claim of loss could make an unavailable copy lost, and none is on its way.
func (a *Agenda) Reclaimable(t batch.Target, epoch mesh.Epoch) bool {
	s := copyID{t.Provider, t.Item}.loss()
	return a.Unavailable(t, epoch) && a.claimed[s] == nil && a.suspicions[s] == nil
}

// Losses returns how many of a provider's copies are known to be lost.
func (a *Agenda) Losses(p mesh.ProviderID) int { return a.losses.count[p] }

// several is as far as Remaining counts.
const several = 2

// remainder is what Remaining found under a catalog version in an epoch, while so many losses were known.
type remainder struct {
	catalog      mesh.CatalogRef
	epoch        mesh.Epoch
	losses, left int
}

// Remaining returns how many of p's copies in a plan are not gone: 0, 1,
// or 2 for any more. Losses says little of that, as it counts those of other catalog
// versions too. A copy that cannot be looked up counts as remaining.
func (a *Agenda) Remaining(plan *challenge.Plan, p mesh.ProviderID) int {
	placements, losses := plan.Holdings(p).Placements, a.Losses(p)+a.skippedAt[p]
	if losses == 0 || placements >= uint64(losses)+several {
		return int(min(placements, several))
	}
	r := remainder{catalog: plan.Catalog.Ref(), epoch: plan.Epoch, losses: losses}
	if known := a.remaining[p]; known.catalog == r.catalog && known.epoch == r.epoch && known.losses == losses {
		return known.left
	}
	for k := uint64(0); k < placements && r.left < several; k++ {
		if held, err := plan.Catalog.Nth(p, plan.Epoch, k); err != nil || !a.Gone(batch.Target{Provider: p, Item: held.Item}) {
			r.left++
		}
	}
	a.remaining[p] = r
	return r.left
}

// Emptied returns the providers that have no copy remaining in a plan, of those whose
// losses a batch or a verdict has told of since the last call.
func (a *Agenda) Emptied(plan *challenge.Plan) []mesh.ProviderID {
	if len(a.changed) == 0 {
		return nil
	}
	defer clear(a.changed)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(a.changed)), func(p mesh.ProviderID) bool {
		return plan.RunsOf(p) == 0 || a.Remaining(plan, p) > 0
	})
}

// awaitingVotes returns the row of a copy that votes can restore after a state, or nil.
func (a *Agenda) awaitingVotes(state *docket.State, p mesh.ProviderID, item mesh.ItemID) *verdict.PlacementRow {
	if a.wholeReads {
		return state.AwaitingVotes(p, item)
	}
	return state.Loss(p, item)
}

// restorable is awaitingVotes for the latest verdict and the withdrawals heard since.
func (a *Agenda) restorable(p mesh.ProviderID, item mesh.ItemID) *verdict.PlacementRow {
	if loss := a.state.Loss(p, item); loss != nil && a.withdrawn[copyID{p, item}] != 0 {
		return loss
	}
	return a.awaitingVotes(a.state, p, item)
}

// Restorable reports whether votes can restore a copy in the next verdict. One that is
// lost again cannot be restored, and one that a withdrawal is about to clear is left to that.
func (a *Agenda) Restorable(p mesh.ProviderID, item mesh.ItemID) bool {
	c, loss := copyID{p, item}, a.state.Loss(p, item)
	withdrawn := loss != nil && loss.Confirmers == 0 && a.withdrawn[c] != 0
	return a.restorable(p, item) != nil && a.expected[c].first == 0 && !withdrawn
}

// Admitted reports whether the batches heard already say all that an admission does.
// They do not while an earlier epoch's word on one of its copies awaits its verdict, or has lapsed.
func (a *Agenda) Admitted(admission *batch.Admission) bool {
	for _, item := range admission.Items {
		if c := (copyID{admission.Provider, item}); a.expected[c].first != admission.Epoch || a.missed(c) {
			return false
		}
	}
	return true
}

// missed reports whether a copy was lately taken for lost, and the verdict lacked that.
func (a *Agenda) missed(c copyID) bool { return a.lapses.losses[c.loss()] != 0 }

// noteAdmission takes one that a batch carries. Where a carrier has failed before, the auditor relies only
// on its own batch, or under rules that need confirmations, on those of a quorum, whose honest members carry it.
func (a *Agenda) noteAdmission(admission *batch.Admission, params *mesh.Params) {
	if admission.Catalog == batch.Withdrawal { // its copies are drawn once a verdict has it
		a.noteRepair(admission.Provider, admission.Epoch)
		for _, item := range admission.Items {
			c := copyID{admission.Provider, item}
			a.withdrawn[c] = max(a.withdrawn[c], admission.Epoch)
		}
		return
	}
	carried := !params.Row().ConfirmsAdmissions && a.carryIfMissed(admission)
	for _, item := range admission.Items {
		if c := (copyID{admission.Provider, item}); carried || !a.missed(c) {
			a.expect(c, admission.Epoch)
		}
	}
}

// carryIfMissed has the auditor carry an admission too if one of its copies has lapsed, and reports whether it will.
func (a *Agenda) carryIfMissed(admission *batch.Admission) bool {
	missed := func(item mesh.ItemID) bool { return a.missed(copyID{admission.Provider, item}) }
	return a.Carry != nil && slices.ContainsFunc(admission.Items, missed) && a.Carry(*admission)
}

func (a *Agenda) noteStanding(c *batch.Claim, epoch mesh.Epoch) {
	if id := (copyID{c.Provider, c.Item}); c.Kind == batch.Lost && !a.missed(id) {
		a.expect(id, epoch)
	}
}

func (a *Agenda) expect(c copyID, epoch mesh.Epoch) {
	heard, known := a.expected[c]
	if !known && a.released[c] == 0 && a.state.Loss(c.provider, c.item) == nil {
		a.losses.count[c.provider]++
		a.changed[c.provider] = true
	}
	a.expected[c] = expectation{min(cmp.Or(heard.first, epoch), epoch), max(heard.last, epoch)}
}

// Recall takes the state of a verdict before the latest, for its lost and skipped copies that have been released since.
func (a *Agenda) Recall(epoch mesh.Epoch, state *docket.State, owed func(batch.Target) bool) {
	for _, row := range slices.Concat(state.Placements, state.Skipped) {
		if row.Fails() && a.state.Loss(row.Provider, row.Item) == nil && !owed(row.Target) {
			if !a.Lost(row.Target) {
				a.losses.count[row.Provider]++
			}
			c := copyID{row.Provider, row.Item}
			a.released[c] = max(a.released[c], epoch+1)
		}
	}
}

// learnLosses brings the losses up to date with a verdict that replaces the one before.
// The late copies are expected for one more epoch if it lacks them.
func (a *Agenda) learnLosses(before *docket.State, owed func(batch.Target) bool, late map[copyID]bool) {
	a.Recall(a.settled-1, before, owed)
	clear(a.losses.count)
	clear(a.remaining)
	maps.DeleteFunc(a.withdrawn, func(_ copyID, in mesh.Epoch) bool { return in <= a.settled })
	for c, epoch := range a.released {
		if epoch+ReleaseEpochs <= a.settled || a.state.Loss(c.provider, c.item) != nil || owed(batch.Target{Provider: c.provider, Item: c.item}) {
			delete(a.released, c)
		} else {
			a.losses.count[c.provider]++
		}
	}
	for i := range a.state.Placements {
		if row := &a.state.Placements[i]; row.Fails() {
			a.losses.count[row.Provider]++
		}
	}
	for c, heard := range a.expected {
		listed := a.state.Loss(c.provider, c.item) != nil
		awaited := late[c] && !listed && heard.first == a.settled
		if heard.first <= a.settled && !listed && !awaited && owed(batch.Target{Provider: c.provider, Item: c.item}) {
			a.lapses.subjects[c.loss()], a.lapses.losses[c.loss()] = a.settled, a.settled
		}
		if heard.last <= a.settled && !awaited || a.missed(c) {
			delete(a.expected, c)
			continue
		}
		if heard.first <= a.settled && !awaited {
			a.expected[c] = expectation{heard.last, heard.last}
		}
		if !listed && a.released[c] == 0 {
			a.losses.count[c.provider]++
		}
	}
	for p := range a.losses.count {
		a.changed[p] = true
	}
}
