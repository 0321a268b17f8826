package batch

import (
	"sync"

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

func (s Stretches) write(w *wire.Writer) {
	s.skips.Write(w)
	s.lengths.Write(w)
}

// unpackers spares readStretches about 100 kB of garbage for each long batch.
var unpackers = sync.Pool{New: func() any { return new(unpacker) }}

// readStretches refuses runs from limit on, and those in taken, to which it adds its own.
func readStretches(r *wire.Reader, limit int, taken bitmap) Stretches {
	s := Stretches{skips: takeSet(r, limit), lengths: takeSet(r, limit)}
	u := unpackers.Get().(*unpacker)
	defer unpackers.Put(u)
	if r.Err() != nil || s.skips.count != s.lengths.count || !u.load(s, limit) {
		r.Failf("the codes of %d stretches and %d lengths do not match, are out of range, or do not fill their bytes", s.skips.count, s.lengths.count)
		return Stretches{}
	}
	u.words = u.words[:0]
	if n := s.skips.count; n > 0 {
		if s.runs = int(u.lengths[n-1]) + 1; int(u.skips[n-1])+s.runs > limit || taken.add(u.spell()) != s.runs {
			r.Failf("a run is out of range or listed twice")
			return Stretches{}
		}
	}
	return s
}
