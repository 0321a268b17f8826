package agree

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// This file chooses the value to propose and to prevote. The choice affects speed
// alone: pass refuses a vote that would be unsafe.
//
// The lottery settles which of several values wins, but only among those that an
// honest winner could have proposed. So a liar that wins can divide the vote only
// with news: a value that has just become common, or a backing that it has kept hidden.

// favourite returns the value to prevote now, if any. In round 0 that is usually our
// offer, or for a straggler whatever is available. Later it is the best proposal that
// is heeded, once every honest proposer has had time to find a common value and send it.
func (in *Instance) favourite() *mesh.Hash {
	if in.at.round == 0 {
		return in.firstChoice()
	}
	if !in.waited(in.patience) {
		return nil
	}
	// A winner whose value has spread will not replace it, so there is nothing to wait for.
	settled := len(in.draw.candidates) > 0 && in.heeded(in.draw.candidates[0].value)
	if !settled && (len(in.common) == 0 || !in.due(in.commonAt[0]+in.replacementWait())) {
		return nil
	}
	return cmp.Or(in.bestProposal(in.heeded), in.ownChoice())
}

// replacementWait allows two trips for our first common value to become common
// to a proposer, and one for its new proposal.
func (in *Instance) replacementWait() time.Duration { return in.patience * 3 / 2 }

// ownChoice returns the value that a quorum prevoted most recently, or failing
// that the lowest common one, or nil. The lock allows it, because the backing is at least as recent.
func (in *Instance) ownChoice() *mesh.Hash {
	if in.backing != nil {
		return &in.backing.value
	}
	return in.lowestCommon(never)
}

// lowestCommon returns the lowest of the values that were common by a time, or nil.
func (in *Instance) lowestCommon(by time.Duration) (lowest *mesh.Hash) {
	for i, value := range in.common {
		if in.commonAt[i] <= by && (lowest == nil || below(value, *lowest)) {
			lowest = &value
		}
	}
	return lowest
}

func below(a, b mesh.Hash) bool { return bytes.Compare(a[:], b[:]) < 0 }

// bestProposal returns the best one whose value passes a test, is not outdated, and is allowed by our lock.
func (in *Instance) bestProposal(passes func(mesh.Hash) bool) *mesh.Hash {
	for _, c := range in.draw.candidates {
		if (c.backing != nil || passes(c.value)) && !in.outdated(c) && in.mayPrevote(c.value, c.backing) {
			return &c.value
		}
	}
	return nil
}

// stillSpreading reports whether no value was common before this round's lottery.
func (in *Instance) stillSpreading() bool {
	return len(in.common) == 0 || in.draw.round == in.commonRound
}

// heeded reports whether a proposal of value counts without a backing of its own.
// Liars can make a value available to one auditor alone, so that is enough only
// in the round that ends the spreading, when honest values are still becoming common.
func (in *Instance) heeded(value mesh.Hash) bool {
	if in.stillSpreading() {
		return in.available(value)
	}
	return slices.Contains(in.common, value) || in.backing != nil && in.backing.value == value
}

// A dated backing is one with the time at which it was learnt.
type dated struct {
	*bundle
	at time.Duration
}

// known is what we knew a unit before a round began, and so every honest proposer when it began.
type known struct {
	backing *bundle
	lowest  *mesh.Hash // of the common values
}

// recallKnown returns what was known for the round that begins now, and forgets older backings.
func (in *Instance) recallKnown() known {
	by := in.now - in.patience
	k := known{lowest: in.lowestCommon(by)}
	for len(in.backings) > 1 && in.backings[1].at <= by {
		in.backings = slices.Delete(in.backings, 0, 1)
	}
	if len(in.backings) > 0 && in.backings[0].at <= by {
		k.backing = in.backings[0].bundle
	}
	return k
}

// outdated reports whether no honest proposer would make a proposal in this round.
func (in *Instance) outdated(c *candidate) bool {
	switch k := in.cur.known; {
	case in.stillSpreading() || c.backing.recency() > k.backing.recency():
		return false
	case k.backing != nil:
		return c.value != k.backing.value
	default:
		return k.lowest != nil && below(*k.lowest, c.value)
	}
}
