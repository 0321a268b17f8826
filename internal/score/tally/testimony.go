package tally

import (
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A testimony is one auditor's reports so far, added up run by run. It depends on
// no other auditor's, and takes from 5 to 32 bits a run whatever they say.
type testimony struct {
	stock *stock

	reports int
	next    int // the slot after the last report's
	usual   int // the passes of a run that has always had the usual result

	// Nothing is added to these counters after a run's first failure.
	passes counter
	missed counter // slots before next in which it was not asked

	closed    plane // by a failure
	excused   plane // of those, by one that is not held against the provider
	badData   plane // of the others, by bad data
	inContest plane // and by a failure that rule 2 does not count

	planned  plannedFailures
	answered answered
	absence
}

// A recorder adds reports to testimonies, and keeps its memory from one to the next.
type recorder struct {
	Setup
	*slab
	excusable plane

	series       batch.Series            // of the seat in hand
	translations map[uint64]*translation // by catalog version
	unlisted     []batch.Word
	scratch      []batch.Word // has room for a word of each tile
	slot         slotSum      // of the report in hand
	silent       []batch.Word // its runs that ended in silence
	answers      answerReader
}

// blank returns a seat's testimony before its first report.
func (c *recorder) blank(seat int, from *stock) testimony {
	away := c.Away != nil && c.Away[seat]
	return testimony{stock: from, absence: absence{away: away, beganAway: away}}
}

func (c *recorder) newStock() *stock { return &stock{slab: c.slab} }

func newRecorder(setup Setup) recorder {
	tiles := (setup.Layout.Total() + tileRuns - 1) / tileRuns
	return recorder{
		Setup: setup, slab: &slab{tiles: tiles},
		translations: map[uint64]*translation{}, unlisted: make([]batch.Word, tiles), scratch: make([]batch.Word, tiles),
	}
}

// runsIn returns the runs that a tile has, which is fewer than 64 only in the last.
func (l Layout) runsIn(tile int) uint64 { return runsBelow(tile, l.Total()) }

// add takes a report for a later slot than t has had. It costs a step for every 64
// runs, beside unpacking the report. The recorder's series must be that of t's reports.
func (c *recorder) add(t *testimony, r *Report) {
	for i := range c.unlisted {
		c.unlisted[i] = batch.Word{Index: i, Bits: c.Layout.runsIn(i) &^ t.closed.at(i)}
	}
	t.missed.add(t.stock, c.unlisted, int(r.Slot)-t.next)

	c.slot, c.silent = slotSum{number: int(r.Slot)}, c.silent[:0]
	if !c.UndrawnAreBreaks {
		c.slot.undrawn = r.Undrawn
	}
	usual, groups := c.series.Next(r.Catalog, r.Results)
	c.countAnswers(&t.answered, t.stock, t.closed, r, usual, groups)
	plan := c.translation(r)
	for _, g := range groups {
		runs := plan.onHearing(g.Runs)
		if g.Result.End.Failed() && g.Result.Passes == 0 {
			t.planned.add(t.stock, runs, r.Slot, c.scratch)
			t.failAgain(runs, t.stock)
			// A run that failed an extra challenge goes on with the planned ones, for rule 2.
			for i := 0; i < len(runs) && t.inContest != nil; i++ {
				t.inContest[runs[i].Index] &^= runs[i].Bits
			}
		}
		if c.count(t, c.take(runs), g.Result); g.Result.End.Failed() {
			c.end(t, r, runs, g.Result)
		}
	}
	c.count(t, c.take(plan.from(r.Results.Runs)), batch.Result{})
	c.count(t, c.take(plan.lacked()), batch.Result{})
	c.count(t, c.unlisted, usual)
	t.follow(c.slot, c.silent, int(r.Slot) > t.next, c.Layout.Total(), t.stock)
	t.reports, t.next, t.usual = t.reports+1, int(r.Slot)+1, t.usual+int(usual.Passes)
}

func (c *recorder) translation(r *Report) *translation {
	if c.translations[r.Catalog] == nil {
		c.translations[r.Catalog] = newTranslation(r, c.Layout)
	}
	return c.translations[r.Catalog]
}

// take removes runs from the unlisted ones, and cuts them down to those that are open.
func (c *recorder) take(runs []batch.Word) []batch.Word {
	for i, w := range runs {
		runs[i].Bits &= c.unlisted[w.Index].Bits
		c.unlisted[w.Index].Bits &^= w.Bits
	}
	return runs
}

func (c *recorder) count(t *testimony, runs []batch.Word, res batch.Result) {
	c.slot.add(runs, res)
	if t.passes.add(t.stock, runs, int(res.Passes)); res.Challenges() == 0 {
		t.missed.add(t.stock, runs, 1)
	}
}

// end closes open runs at a failure. One that follows a pass in its slot was met by
// an extra challenge, and the test for outages does not count it.
func (c *recorder) end(t *testimony, r *Report, runs []batch.Word, res batch.Result) {
	inContest := res.Passes > 0 && (!c.ContestsInLastSlot || int(r.Slot) == c.Slots-1)
	if res == (batch.Result{End: mesh.NoAnswer}) {
		c.silent = append(c.silent, runs...)
	}
	for _, w := range runs {
		t.closed.set(t.stock, w)
		if r.Excused != nil {
			for run := range (batch.Word{Index: w.Index, Bits: w.Bits & c.excusable.at(w.Index)}).All() {
				if r.Excused(c.translation(r).inReport(run), int(res.Passes)) {
					t.excused.set(t.stock, batch.Word{Index: w.Index, Bits: 1 << (run % tileRuns)})
				}
			}
			w.Bits &^= t.excused.at(w.Index)
		}
		if res.End == mesh.BadData {
			t.badData.set(t.stock, w)
		}
		if inContest {
			t.inContest.set(t.stock, w)
		}
	}
}

// failed returns the runs of a tile that ended in a failure that counts.
func (t *testimony) failed(tile int) uint64 { return t.closed.at(tile) &^ t.excused.at(tile) }
