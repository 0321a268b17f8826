package waitingrounds

import (
	"cmp"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// These are how many units of patience an auditor waits for a value to prevote:
// its own in round 0, and later the best proposal. That takes three round trips:
// for its name, its seals and their listings.
//
// A liar that wins a round can use up the whole wait. So only the rounds up to
// lastPatientRound allow for slow auditors. Later ones leave a slow fetch to go
// on in the background, and propose its value again.
const (
	promptSteps = 3
	fetchSteps  = 6  // in a patient round with proposers
	leadSteps   = 16 // in a patient round, while a value leads

	lastPatientRound = 1
)

// A lock is the last value that this auditor precommitted. If that value was
// decided, more than f honest auditors hold this lock, and no other value can
// gather a quorum of prevotes in a later round.
type lock struct {
	round uint32
	value mesh.Hash
}

// mayPrevote is the locking rule: a locked auditor prevotes another value only
// if a quorum has prevoted it since. backing is that quorum, verified, or nil.
func (in *Instance) mayPrevote(value mesh.Hash, backing *bundle) bool {
	return in.lock == nil || in.lock.value == value ||
		backing != nil && backing.round > in.lock.round
}

// advance takes one step of the protocol, and reports whether it could.
func (in *Instance) advance() bool {
	if round, ok := in.laterRound(); ok {
		in.enter(round)
		return true
	}
	if in.at.step < precommitted && in.failed(precommitted) && in.backedNow() == nil {
		// A lock taken from now on would be of no use, and too late for the next
		// round's proposers to hear of. Liars could fail round after round that way.
		in.pass(precommitted, nil)
		return true
	}
	switch in.at.step {
	case waiting:
		in.propose()
		return in.tryPrevote()
	case prevoted:
		return in.tryPrecommit()
	default:
		if !in.waited(in.lastWait()) {
			return false
		}
		in.enter(in.at.round + 1)
		return true
	}
}

// lastWait lets late precommits decide, and lets the next round's proposers
// learn of every honest lock. It takes one trip to hear that there is none, and
// two more to fetch the backing of one.
func (in *Instance) lastWait() time.Duration {
	switch {
	case in.cur.backed > in.backed():
		return in.patience * 3 / 2
	case in.failed(precommitted):
		return in.patience / 2
	}
	return in.patience
}

func (in *Instance) tryPrevote() bool {
	value := in.backedNow()
	if value == nil {
		value = cmp.Or(in.favourite(), in.ifHeld(in.leadNow()))
	}
	if value == nil {
		if !in.waited(in.prevoteSteps() * in.patience) {
			return false
		}
		value = cmp.Or(in.bestHeld(), in.ownChoice())
	}
	in.prevote = in.pass(prevoted, value)
	return true
}

func (in *Instance) prevoteSteps() time.Duration {
	switch {
	case in.at.round <= lastPatientRound && in.leadNow() != nil:
		return leadSteps
	case in.at.round == 0 || in.at.round > lastPatientRound:
		return promptSteps
	}
	return fetchSteps
}

func (in *Instance) tryPrecommit() bool {
	value := in.backedNow()
	split := !in.backedThisRound() && in.failed(prevoted)
	if value == nil && !split && !in.waited(in.patience) {
		return false
	}
	if value != nil {
		in.lock = &lock{in.at.round, *value}
	}
	in.precommit = in.pass(precommitted, value)
	return true
}

// favourite returns the value to prevote without further waiting, if any: our
// own in round 0, and later the best proposal once all have had time to arrive.
func (in *Instance) favourite() *mesh.Hash {
	if in.at.round == 0 {
		return in.ownChoice()
	}
	if !in.waited(in.patience) || len(in.cur.candidates) == 0 {
		return nil
	}
	return in.ifHeld(&in.cur.candidates[0].value)
}

// ownChoice returns what this auditor would propose, if it holds it: the value
// that a quorum prevoted most recently, or failing that this round's lead, the
// common goal or its own offer. The lock always allows it, because the backing is
// at least as recent.
func (in *Instance) ownChoice() *mesh.Hash {
	if in.backing != nil {
		return in.ifHeld(&in.backing.value)
	}
	return cmp.Or(in.ifHeld(in.leadNow()), in.ifHeld(in.commonGoal), in.ifHeld(in.offer))
}

func (in *Instance) backedThisRound() bool {
	return in.backing != nil && in.backing.round == in.at.round
}

// backedNow returns the value that a quorum prevoted in this round, if held.
func (in *Instance) backedNow() *mesh.Hash {
	if !in.backedThisRound() {
		return nil
	}
	return in.ifHeld(&in.backing.value)
}

func (in *Instance) ifHeld(value *mesh.Hash) *mesh.Hash {
	if value == nil || !in.cfg.Holds(*value) {
		return nil
	}
	return value
}

// failed reports that no value can still get a quorum of the votes that lead to
// a step. Liars alone are too few to make it so.
func (in *Instance) failed(s step) bool {
	unheard := len(in.peers) - in.cur.reached[s]
	return in.cur.tallies[s].most+unheard < in.quorum
}

// maySign is all that safety asks of a vote, however its value was chosen. A
// prevote must be allowed by the lock. A precommit needs a quorum of prevotes in
// this round, and the lock that goes with it.
func (in *Instance) maySign(s step, value mesh.Hash) bool {
	switch {
	case s <= in.at.step || !in.cfg.Holds(value):
		return false
	case s == precommitted:
		return in.backedThisRound() && in.backing.value == value && in.lock != nil && *in.lock == lock{in.at.round, value}
	case in.backing != nil && in.backing.value == value:
		return in.mayPrevote(value, in.backing)
	}
	i := slices.IndexFunc(in.cur.candidates, func(c *candidate) bool { return c.value == value && in.mayPrevote(value, c.backing) })
	return i >= 0 || in.mayPrevote(value, nil)
}

// pass moves on to a step, with a vote for value unless that is nil or unsafe.
// Nothing else signs a vote.
func (in *Instance) pass(s step, value *mesh.Hash) *vote {
	if value != nil && !in.maySign(s, *value) {
		value = nil
	}
	in.count(in.at, -1)
	in.at.step = s
	in.count(in.at, +1)
	in.cur.quorumAt = never
	if len(in.cur.candidates) > 0 {
		in.goal = &in.cur.candidates[0].value
	}
	in.unsaved, in.announce = true, true
	if value == nil {
		return nil
	}
	v := in.sign(claim{s, in.at.round, *value})
	in.tally(v)
	return v.vote
}

// learn takes in a verified bundle. Precommits decide, whatever their round.
func (in *Instance) learn(b *bundle) {
	if !in.isNews(b.claim) {
		return
	}
	in.fetch = chase{}
	if b.step == prevoted {
		in.backing = b
		return
	}
	in.decision, in.unsaved = b, true
	// Most peers are about to decide by themselves; tell the rest a little later.
	in.resendAt = in.now + in.cfg.Timing.Step
}

// isNews reports whether a quorum for c would change anything. Signatures are
// checked only if it would.
func (in *Instance) isNews(c claim) bool {
	if in.decision != nil {
		return false
	}
	return c.step == precommitted || in.backing == nil || c.round > in.backing.round
}
