package waitingrounds

import "github.com/auditmesh/auditmesh/internal/mesh"

// A lead is the value with the most prevotes, and more than f, in the latest
// round that had one. An honest auditor holds it, so it can be fetched.
//
// When the liars abstain, a round needs every honest prevote. Stragglers
// therefore fetch the lead, and prevote it. This is for speed alone: a lead is
// never prevoted against a lock.
type lead struct {
	votes *bundle // short of a quorum, as a rule; nil if there is no lead
	fetch chase
}

// follow notes prevotes of this round that have just grown by one.
func (in *Instance) follow(b *bundle) {
	old := in.lead.votes
	if len(b.signers) <= in.faulty || old != nil && old.round == b.round && len(old.signers) >= len(b.signers) {
		return
	}
	if old == nil || old.value != b.value {
		in.lead.fetch = chase{}
	}
	in.lead.votes = b
}

// Lead returns the value that is likeliest to be decided, once more than f
// seats have prevoted one. The host may not hold it.
func (in *Instance) Lead() (mesh.Hash, bool) {
	if in.lead.votes == nil {
		return mesh.Hash{}, false
	}
	return in.lead.votes.value, true
}

// leadValue returns the lead, if there is one that our lock allows.
func (in *Instance) leadValue() *mesh.Hash {
	if b := in.lead.votes; b != nil && in.mayPrevote(b.value, nil) {
		return &b.value
	}
	return nil
}

// leadNow is leadValue for a lead of this round.
func (in *Instance) leadNow() *mesh.Hash {
	if in.lead.votes == nil || in.lead.votes.round != in.at.round {
		return nil
	}
	return in.leadValue()
}

// wantLead fetches the lead from its voters, unless a backing is as recent. Round 0
// first waits for our offer, which in a healthy epoch is about to be that value.
func (in *Instance) wantLead() {
	if value := in.leadValue(); value == nil || in.cfg.Holds(*value) || in.backing != nil && in.backing.round >= in.lead.votes.round {
		return
	}
	if in.at.round > 0 || in.due(in.cur.enteredAt+promptSteps*in.patience) {
		in.wantValueOf(in.lead.votes, &in.lead.fetch)
	}
}
