package batch

import (
	"iter"
	"math/bits"
)

// A Word is some of the 64 runs from 64*Index on: bit i is the i-th of them.
type Word struct {
	Index int
	Bits  uint64
}

// All yields the word's runs in rising order.
func (w Word) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := w.Bits; rest != 0 && yield(64*w.Index+bits.TrailingZeros64(rest)); {
			rest &= rest - 1
		}
	}
}

// A bitmap has a bit for each run.
type bitmap []uint64

func (b bitmap) has(run int) bool { return b[run/64]>>(run%64)&1 != 0 }

// add sets the words' bits, and returns how many were not set before.
func (b bitmap) add(words []Word) (added int) {
	for _, w := range words {
		added += bits.OnesCount64(w.Bits &^ b[w.Index])
		b[w.Index] |= w.Bits
	}
	return added
}

// count returns how many of the words' bits are set.
func (b bitmap) count(words []Word) (n int) {
	for _, w := range words {
		n += bits.OnesCount64(w.Bits & b[w.Index])
	}
	return n
}
