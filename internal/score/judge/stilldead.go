package judge

import (
	"math/bits"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// confirmStillDead may end the dispute about a provider that the last verdict failed beyond dispute, and that has not been reached since.
//
// Auditors that come back from a split before most providers do count as cut off for the whole epoch. For such a provider
// they still count as accusers, unless a late return would explain what they met.
func (c *reach) confirmStillDead() {
	var providers, places []int
	for k, p := range c.failedIDs {
		if c.failed[k].Disputed && !c.expected.has[p] && !c.reached.has[p] {
			providers, places = append(providers, p), append(places, k)
		}
	}
	words, late := len(c.returned), c.hearing.ReturnedLate(providers, c.returned, true)
	for i, k := range places {
		accusers := 0
		for word := range words {
			accusers += bits.OnesCount64(c.accusers[k*words+word] & c.returned[word] &^ late[i*words+word])
		}
		c.failed[k].Disputed = accusers <= mesh.Faulty(len(c.accused))
	}
}
