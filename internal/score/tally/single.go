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

// rankCounts has the seats with each rank of mark, as the sum of four counts. Most seats
// have the same mark, and each addition to a single count would wait for the one before.
type rankCounts [256][4]uint16

// countMarks fills in c.seats for a run. It sets the accusers.
func (c *Scanner) countMarks(run int) {
	tiles, place, seats, ranks := c.tilesOf(run), placeOf(run), &c.seats, &c.ranks
	clear(seats[:len(c.ranked)])
	for i := range c.accusers {
		var accusers uint64
		group, at := tiles[64*i:min(64*i+64, len(tiles))], uint(0)
		for ; len(group) >= 4; group, at = group[4:], at+4 {
			w, x, y, z := group[0][place], group[1][place], group[2][place], group[3][place]
			seats[ranks[w]][0]++
			seats[ranks[x]][1]++
			seats[ranks[y]][2]++
			seats[ranks[z]][3]++
			accusers |= uint64(w>>failedBit|x>>failedBit<<1|y>>failedBit<<2|z>>failedBit<<3) << (at % 64)
		}
		for k := range group {
			cell := group[k][place]
			seats[ranks[cell]][0]++
			accusers |= uint64(cell>>failedBit) << (at + uint(k))
		}
		c.accusers[i] = accusers
	}
}

// summarizeRun is summarize for a provider whose only run is the given one.
func (c *Scanner) summarizeRun(run int) (s summary) {
	c.countMarks(run)
	toDisbelieve := int64(mesh.Faulty(c.Seats))
	for rank, mark := range c.ranked {
		counts := &c.seats[rank]
		if *counts == [4]uint16{} || mark == 0 {
			continue
		}
		n := int64(counts[0] + counts[1] + counts[2] + counts[3])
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
