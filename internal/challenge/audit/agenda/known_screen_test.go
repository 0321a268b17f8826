package agenda

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// fillRechecks has each liar make a false claim, and then an honest auditor a true one, at a provider with room for one
// recheck a slot. They do it twice, so many epochs apart. It returns for how many slots the true claim waits each time.
func fillRechecks(t *testing.T, epochs int) (first, second int) {
	c := newCourt(t)
	a, copies := c.agenda(), 0
	accuse := func(author int, slot mesh.Slot) {
		copies++
		c.hear(a, c.accuse(author, slot, c.claim(batch.Lost, copies*testProviders)))
	}
	const honest, firstLiar = 1, 7
	attack := func() (slots int) {
		for liar := firstLiar; liar < testAuditors; liar++ {
			accuse(liar, 0)
		}
		accuse(honest, 1)
		for ; ; slots++ {
			due := c.due(a)
			if len(due) != 1 {
				t.Fatalf("due are %+v", due)
			} else if due[0].Accuser == honest {
				a.Conclude(due[0], Confirm)
				return slots
			}
			a.Conclude(due[0], Refute)
		}
	}
	first = attack()
	for range epochs {
		c.settle()
		a.Learn(c.epoch-1, c.state, allOwed)
	}
	return first, attack()
}

func TestLiarsCannotFillAProvidersRechecksTwice(t *testing.T) {
	for _, epochs := range []int{screeningEpochs - 1, screeningEpochs, 10 * screeningEpochs} {
		if _, slots := fillRechecks(t, epochs); slots > 0 {
			t.Errorf("after %d epochs, the true claim waits behind %d of the same liars' claims", epochs, slots)
		}
	}
}

// This shows the order of the rechecks, and the three epochs are calculated from it. See journal/limits/first-false-claims.md.
//
// Limit (delay): Liars can fill one provider's rechecks with false claims, until each has been found wrong there. Its
// lost copies then pass for about three more epochs. They can do it again only with the provider's help, or after auditors restart.
func TestLimitLiarsCanFillAProvidersRechecksOnce(t *testing.T) {
	slots, _ := fillRechecks(t, 1)
	knownbug.Expect(t, slots > 0, "the true claim waits behind %d false ones", slots)
}
