package tally

import (
	"math/bits"

	"github.com/auditmesh/auditmesh/internal/format/batch"
)

// answered counts one auditor's planned challenges, run by run. Unlike the rest of a testimony, it goes on
// after a run's first failure. It counts what went wrong, so that it takes no memory while nothing has.
type answered struct {
	leftOut uint64 // a bit for each slot that is not to be counted

	slots          int // that are counted
	unasked, wrong counter
	// These have a bit for each slot in which most planned challenges did so.
	mostPassed, mostFailed uint64
}

// answerReader is the memory that countAnswers keeps from one report to the next.
type answerReader struct {
	first, later   outcomes
	laterSeries    batch.Series
	unasked, wrong []batch.Word
}

// countAnswers takes an auditor's next report, whose results have been unpacked. It leaves their runs as they are.
// Ended has the runs that failed any challenge in earlier reports, planned or not.
func (c *recorder) countAnswers(a *answered, from *stock, ended plane, r *Report, usual batch.Result, groups []batch.Listed) {
	first, later := &c.answers.first, &c.answers.later
	first.read(c, r, r.Results.Runs, usual, groups)
	c.readLater(r)

	unasked, wrong, made, passed := c.answers.unasked[:0], c.answers.wrong[:0], 0, 0
	for tile := range c.tiles {
		// The results say nothing of a run that has ended, and have the last word on any other.
		open := first.asked[tile] &^ ended.at(tile)
		asked, right := open|later.asked[tile], open&first.right[tile]|later.right[tile]&^open
		made, passed = made+bits.OnesCount64(asked), passed+bits.OnesCount64(right)
		if runs := c.Layout.runsIn(tile) &^ asked; runs != 0 {
			unasked = append(unasked, batch.Word{Index: tile, Bits: runs})
		}
		if runs := asked &^ right; runs != 0 {
			wrong = append(wrong, batch.Word{Index: tile, Bits: runs})
		}
	}
	c.answers.unasked, c.answers.wrong = unasked, wrong

	if 2*passed > made {
		a.mostPassed |= 1 << r.Slot
	} else if 2*passed < made {
		a.mostFailed |= 1 << r.Slot
	}
	if a.leftOut>>r.Slot&1 == 0 {
		a.slots++
		a.unasked.add(from, unasked, 1)
		a.wrong.add(from, wrong, 1)
	}
}

// readLater reads a report's later results, which rely on no other report.
func (c *recorder) readLater(r *Report) {
	results, present := batch.Results{}, false
	if r.Later != nil {
		results, present = r.Later()
	}
	if !present {
		c.answers.later.reset(c.tiles)
		return
	}
	c.answers.laterSeries.Reset()
	usual, groups := c.answers.laterSeries.Next(r.Catalog, &results)
	c.answers.later.read(c, r, results.Runs, usual, groups)
}

// outcomes is what one report says of its slot's planned challenges, by the hearing's runs.
type outcomes struct{ asked, right plane }

// read takes results for so many of the report's runs.
func (o *outcomes) read(c *recorder, r *Report, runs int, usual batch.Result, groups []batch.Listed) {
	o.reset(c.tiles)
	for tile := 0; tile < c.tiles && usual.Passes > 0; tile++ {
		o.asked[tile], o.right[tile] = c.Layout.runsIn(tile), c.Layout.runsIn(tile)
	}
	plan := c.translation(r)
	for _, g := range groups {
		o.set(plan.onHearing(g.Runs), g.Result)
	}
	o.set(plan.from(runs), batch.Result{})
	o.set(plan.lacked(), batch.Result{})
}

func (o *outcomes) reset(tiles int) {
	if o.asked == nil {
		*o = outcomes{make(plane, tiles), make(plane, tiles)}
	}
	clear(o.asked)
	clear(o.right)
}

// set replaces the result of some runs.
func (o *outcomes) set(runs []batch.Word, res batch.Result) {
	for _, w := range runs {
		o.asked.put(w, res.Challenges() > 0)
		o.right.put(w, res.Passes > 0)
	}
}
