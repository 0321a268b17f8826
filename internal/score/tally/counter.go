package tally

import (
	"math/bits"
	"slices"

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

// set turns on the bits of w.
func (p *plane) set(from *stock, w batch.Word) {
	if w.Bits == 0 {
		return
	}
	if *p == nil {
		*p = from.take()
	}
	(*p)[w.Index] |= w.Bits
}

// setAll is set for several words.
func (p *plane) setAll(from *stock, words []batch.Word) {
	for _, w := range words {
		p.set(from, w)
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

// add adds n to the numbers of the runs in words.
func (c *counter) add(from *stock, words []batch.Word, n int) {
	if n == 0 || len(words) == 0 {
		return
	}
	var carries carryList
	for ; n != 0; n &= n - 1 {
		for some := range slices.Chunk(words, len(carries)) {
			for k := bits.TrailingZeros(uint(n)); len(some) > 0; k++ {
				if k >= len(*c) && !slices.ContainsFunc(some, func(w batch.Word) bool { return w.Bits != 0 }) {
					break
				}
				for k >= len(*c) {
					*c = append(*c, from.take())
				}
				some = carries[:(*c)[k].flip(some, &carries)]
			}
		}
	}
}

// carryList has room for the words that an addition takes through the planes together.
type carryList [32]batch.Word

// flip adds words to a plane, and counts those with a carry, which it lists. The words may be that list.
// Whether there is one is a coin toss, so no branch asks.
func (p plane) flip(words []batch.Word, carries *carryList) (n uint) {
	for _, w := range words {
		old := p[w.Index]
		carry := old & w.Bits
		p[w.Index], carries[n%uint(len(carries))] = old^w.Bits, batch.Word{Index: w.Index, Bits: carry}
		n += uint((carry | -carry) >> 63)
	}
	return n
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
		total += bits.OnesCount64(p[tile]&runs) << (uint(k) % 64)
	}
	return total
}
