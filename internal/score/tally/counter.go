package tally

import (
	"math/bits"

	"github.com/auditmesh/auditmesh/internal/format/batch"
)

// tileRuns is how many runs one word of a plane, or one batch.Word, stands for.
const tileRuns = 64

// runsBelow returns those of a tile's runs that come before end.
func runsBelow(tile, end int) uint64 { return ^uint64(0) >> max(0, (tile+1)*tileRuns-end) }

// A plane has a bit for each run, tile by tile. The nil plane is all zeros.
type plane []uint64

func (p plane) at(tile int) uint64 {
	if p == nil {
		return 0
	}
	return p[tile]
}

func (p plane) count() (runs int) {
	for _, word := range p {
		runs += bits.OnesCount64(word)
	}
	return runs
}

// set turns on the bits of w, in a plane of so many tiles.
func (p *plane) set(tiles int, w batch.Word) {
	if w.Bits == 0 {
		return
	}
	if *p == nil {
		*p = make(plane, tiles)
	}
	(*p)[w.Index] |= w.Bits
}

// setAll is set for several words.
func (p *plane) setAll(tiles int, words []batch.Word) {
	for _, w := range words {
		p.set(tiles, w)
	}
}

// put turns the bits of w on or off, in a plane that is not nil.
func (p plane) put(w batch.Word, on bool) {
	if on {
		p[w.Index] |= w.Bits
	} else {
		p[w.Index] &^= w.Bits
	}
}

// A counter has a number for each run: plane k holds bit k of them all. One
// addition serves 64 runs, and there are only as many planes as the largest needs.
type counter []plane

// add adds n to the numbers of the runs in words, in a counter of so many tiles.
func (c *counter) add(tiles int, words []batch.Word, n int) {
	for bit := 0; n>>bit != 0; bit++ {
		if n>>bit&1 == 0 {
			continue
		}
		planes := *c
		for _, w := range words {
			for k, carry := bit, w.Bits; carry != 0; k++ {
				for k >= len(planes) {
					planes = append(planes, make(plane, tiles))
				}
				old := planes[k][w.Index]
				planes[k][w.Index], carry = old^carry, old&carry
			}
		}
		*c = planes
	}
}

// compare returns the runs of a tile whose number is n, and those whose number is larger.
func (c counter) compare(tile, n int) (equal, above uint64) {
	if n>>len(c) != 0 {
		return 0, 0
	}
	equal = ^uint64(0)
	for k := len(c) - 1; k >= 0; k-- {
		wanted := -uint64(n >> k & 1)
		above |= equal & c[k][tile] &^ wanted
		equal &^= c[k][tile] ^ wanted
	}
	return equal, above
}

// nonzero returns the runs of a tile whose number is not 0.
func (c counter) nonzero(tile int) (runs uint64) {
	for _, p := range c {
		runs |= p[tile]
	}
	return runs
}

// sum adds up the numbers of some of a tile's runs.
func (c counter) sum(tile int, runs uint64) (total int) {
	for k, p := range c {
		total += bits.OnesCount64(p[tile]&runs) << k
	}
	return total
}
