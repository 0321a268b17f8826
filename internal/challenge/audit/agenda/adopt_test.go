package agenda

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
)

func TestAnAuditorClaimsOnceALossThatItConfirmedForAnAccuserThatGoesLast(t *testing.T) {
	c := newCourt(t)
	a, lost := c.agenda(), c.claim(batch.Lost, 0)
	c.hear(a, c.accuse(1, 0, lost))
	a.Conclude(c.due(a)[0], Confirm)
	for slot, want := range []int{0, 1, 0} {
		if slot == 1 {
			a.noteFalseClaim(lost.Provider, 1, c.epoch)
		}
		a.BeginSlot(c.epoch)
		if claims := c.raise(a); len(claims) != want || want > 0 && claims[0] != lost {
			t.Errorf("slot %d claims %v", slot, claims)
		}
	}
}
