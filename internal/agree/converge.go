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

// enoughAlike proposals, all of our own offer and with none against, show that offers hardly differ.
const enoughAlike = 4

// firstChoice returns the value to prevote in round 0, or nil to wait.
func (in *Instance) firstChoice() *mesh.Hash {
	diverse := in.cfg.Diverse != nil && in.cfg.Diverse()
	if t := &in.cur.tallies[prevoted]; diverse && t.most > in.faulty && in.build(t.leader) {
		return new(t.leader)
	}
	if available := in.ownHolding().available; in.offer == nil && len(available) > 0 {
		return new(available[0])
	}
	offer, candidates := in.ifHeld(in.offer), in.draw.candidates
	if offer == nil || !diverse {
		return offer
	}
	if len(candidates) >= enoughAlike && !slices.ContainsFunc(candidates, func(c *candidate) bool { return c.value != *offer }) {
		return offer
	}
	// One step lets the winners' proposals arrive, and a second the last seals of the best.
	if !in.due(in.offeredAt + in.patience) {
		return nil
	}
	if len(candidates) > 0 && in.build(candidates[0].value) {
		return &candidates[0].value
	}
	if !in.due(in.offeredAt + 2*in.patience) {
		return nil
	}
	for _, c := range candidates {
		if in.build(c.value) {
			return &c.value
		}
	}
	return offer
}

// build reports whether a value is held, once the host has tried to build it from what its proposers sent.
func (in *Instance) build(value mesh.Hash) bool {
	return in.cfg.Holds(value) ||
		slices.ContainsFunc(in.draw.candidates, func(c *candidate) bool { return c.value == value && in.cfg.Build(value, c.from) })
}
