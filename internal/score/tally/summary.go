package tally

import (
	"math/bits"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/arith"
)

// A Mark is a Tally in one word. Marks add as tallies do, and sort by excess
// and then by failures.
type Mark int64

// Mark returns t in one word.
func (t Tally) Mark() Mark { return Mark(t.Excess()<<32 | t.Failures) }

// Failures returns the failed challenges.
func (m Mark) Failures() int64 { return int64(uint32(m)) }

// Passes returns the other challenges.
func (m Mark) Passes() int64 { return (mesh.FailLine-1)*m.Failures() - int64(m>>32) }

// summary is all the auditors' marks for one provider, taken together.
type summary struct {
	reporters, accusers int
	all, harsh          Tally
	surplus             Surplus
}

// Surplus is the passes that auditors report beyond the planned number.
type Surplus struct {
	Passes   int64
	Auditors int // that report any
}

// A summarizer keeps its memory from one provider to the next.
type summarizer struct {
	accusers []uint64 // of the last provider, a bit for each mark
	scratch  []Mark
}

func newSummarizer(marks int) summarizer {
	return summarizer{make([]uint64, (marks+63)/64), make([]Mark, marks)}
}

// summarize takes the number of challenges planned for each auditor.
func (z summarizer) summarize(marks []Mark, f int, planned int64) (s summary) {
	var excess, failures int64 // Over all auditors they need more than half a word each.
	// Most auditors saw a provider pass every challenge, which one comparison settles.
	clean, cleans := Tally{Challenges: planned}.Mark(), int64(0)
	better, worse := 0, len(marks) // Favourable marks gather at the two ends of scratch.
	scratch := z.scratch[:len(marks)]
	clear(z.accusers)
	for i, m := range marks {
		if m == clean {
			cleans++
			continue
		}
		excess, failures = excess+int64(m>>32), failures+m.Failures()
		if m != 0 {
			s.reporters++
		}
		z.accusers[uint(i)/64] |= uint64(min(m.Failures(), 1)) << (uint(i) % 64)
		if over := m.Passes() - planned; over > 0 {
			s.surplus = Surplus{s.surplus.Passes + over, s.surplus.Auditors + 1}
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

	disbelieve := func(marks []Mark) {
		if len(marks) > f && f > 0 {
			arith.GatherLeast(marks, f)
		}
		for _, m := range marks[:min(len(marks), f)] {
			excess, failures, f = excess-int64(m>>32), failures-m.Failures(), f-1
		}
	}
	disbelieve(scratch[:better])
	cleans = min(cleans, int64(f))
	excess, f = excess+cleans*planned, f-int(cleans)
	disbelieve(scratch[worse:])
	s.harsh = Tally{mesh.FailLine*failures - excess, failures}
	return s
}
