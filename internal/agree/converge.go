package agree

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// When seals are diverse, an offer depends on the moment at which it is made: each late
// seal can add a batch. Prevoting one's own offer then fails round 0. So auditors prevote
// the offer of the best winner of round 1's lottery, which they build from their own seals.
//
// This is for speed alone. Safety lets an auditor prevote any value that it holds in round 0.

const (
	// These waits run from our offer, in units of patience. The first lets the winners' proposals arrive.
	// The others are for the parts of the best proposal, and of a value that more than f have prevoted.
	proposalSteps, bestSteps, leaderSteps = 1, 2, 4
	// enoughAlike proposals of one value, with none against, make that value likely.
	enoughAlike = 4
)

func (in *Instance) diverse() bool { return in.cfg.Diverse != nil && in.cfg.Diverse() }

// firstChoice returns the value to prevote in round 0, or nil to wait.
func (in *Instance) firstChoice() *mesh.Hash {
	// Once more than f have prevoted a value, no other can get a quorum.
	votes := &in.cur.tallies[prevoted]
	led := in.diverse() && votes.most > in.faulty
	if led && in.build(votes.leader) {
		return new(votes.leader)
	}
	if available := in.ownHolding().available; in.offer == nil && len(available) > 0 {
		return new(available[0])
	}
	offer, candidates := in.ifHeld(in.offer), in.firstCandidates()
	switch {
	case offer == nil || !in.diverse():
		return offer
	case !in.due(in.offeredAt + proposalSteps*in.patience), led && !in.due(in.offeredAt+leaderSteps*in.patience):
		return nil
	case len(candidates) > 0 && in.build(candidates[0].value):
		return &candidates[0].value
	case !in.due(in.offeredAt + bestSteps*in.patience):
		return nil
	}
	for _, c := range candidates {
		if in.build(c.value) {
			return &c.value
		}
	}
	return offer
}

// firstCandidates returns the proposals that count in round 0, best first. One that
// only some auditors get would divide the vote, so its sender must be widely heard.
func (in *Instance) firstCandidates() []*candidate {
	if in.cfg.Heard == nil || !in.diverse() {
		return in.draw.candidates
	}
	return slices.DeleteFunc(slices.Clone(in.draw.candidates), func(c *candidate) bool { return !in.cfg.Heard(c.from) })
}

// firstProposal returns our offer, unless another winner's proposal has come already. Ours
// might then reach some auditors after their prevote, so it repeats the best of theirs.
func (in *Instance) firstProposal() mesh.Hash {
	if candidates := in.firstCandidates(); in.at.round == 0 && in.diverse() && len(candidates) > 0 && in.build(candidates[0].value) {
		return candidates[0].value
	}
	return *in.offer
}

// proposalsAgree reports whether several proposals have come, and all are of our offer.
func (in *Instance) proposalsAgree() bool {
	return in.offer != nil && len(in.draw.candidates) >= enoughAlike &&
		!slices.ContainsFunc(in.draw.candidates, func(c *candidate) bool { return c.value != *in.offer })
}

// build reports whether a value is held, once the host has tried to build it from what its proposers sent.
func (in *Instance) build(value mesh.Hash) bool {
	return in.cfg.Holds(value) ||
		slices.ContainsFunc(in.draw.candidates, func(c *candidate) bool { return c.value == value && in.cfg.Build(value, c.from) })
}
