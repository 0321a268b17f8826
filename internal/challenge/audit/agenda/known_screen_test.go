package agenda

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// The provider has room for one recheck a slot. This shows the order of the rechecks, and the three epochs are
// calculated from it. See journal/bug-liars-fill-one-providers-rechecks.md.
//
// Known issue (harm): Liars can fill one provider's rechecks with false claims, and do so again every 24 epochs. Its
// lost copies then pass for about three more epochs.
func TestKnownBugLiarsFillAProvidersRechecksAgainEvery24Epochs(t *testing.T) {
	waitsAfter := func(epochs int) int {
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
		attack()
		for range epochs {
			c.settle()
			a.Learn(c.epoch-1, c.state, allOwed)
		}
		return attack()
	}
	if slots := waitsAfter(screeningEpochs - 1); slots > 0 {
		t.Fatalf("while the liars are screened out, the true claim waits for %d slots", slots)
	}
	slots := waitsAfter(screeningEpochs)
	knownbug.Expect(t, slots > 0, "the true claim waits behind %d of the same liars' claims", slots)
}
