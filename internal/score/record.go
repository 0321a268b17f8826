package score

import (
	"math/bits"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A recorder folds one seat's reports into its cells. It visits only runs with
// an unusual result: the usual one is a single addition for all the others.
type recorder struct {
	*Sheet
	bulk   int // passes of a run that has always had the usual result
	done   int // the work in the cells that are final
	next   int // the slot after the last report's
	missed int // slots in which a run that has always had the usual result was not asked
	tiles  []tileState

	series       batch.Series
	translations map[uint64]*translation // by catalog version
}

// tileState is 64 runs, with a bit for each in its masks.
type tileState struct {
	closed, adjusted uint64
	offset           [tileRuns]int16 // while open, its passes less bulk; zero unless adjusted
	final            tile            // once closed
	inContest        uint64          // closed by a failure that rule 2 does not count
	gapped           uint64
	gap              [tileRuns]int8 // slots missed: while open, less the recorder's; zero unless gapped
}

func (c *recorder) add(r *Report) {
	usual, groups := c.series.Next(r.Catalog, r.Results)
	inBulk, plan := int(usual.Passes), c.translation(r)
	usualMiss := missed(usual)
	c.missed, c.next = c.missed+int(r.Slot)-c.next, int(r.Slot)+1
	for _, g := range groups {
		if runs := plan.onSheet(g.Runs); g.Result.End.Failed() {
			c.end(r, plan, runs, g.Result)
		} else {
			c.pass(runs, int(g.Result.Passes)-inBulk)
			c.miss(runs, missed(g.Result)-usualMiss)
		}
	}
	if inBulk > 0 { // Runs that the report lacks have no part in the bulk.
		for _, runs := range [...][]batch.Word{plan.from(r.Results.Runs), plan.lacking} {
			c.pass(runs, -inBulk)
			c.miss(runs, 1)
		}
	}
	c.bulk, c.missed = c.bulk+inBulk, c.missed+usualMiss
}

// missed is 1 if nothing was asked, and otherwise 0.
func missed(r batch.Result) int { return 1 - min(r.Challenges(), 1) }

// miss gives those of runs that are not closed some missed slots beyond c.missed.
func (c *recorder) miss(runs []batch.Word, slots int) {
	if slots == 0 {
		return
	}
	for _, w := range runs {
		t := &c.tiles[w.Index]
		open := w.Bits &^ t.closed
		for t.gapped |= open; open != 0; open &= open - 1 {
			t.gap[lowest(open)] += int8(slots)
		}
	}
}

func (c *recorder) translation(r *Report) *translation {
	if c.translations[r.Catalog] == nil {
		c.translations[r.Catalog] = newTranslation(r, c.layout)
	}
	return c.translations[r.Catalog]
}

// pass gives those of runs that are not closed some passes beyond bulk.
func (c *recorder) pass(runs []batch.Word, passes int) {
	for _, w := range runs {
		t := &c.tiles[w.Index]
		open := w.Bits &^ t.closed
		for t.adjusted |= open; open != 0; open &= open - 1 {
			t.offset[lowest(open)] += int16(passes)
		}
	}
}

// end closes runs at a failure. One that follows a pass in its slot was met by
// an extra challenge, and rule 2 does not count it: under rules 1 and 2 only in
// the last slot, where they held contests. From version 3 on, such a run goes on
// with its planned challenges, and rule 2 counts it if one of those fails.
func (c *recorder) end(r *Report, plan *translation, runs []batch.Word, res batch.Result) {
	var kind column
	if res.End == mesh.BadData {
		kind.badData = 1
	}
	if res.Passes > 0 && (c.waits || int(r.Slot) == c.slots-1) {
		kind.inContest = 1
	}
	c.miss(runs, c.missed)
	for _, w := range runs {
		t := &c.tiles[w.Index]
		if res.Passes == 0 {
			for run := range (batch.Word{Index: w.Index, Bits: w.Bits & t.inContest}).All() {
				c.columns[run].inContest--
			}
			t.inContest &^= w.Bits
		} else if c.waits {
			t.inContest |= w.Bits &^ t.closed
		}
		w.Bits &^= t.closed
		t.closed |= w.Bits
		c.settle(t, w.Bits, int(res.Passes), cellFailed)
		c.done += c.slots * bits.OnesCount64(w.Bits)
		if r.Excused != nil {
			for run := range (batch.Word{Index: w.Index, Bits: w.Bits & c.excusable[w.Index]}).All() {
				if r.Excused(plan.inReport(run), int(res.Passes)) {
					t.final[run%tileRuns] &^= cellFailed
					w.Bits &^= 1 << (run % tileRuns)
					c.done -= max(0, c.slots-int(t.final[run%tileRuns]))
				}
			}
		}
		if kind != (column{}) {
			for run := range w.All() {
				c.columns[run].add(kind)
			}
		}
	}
}

// settle sets the final cells of some of a tile's runs, which have more passes to add.
func (c *recorder) settle(t *tileState, runs uint64, more int, failed cell) {
	passes, most := c.bulk+more, c.maxPasses
	for plain, final := runs&^t.adjusted, cell(min(passes, most))|failed; plain != 0; plain &= plain - 1 {
		t.final[lowest(plain)] = final
	}
	for runs &= t.adjusted; runs != 0; runs &= runs - 1 {
		i := lowest(runs)
		t.final[i] = cell(min(passes+int(t.offset[i]), most)) | failed
	}
}

// flush writes the seat's cells and work, and readies the recorder for the next.
func (c *recorder) flush(seat int) {
	c.attend()
	row, size := &c.rows[seat], 0
	row.usual = cell(min(c.bulk, c.maxPasses))
	for i := range c.tiles {
		unusual := c.tiles[i].closed | c.tiles[i].adjusted
		c.unusual[i] |= unusual
		if row.masks[i] = unusual; bits.OnesCount64(unusual) > tileRuns/2 {
			row.masks[i] = allRuns // A whole tile is quicker to copy than to pick from.
		}
		size += bits.OnesCount64(row.masks[i])
	}
	cells, usualRuns := make([]cell, 0, size), c.layout.Total()
	for i, kept := range row.masks {
		t := &c.tiles[i]
		c.settle(t, kept&^t.closed, 0, 0)
		if kept == allRuns {
			cells, kept = append(cells, t.final[:]...), 0
		}
		for ; kept != 0; kept &= kept - 1 {
			cells = append(cells, t.final[lowest(kept)])
		}
		usualRuns -= bits.OnesCount64(t.closed | t.adjusted)
		if t.adjusted != 0 {
			for open := t.adjusted &^ t.closed; open != 0; open &= open - 1 {
				c.done += min(int(t.final[lowest(open)]), c.slots)
			}
			clear(t.offset[:])
		}
		t.closed, t.adjusted, t.inContest = 0, 0, 0
	}
	row.cells, c.work[seat] = cells, uint64(c.done+usualRuns*min(int(row.usual), c.slots))
	c.bulk, c.done, c.next, c.missed = 0, 0, 0, 0
	c.series.Reset()
}

// lowest returns the first of a tile's runs in a mask that is not empty.
func lowest(mask uint64) int { return bits.TrailingZeros64(mask) & (tileRuns - 1) }
