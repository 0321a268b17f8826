package score

import (
	"github.com/auditmesh/auditmesh/internal/exchange/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A recorder folds one seat's reports into its cells. It visits only runs with
// an unusual result: the usual one is a single addition for all the others.
type recorder struct {
	*Sheet
	bulk    int        // passes of a run that has always had the usual result
	runs    []runState // zero except for those in visited
	visited []int32

	series       batch.Series
	translations map[uint64]*translation // by catalog version
}

type runState struct {
	offset int16 // while open, its passes less bulk
	phase  phase
	final  cell // once closed
}

type phase uint8

const (
	unvisited phase = iota
	open
	closed
)

func (c *recorder) add(r *Report) {
	usual, groups := c.series.Next(r.Catalog, r.Results)
	inBulk, t := int(usual.Passes), c.translation(r)
	for _, g := range groups {
		if runs := t.onSheet(g.Runs); g.Result.End.Failed() {
			c.end(r, t, runs, g.Result)
		} else {
			c.pass(runs, int(g.Result.Passes)-inBulk)
		}
	}
	if inBulk > 0 { // Runs that the report lacks have no part in the bulk.
		c.pass(t.onSheet([]batch.Stretch{{First: int32(r.Results.Runs), End: batch.MaxRuns}}), -inBulk)
		c.pass(t.lacking, -inBulk)
	}
	c.bulk += inBulk
}

func (c *recorder) translation(r *Report) *translation {
	if c.translations[r.Catalog] == nil {
		c.translations[r.Catalog] = newTranslation(r.Layout, c.layout)
	}
	return c.translations[r.Catalog]
}

// pass gives those of runs that are not closed some passes beyond bulk.
func (c *recorder) pass(runs []batch.Stretch, passes int) {
	states := c.runs
	for _, s := range runs {
		for run := s.First; run < s.End; run++ {
			if state := &states[run]; state.phase != closed {
				if state.phase == unvisited {
					state.phase, c.visited = open, append(c.visited, run)
				}
				state.offset += int16(passes)
			}
		}
	}
}

// end closes runs at a failure.
func (c *recorder) end(r *Report, t *translation, runs []batch.Stretch, res batch.Result) {
	states, columns, failure := c.runs, c.columns, silence
	if res.End == mesh.BadData {
		failure = badData
	}
	if int(r.Slot) == c.slots-1 && res.Passes > 0 {
		failure |= inContest
	}
	for _, s := range runs {
		for run := s.First; run < s.End; run++ {
			state := &states[run]
			if state.phase == closed {
				continue
			}
			if state.phase == unvisited {
				c.visited = append(c.visited, run)
			}
			state.phase, state.final = closed, c.passes(int(state.offset)+int(res.Passes))
			if r.Excused == nil || !r.Excused(t.inReport(run), int(res.Passes)) {
				state.final |= cellFailed
				columns[run] += failure
			}
		}
	}
}

func (c *recorder) passes(offset int) cell { return cell(min(c.bulk+offset, c.maxPasses)) }

// flush writes the seat's cells and work, and readies the recorder for the next.
func (c *recorder) flush(seat int) {
	var usual tile
	for i := range usual {
		usual[i] = c.passes(0)
	}
	for i := seat; i < len(c.tiles); i += c.seats {
		c.tiles[i] = usual
	}
	slots := cell(c.slots) // A failed cell is above this too.
	work := uint64(len(c.runs)-len(c.visited)) * uint64(min(usual[0], slots))
	for _, run := range c.visited {
		state := &c.runs[run]
		if state.phase == open {
			state.final = c.passes(int(state.offset))
		}
		c.tiles[int(run)/tileRuns*c.seats+seat][uint(run)%tileRuns] = state.final
		c.unusual[run] = true
		work += uint64(min(state.final, slots))
		*state = runState{}
	}
	c.series.Reset()
	c.work[seat], c.bulk, c.visited = work, 0, c.visited[:0]
}
