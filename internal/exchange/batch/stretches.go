package batch

import (
	"iter"
	"math/bits"
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Stretch is the runs from First up to, but not including, End.
type Stretch struct{ First, End int32 }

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
		for _, stretch := range new(unpacker).unpack(s) {
			for run := stretch.First; run < stretch.End; run++ {
				if !yield(int(run)) {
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
	stretches := new(unpacker).unpack(s)
	for _, stretch := range stretches {
		s.runs += int(stretch.End - stretch.First)
	}
	if len(stretches) > 0 && int(stretches[len(stretches)-1].End) > limit || taken.add(stretches) != s.runs {
		r.Failf("a run is out of range or listed twice")
		return Stretches{}
	}
	return s
}

// An unpacker reuses its memory from one set of stretches to the next.
type unpacker struct {
	skips, lengths []int32
	stretches      []Stretch
}

// unpack appends to u.stretches, and returns what it appended.
func (u *unpacker) unpack(s Stretches) []Stretch {
	u.skips, u.lengths = s.skips.appendTo(u.skips[:0]), s.lengths.appendTo(u.lengths[:0])
	from := len(u.stretches)
	u.stretches = slices.Grow(u.stretches, len(u.skips))[:from+len(u.skips)]
	out, listed := u.stretches[from:], int32(0)
	for i := range out {
		out[i] = Stretch{u.skips[i] + listed, u.skips[i] + u.lengths[i] + 1}
		listed = u.lengths[i] + 1
	}
	return out
}

// A bitmap has a bit for each run.
type bitmap []uint64

func (b bitmap) has(run int) bool { return b[run/64]>>(run%64)&1 != 0 }

// words calls visit with each word that a stretch touches, and its bits there.
func (b bitmap) words(s Stretch, visit func(word *uint64, mask uint64)) {
	last, mask := (s.End-1)>>6, ^uint64(0)<<(s.First&63)
	for i := s.First >> 6; i <= last; i, mask = i+1, ^uint64(0) {
		if i == last {
			mask &= ^uint64(0) >> (-s.End & 63)
		}
		visit(&b[i], mask)
	}
}

// add sets the stretches' bits, and returns how many were not set before.
func (b bitmap) add(stretches []Stretch) (added int) {
	for _, s := range stretches {
		b.words(s, func(word *uint64, mask uint64) {
			added += bits.OnesCount64(mask &^ *word)
			*word |= mask
		})
	}
	return added
}

// count returns how many of the stretches' bits are set.
func (b bitmap) count(stretches []Stretch) (n int) {
	for _, s := range stretches {
		b.words(s, func(word *uint64, mask uint64) { n += bits.OnesCount64(mask & *word) })
	}
	return n
}
