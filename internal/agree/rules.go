package agree

import (
	"cmp"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// spreadSteps is how long round 0 waits for an offer, and round 1 for a common
// value, in units of Timing.Step. Round r waits r times as long. Liars cannot
// make these waits run out, since an honest proposer's value spreads without them.
const spreadSteps = 24

// From firstPatientRound on, late prevotes are awaited for patientSteps units of Timing.Step.
const firstPatientRound, patientSteps = 7, 8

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
	in.spreadValues()
	if in.at.step == waiting || in.at.round == 0 {
		in.propose()
	} else if in.at.step == precommitted {
		in.proposeAhead()
	}
	if in.at.step < precommitted && in.failed(precommitted) && in.backedNow() == nil {
		// A lock taken from now on would be of no use, and too late for the next
		// round's proposers to hear of. Liars could fail round after round that way.
		in.pass(precommitted, nil)
		return true
	}
	switch in.at.step {
	case waiting:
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

// lastWait lets late precommits decide. If none can, it allows one trip, in which
// the next round's proposers are sent the backing of every honest lock.
func (in *Instance) lastWait() time.Duration {
	if in.failed(precommitted) {
		return in.patience / 2
	}
	return in.patience
}

func (in *Instance) tryPrevote() bool {
	value := cmp.Or(in.backedNow(), in.favourite())
	if value == nil {
		if !in.waited(spreadSteps * time.Duration(max(in.at.round, 1)) * in.cfg.Timing.Step) {
			return false
		}
		value = cmp.Or(in.bestProposal(in.cfg.Holds), in.ownChoice(), in.ifHeld(in.offer))
	}
	in.prevote = in.pass(prevoted, value)
	return true
}

// prevoteWait is how long late prevotes are awaited once a quorum has had its say.
// Liars can complete that quorum, and so leave a slow auditor out round after round.
// A long wait stops that. But it makes a divided round dear, so it is kept for
// rounds that luck in the lottery alone seldom reaches.
func (in *Instance) prevoteWait() time.Duration {
	if in.at.round < firstPatientRound {
		return in.patience
	}
	return max(in.patience, patientSteps*in.cfg.Timing.Step)
}

func (in *Instance) tryPrecommit() bool {
	value := in.backedNow()
	split := !in.backedThisRound() && in.failed(prevoted)
	if value == nil && !split && !in.waited(in.prevoteWait()) {
		return false
	}
	if value != nil {
		in.lock = &lock{in.at.round, *value}
	}
	in.precommit = in.pass(precommitted, value)
	return true
}

func (in *Instance) backedThisRound() bool {
	return in.backing != nil && in.backing.round == in.at.round
}

// backedNow returns the value that a quorum prevoted in this round, or nil.
func (in *Instance) backedNow() *mesh.Hash {
	if !in.backedThisRound() {
		return nil
	}
	return &in.backing.value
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
// prevote needs a value that is held or available, and that the lock allows. A
// precommit needs a quorum of prevotes in this round, and the lock that goes with it.
func (in *Instance) maySign(s step, value mesh.Hash) bool {
	switch {
	case s <= in.at.step, in.recalled.mutes(in.at.round):
		return false
	case s == precommitted:
		return in.backedThisRound() && in.backing.value == value && in.lock != nil && *in.lock == lock{in.at.round, value}
	}
	backs := func(b *bundle) bool { return b != nil && b.value == value && in.mayPrevote(value, b) }
	return (in.cfg.Holds(value) || in.available(value)) && in.mayPrevote(value, nil) || backs(in.backing) ||
		slices.ContainsFunc(in.draw.candidates, func(c *candidate) bool { return backs(c.backing) })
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
	in.unsaved, in.announce = true, true
	if value == nil {
		return nil
	}
	v := in.sign(motion{s, in.at.round, *value})
	in.tally(v)
	return v.vote
}

// learn takes in a verified bundle. Precommits decide, whatever their round.
func (in *Instance) learn(b *bundle) {
	if !in.isNews(b.motion) {
		return
	}
	in.fetch = chase{}
	if b.step == prevoted {
		in.backing, in.backings = b, append(in.backings, dated{b, in.now})
		in.makeAvailable(b.value)
		return
	}
	in.decision, in.unsaved, in.askers = b, true, nil
	// Most peers are about to decide by themselves; tell the rest a little later.
	in.resendAt = in.now + in.cfg.Timing.Step
}

// isNews reports whether a quorum for m would change anything. Signatures are
// checked only if it would.
func (in *Instance) isNews(m motion) bool {
	if in.decision != nil {
		return false
	}
	return m.step == precommitted || in.backing == nil || m.round > in.backing.round
}
