package agenda

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// The verdict that drops a claim comes only after the next epoch has begun.
func TestVotesThatComeAfterAClaimsLastEpochMakeNoCopyCountAsLost(t *testing.T) {
	for age := range mesh.Epoch(docket.CopyLifetime + 1) {
		c := newCourt(t)
		a, claim := c.agenda(), c.claim(batch.Lost, 0)
		a.UseRules(&c.Genesis.Charter.Params)
		filed := c.accuse(1, 0, claim)
		c.hear(a, filed)
		c.epoch += age
		for voter := range testAuditors {
			c.hear(a, c.vote(voter, 1, filed, true))
		}
		if lost := a.Lost(batch.Target{Item: claim.Item}); lost != (age < docket.CopyLifetime) {
			t.Errorf("with votes %d epochs after the claim, lost is %v", age, lost)
		}
	}
}

func TestALossWhoseClaimRanOutOfTimeDoesNotWaitThroughTheBacklogAgain(t *testing.T) {
	for _, refuted := range []bool{false, true} {
		c := newCourt(t)
		a := c.agenda()
		a.UseRules(&c.Genesis.Charter.Params)
		overdue, other := c.claim(batch.Lost, 0), c.claim(batch.Lost, testProviders)
		known, first := c.accuse(3, 0, c.claim(batch.Lost, 2*testProviders)), c.accuse(1, 8, overdue)
		c.hear(a, known)
		c.hear(a, first)
		for voter := range testAuditors { // a provider's first loss has a rule of its own
			c.hear(a, c.vote(voter, 1, known, true))
		}
		for range docket.CopyLifetime {
			if refuted {
				c.hear(a, c.vote(4, 9, first, false))
			}
			c.settle()
			a.Learn(c.epoch-1, c.state, allOwed)
		}
		c.hear(a, c.accuse(2, 0, other))
		c.hear(a, c.accuse(1, 1, overdue))
		a.BeginSlot(c.epoch)
		// Waves leave out some seats, and a roster of one has no such seat.
		due := a.Due(c.occasion(1, 5), Budget{1000, 1000, func(mesh.ProviderID) int { return RecheckReads }})
		if len(due) != 1 || (*due[0].Claim == overdue) == refuted {
			t.Errorf("with a vote against the first claim: %v; due are %+v", refuted, due)
		}
	}
}
