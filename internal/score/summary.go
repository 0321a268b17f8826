package score

import (
	"math/bits"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A mark is a Tally in one word. Marks add as tallies do, and sort by excess
// and then by failures.
type mark int64

func (t Tally) mark() mark { return mark(t.Excess()<<32 | t.Failures) }

func (m mark) failures() int64 { return int64(uint32(m)) }

func (m mark) passes() int64 { return (mesh.FailLine-1)*m.failures() - int64(m>>32) }

// summary is all the auditors' marks for one provider, taken together.
type summary struct {
	reporters, accusers int
	all, harsh          Tally
	surplus
}

// surplus is the passes that auditors report beyond the planned number.
type surplus struct {
	extra      int64
	contesters int
}

// A summarizer keeps its memory from one provider to the next.
type summarizer struct {
	accusers []uint64 // of the last provider, a bit for each mark
	scratch  []mark
}

func newSummarizer(marks int) summarizer {
	return summarizer{make([]uint64, (marks+63)/64), make([]mark, marks)}
}

// summarize takes the number of challenges planned for each auditor.
func (z summarizer) summarize(marks []mark, f int, planned int64) (s summary) {
	var excess, failures int64 // Over all auditors they need more than half a word each.
	// Most auditors saw a provider pass every challenge, which one comparison settles.
	clean, cleans := Tally{Challenges: planned}.mark(), int64(0)
	better, worse := 0, len(marks) // Favourable marks gather at the two ends of scratch.
	scratch := z.scratch[:len(marks)]
	clear(z.accusers)
	for i, m := range marks {
		if m == clean {
			cleans++
			continue
		}
		excess, failures = excess+int64(m>>32), failures+m.failures()
		if m != 0 {
			s.reporters++
		}
		z.accusers[uint(i)/64] |= uint64(min(m.failures(), 1)) << (uint(i) % 64)
		if over := m.passes() - planned; over > 0 {
			s.extra, s.contesters = s.extra+over, s.contesters+1
		}
		if m < clean {
			scratch[better], better = m, better+1
		} else if m < 0 {
			scratch[worse-1], worse = m, worse-1
		}
	}
	for _, word := range z.accusers {
		s.accusers += bits.OnesCount64(word)
	}
	if planned == 0 { // Then a clean mark is no report at all.
		cleans = 0
	}
	excess, s.reporters = excess-cleans*planned, s.reporters+int(cleans)
	s.all = Tally{mesh.FailLine*failures - excess, failures}

	disbelieve := func(marks []mark) {
		if len(marks) > f && f > 0 {
			gatherLeast(marks, f)
		}
		for _, m := range marks[:min(len(marks), f)] {
			excess, failures, f = excess-int64(m>>32), failures-m.failures(), f-1
		}
	}
	disbelieve(scratch[:better])
	cleans = min(cleans, int64(f))
	excess, f = excess+cleans*planned, f-int(cleans)
	disbelieve(scratch[worse:])
	s.harsh = Tally{mesh.FailLine*failures - excess, failures}
	return s
}
