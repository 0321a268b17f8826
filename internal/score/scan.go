package score

import (
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A scanner reads some seats' cells from a sheet, provider by provider in order
// of ID, and holds one tile of each seat at a time.
type scanner struct {
	*Sheet
	chosen   []int
	unread   []sheetRow // by place in chosen, as are tiles and marks
	tiles    []tile
	marks    []mark
	unpacked int // runs

	quiet map[int]summary // of a provider with no unusual run, by its number of runs
	summarizer
}

// scan returns a scanner of the seats that keep accepts, or of all if it is nil.
func (s *Sheet) scan(keep func(seat int) bool) *scanner {
	c := &scanner{Sheet: s, quiet: map[int]summary{}, summarizer: newSummarizer(s.seats)}
	for seat, row := range s.rows {
		if keep == nil || keep(seat) {
			c.chosen, c.unread = append(c.chosen, seat), append(c.unread, row)
		}
	}
	c.tiles, c.marks = make([]tile, len(c.chosen)), make([]mark, len(c.chosen))
	return c
}

// next moves a row's tile of the given index, which is its first unread one, to t.
func (r *sheetRow) next(t *tile, index int) {
	runs, cells, i := r.masks[index], r.cells, 0
	if runs == allRuns {
		*t, r.cells = tile(cells), cells[tileRuns:]
		return
	}
	for t.fill(r.usual); runs != 0; i, runs = i+1, runs&(runs-1) {
		t[lowest(runs)] = cells[i]
	}
	r.cells = cells[i:]
}

// read returns what each seat saw in some runs, which is valid until the next call.
func (c *scanner) read(first, count int) []mark {
	clear(c.marks)
	for run := first; run < first+count; run++ {
		for ; c.unpacked <= run; c.unpacked += tileRuns {
			for place := range c.unread {
				c.unread[place].next(&c.tiles[place], c.unpacked/tileRuns)
			}
		}
		addCells(c.marks, c.tiles, uint(run))
	}
	return c.marks
}

// addCells takes four at a time, since the loop would cost as much as its body.
func addCells(marks []mark, tiles []tile, run uint) {
	run %= tileRuns
	for ; len(marks) > 4 && len(tiles) > 4; marks, tiles = marks[4:], tiles[4:] {
		marks[0] += cellMarks[tiles[0][run]]
		marks[1] += cellMarks[tiles[1][run]]
		marks[2] += cellMarks[tiles[2][run]]
		marks[3] += cellMarks[tiles[3][run]]
	}
	for i := range marks {
		marks[i] += cellMarks[tiles[i][run]]
	}
}

// count fills in what the row says about this epoch's observations. It leaves
// the provider's accusers in c, and if there are any its marks too. It needs all the seats.
func (c *scanner) count(row *verdict.ProviderRow, p mesh.ProviderID) summary {
	first, runs := c.layout.Span(p)
	var unusual, badData, inContest uint64
	for run := first; run < first+runs; run++ {
		unusual |= c.unusual[run/tileRuns] >> (run % tileRuns) & 1
		badData, inContest = badData+uint64(c.columns[run].badData), inContest+uint64(c.columns[run].inContest)
	}
	sum, known := c.quiet[runs]
	if unusual != 0 || !known {
		sum = c.summarize(c.read(first, runs), mesh.Faulty(c.seats), int64(c.slots*runs))
	} else {
		clear(c.accusers)
	}
	if unusual == 0 && !known {
		c.quiet[runs] = sum
	}
	failures := uint64(sum.all.Failures)
	row.FirstRun, row.Runs, row.PlannedRuns = uint32(first), uint32(runs), uint64(runs*c.seats)
	row.Silences, row.BadData, row.EndedRuns = failures-badData, badData, failures-inContest
	row.Reporters, row.Accusers, row.Challenges = uint32(sum.reporters), uint32(sum.accusers), uint64(sum.all.Challenges)
	row.HarshChallenges, row.HarshFailures = uint64(sum.harsh.Challenges), uint64(sum.harsh.Failures)
	return sum
}
