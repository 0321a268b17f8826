package tally

import (
	"math/bits"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// plannedFailures has, for each of an auditor's runs, its first failure of a planned
// challenge, which is the first challenge of a slot.
type plannedFailures struct {
	failed plane

	// The slots of those failures, but for slot 0, are in lists while they are few. After that all are in the counter.
	lists  [][]lateFailure // by block
	listed int             // with those that have moved
	slot   counter
}

// A lateFailure is a slot times blockRuns, plus a run's place in its block.
type lateFailure uint16

const (
	blockRuns = blockTiles * tileRuns
	// listedPerTile is how many failures the lists may have on average, before a counter could be as small.
	listedPerTile = 8

	_ = lateFailure(mesh.MaxSlots*blockRuns - 1) // does not compile if the type is too narrow
)

// add takes the runs that failed a slot's planned challenge. Scratch has room for a word of each tile.
func (f *plannedFailures) add(from *stock, runs []batch.Word, slot mesh.Slot, scratch []batch.Word) {
	first, count := scratch[:0], 0
	for _, w := range runs {
		w.Bits &^= f.failed.at(w.Index)
		first, count = append(first, w), count+bits.OnesCount64(w.Bits)
	}
	f.failed.setAll(from, first)
	if slot == 0 || count == 0 {
		return
	}
	if f.listed += count; f.listed <= listedPerTile*from.tiles {
		f.list(from, first, slot)
		return
	}
	f.moveToCounter(from)
	f.slot.add(from, first, int(slot))
}

func (f *plannedFailures) list(from *stock, runs []batch.Word, slot mesh.Slot) {
	if f.lists == nil {
		f.lists = make([][]lateFailure, (from.tiles+blockTiles-1)/blockTiles)
	}
	for _, w := range runs {
		list := &f.lists[w.Index/blockTiles]
		for run := range w.All() {
			*list = append(*list, lateFailure(int(slot)*blockRuns+run%blockRuns))
		}
	}
}

func (f *plannedFailures) moveToCounter(from *stock) {
	for block, list := range f.lists {
		for _, late := range list {
			w := batch.Word{Index: block*blockTiles + int(late%blockRuns/tileRuns), Bits: 1 << (late % tileRuns)}
			f.slot.add(from, []batch.Word{w}, int(late/blockRuns))
		}
	}
	f.lists = nil
}

// listOf returns the failures of a block whose slots the counter lacks.
func (f *plannedFailures) listOf(block int) []lateFailure {
	if f.lists == nil {
		return nil
	}
	return f.lists[block]
}

// ScanPlanned returns a scanner of all seats that sees the epoch as it was planned. It
// leaves out the extra challenges of contests, and takes every planned challenge that
// was not reported for a pass. Use it with Harshest.
func (s *Hearing) ScanPlanned() *Scanner { return s.ScanPlannedOf(nil) }

// ScanPlannedOf is ScanPlanned for the seats that keep accepts.
func (s *Hearing) ScanPlannedOf(keep func(seat int) bool) *Scanner {
	c := s.Scan(keep)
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
