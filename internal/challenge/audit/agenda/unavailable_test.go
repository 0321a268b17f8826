package agenda

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
)

func TestRechecksGoOnWhileOnlyLiarsMayHaveMetSilence(t *testing.T) {
	for silent, want := range map[int]int{1: 0, 3: 1, 4: 0} { // of the five confirmations that decide
		c := newCourt(t)
		a, claim := c.agenda(), c.accuse(1, 0, c.claim(batch.Lost, 0))
		c.hear(a, claim)
		for voter := 1; voter <= 5; voter++ {
			v := batch.Votes{Origin: claim.Origin(), Confirmed: 1, Tag: batch.NewTag(batch.Seed(c.Auditors[voter], c.Genesis.ID(), 1, 1), claim.ID())}
			if voter <= silent {
				v.Silent = 1
			}
			c.hear(a, c.sign(voter, 1, batch.Body{Evidence: batch.Evidence{Votes: batch.NewVoteList([]batch.Votes{v})}}))
		}
		if due := c.due(a); len(due) != want {
			t.Errorf("with %d silent, %d rechecks are due", silent, len(due))
		}
	}
}
