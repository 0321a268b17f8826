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
