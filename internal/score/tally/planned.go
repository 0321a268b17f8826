package tally

import (
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// plannedFailures has, for each of an auditor's runs, its first failure of a planned
// challenge, which is the first challenge of a slot.
type plannedFailures struct {
	failed plane
	slot   counter // of that failure
}

// add takes the runs that failed a slot's planned challenge.
func (f *plannedFailures) add(tiles int, runs []batch.Word, slot mesh.Slot) {
	for _, w := range runs {
		if w.Bits &^= f.failed.at(w.Index); w.Bits != 0 {
			f.failed.set(tiles, w)
			f.slot.add(tiles, []batch.Word{w}, int(slot))
		}
	}
}

// ScanPlanned returns a scanner of all seats that sees the epoch as it was planned. It
// leaves out the extra challenges of contests, and takes every planned challenge that
// was not reported for a pass. Use it with Harshest.
func (s *Hearing) ScanPlanned() *Scanner {
	c := s.Scan(nil)
	c.planned = true
	for cell := range c.cellMarks {
		c.cellMarks[cell] = Tally{Challenges: int64(s.Slots)}.Mark()
		if slot := cell & batch.MaxPasses; cell>>failedBit != 0 {
			c.cellMarks[cell] = Tally{int64(slot + 1), 1}.Mark()
		}
	}
	return c
}

// Harshest is the function of that name for what the seats saw of a provider. It sets Accusers too.
func (c *Scanner) Harshest(p mesh.ProviderID) Tally {
	first, runs := c.Layout.Span(p)
	return c.summarize(c.Read(first, runs), mesh.Faulty(c.Seats), int64(c.Slots*runs)).harsh
}
