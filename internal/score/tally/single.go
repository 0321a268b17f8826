package tally

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Nine providers in ten have one run, and a run has a few dozen possible marks. Counting the seats
// with each mark sorts them, which is several times as fast as selecting among them.

func (c *Scanner) rankCells() {
	c.ranked = slices.Compact(slices.Sorted(slices.Values(c.cellMarks[:])))
	for cell, mark := range c.cellMarks {
		c.ranks[cell] = uint8(slices.Index(c.ranked, mark))
	}
}

// countMarks adds to seats, by rank, how many have each mark for a run. It sets the accusers.
func (c *Scanner) countMarks(run int, seats *[256]uint16) {
	tiles, place := c.tilesOf(run), placeOf(run)
	for i := range c.accusers {
		var accusers uint64
		group := tiles[64*i : min(64*i+64, len(tiles))]
		for k := len(group) - 1; k >= 0; k-- {
			cell := group[k][place]
			seats[c.ranks[cell]]++
			accusers = accusers<<1 | uint64(cell>>failedBit)
		}
		c.accusers[i] = accusers
	}
}

// summarizeRun is summarize for a provider whose only run is the given one.
func (c *Scanner) summarizeRun(run int) (s summary) {
	var seats [256]uint16
	c.countMarks(run, &seats)
	toDisbelieve := int64(mesh.Faulty(c.Seats))
	for rank, mark := range c.ranked {
		n := int64(seats[rank])
		if n == 0 || mark == 0 {
			continue
		}
		failures, passes := mark.Failures(), mark.Passes()
		s.reporters, s.accusers = s.reporters+int(n), s.accusers+int(n*failures)
		s.all = Tally{s.all.Challenges + n*(passes+failures), s.all.Failures + n*failures}
		if over := passes - int64(c.Slots); over > 0 {
			s.surplus = Surplus{s.surplus.Passes + n*over, s.surplus.Auditors + int(n)}
		}
		if mark < 0 {
			disbelieved := min(n, toDisbelieve)
			n, toDisbelieve = n-disbelieved, toDisbelieve-disbelieved
		}
		s.harsh = Tally{s.harsh.Challenges + n*(passes+failures), s.harsh.Failures + n*failures}
	}
	return s
}
