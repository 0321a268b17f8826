package batch

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// TurnsPerEpoch is how many turns a run has. It takes one in each slot.
const TurnsPerEpoch = 10

// Turns says which turn each run took in a slot: run r took Turns[r % len(Turns)].
// What a turn asks for is public. The author keeps the order of a run's turns secret,
// so a provider cannot tell in which slot a copy will be read.
type Turns [32]uint8

// Of returns the turn of a run.
func (t *Turns) Of(run int) int { return int(t[run%len(t)]) }

func readTurns(r *wire.Reader) (t Turns) {
	if r.Fixed(t[:]); slices.Max(t[:]) >= TurnsPerEpoch {
		r.Failf("a turn is over %d", TurnsPerEpoch-1)
	}
	return t
}
