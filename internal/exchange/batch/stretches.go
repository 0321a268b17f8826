package batch

import (
	"iter"
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Stretches is a compressed set of runs, for which neighbours cost next to
// nothing: a provider's runs are neighbours, and mostly fare alike.
type Stretches struct {
	// For each stretch, skips has how many runs before it are not in the set, and
	// lengths how many up to its end are, less one.
	skips, lengths Set
	runs           int
}

// NewStretches packs runs, which must rise strictly and stay below MaxRuns.
func NewStretches(runs []int) Stretches {
	var skips, lengths []int
	for i, run := range runs {
		if i == 0 || run != runs[i-1]+1 {
			skips, lengths = append(skips, run-i), append(lengths, 0)
		}
		lengths[len(lengths)-1] = i
	}
	return Stretches{NewSet(skips), NewSet(lengths), len(runs)}
}

// Len returns the number of runs.
func (s Stretches) Len() int { return s.runs }

// All yields the runs in rising order.
func (s Stretches) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for _, w := range new(unpacker).unpack(s) {
			for run := range w.All() {
				if !yield(run) {
					return
				}
			}
		}
	}
}

func (s Stretches) write(w *wire.Writer) {
	s.skips.Write(w)
	s.lengths.Write(w)
}

// readStretches refuses runs from limit on, and those in taken, to which it adds its own.
func readStretches(r *wire.Reader, limit int, taken bitmap) Stretches {
	s := Stretches{skips: ReadSet(r, limit), lengths: ReadSet(r, limit)}
	if s.skips.count != s.lengths.count {
		r.Failf("%d stretches have %d lengths", s.skips.count, s.lengths.count)
		return Stretches{}
	}
	var u unpacker
	words := u.unpack(s)
	if n := s.skips.count; n > 0 {
		if s.runs = int(u.lengths[n-1]) + 1; int(u.skips[n-1])+s.runs > limit || taken.add(words) != s.runs {
			r.Failf("a run is out of range or listed twice")
			return Stretches{}
		}
	}
	return s
}

// An unpacker reuses its memory from one set of stretches to the next.
type unpacker struct {
	skips, lengths []int32
	words          []Word
}

// unpack appends the words that have any of s's runs to u.words, and returns them.
func (u *unpacker) unpack(s Stretches) []Word {
	u.skips, u.lengths = s.skips.appendTo(u.skips[:0]), s.lengths.appendTo(u.lengths[:0])
	if len(u.skips) == 0 {
		return nil
	}
	lengths, from := u.lengths[:len(u.skips)], len(u.words)
	listed := int(lengths[len(lengths)-1]) + 1
	most := min(2*len(lengths)+listed/64, (int(u.skips[len(lengths)-1])+listed)/64+1)
	out := slices.Grow(u.words, most)[:from+most]

	// Whether a stretch begins a new word is a coin toss, so no branch asks.
	at, w, before := from-1, Word{Index: -1}, 0
	for i, skipped := range u.skips {
		first, last := int(skipped)+before, int(skipped+lengths[i])
		before = int(lengths[i]) + 1
		fresh := (w.Index - first>>6) >> 63 // all ones if it does
		at, w = at-fresh, Word{first >> 6, w.Bits &^ uint64(fresh)}
		mask := ^uint64(0) << (first & 63)
		for ; w.Index < last>>6; at, w, mask = at+1, (Word{Index: w.Index + 1}), ^uint64(0) {
			out[at] = Word{w.Index, w.Bits | mask}
		}
		w.Bits |= mask & (^uint64(0) >> (^last & 63))
		out[at] = w
	}
	u.words = out[:at+1]
	return u.words[from:]
}
