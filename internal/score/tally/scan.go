package tally

import (
	"encoding/binary"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A cell is one run's whole epoch in a byte: its passes, and in this bit whether it
// ended in failure.
const failedBit = 7

// A tile is one seat's cells for 64 runs. That of run i is at placeOf(i).
type tile [tileRuns]uint8

func placeOf(run int) uint { return uint(run%8*8+run/8%8) % tileRuns }

// blockTiles is how many tiles are unpacked together: a cache line of each plane.
const blockTiles = 8

// unpack fills in the cells of one tile, from the runs' passes and from which of them failed.
func unpack(cells *tile, index int, passes counter, failed uint64) {
	var w [8]uint64 // first bit k of every cell, and in the end eight cells each
	for k, p := range passes {
		if k < failedBit {
			w[k] = p[index]
			continue
		}
		for k := range failedBit { // More passes than a cell holds are as many as it does.
			w[k] |= p[index]
		}
	}
	w[failedBit] = failed

	// Three rounds of swaps transpose the 8 by 8 bits at each byte of the words.
	swap := func(a, b, shift, mask uint64) (uint64, uint64) {
		moved := (a>>shift ^ b) & mask
		return a ^ moved<<shift, b ^ moved
	}
	const ones, twos, fours = 0x5555555555555555, 0x3333333333333333, 0x0f0f0f0f0f0f0f0f
	for i := 0; i < len(w); i += 4 {
		a, b := swap(w[i], w[i+1], 1, ones)
		c, d := swap(w[i+2], w[i+3], 1, ones)
		w[i], w[i+2] = swap(a, c, 2, twos)
		w[i+1], w[i+3] = swap(b, d, 2, twos)
	}
	for i := range 4 {
		low, high := swap(w[i], w[i+4], 4, fours)
		binary.LittleEndian.PutUint64(cells[8*i:], low)
		binary.LittleEndian.PutUint64(cells[8*i+32:], high)
	}
}

// A Scanner reads some seats' cells from a hearing, provider by provider, and holds
// one block of tiles of each seat at a time.
type Scanner struct {
	*Hearing
	planned   bool // see ScanPlanned
	chosen    []int
	block     [blockTiles][]tile // by place in chosen, as are marks
	marks     []Mark
	unpacked  int // the index of block
	cellMarks [256]Mark

	quiet map[int]summary // of a provider with no unusual run, by its number of runs
	summarizer
}

// Scan returns a Scanner of the seats that keep accepts, or of all if it is nil.
func (s *Hearing) Scan(keep func(seat int) bool) *Scanner {
	c := &Scanner{Hearing: s, unpacked: -1, quiet: map[int]summary{}, summarizer: newSummarizer(s.Seats)}
	for seat := range s.Seats {
		if keep == nil || keep(seat) {
			c.chosen = append(c.chosen, seat)
		}
	}
	c.marks = make([]Mark, len(c.chosen))
	for i := range c.block {
		c.block[i] = make([]tile, len(c.chosen))
	}
	for cell := range c.cellMarks {
		passes, failures := min(cell&batch.MaxPasses, s.maxPasses), cell>>failedBit
		c.cellMarks[cell] = Tally{int64(passes + failures), int64(failures)}.Mark()
	}
	return c
}

// Read returns what each seat saw in some runs, which is valid until the next call.
func (c *Scanner) Read(first, count int) []Mark {
	clear(c.marks)
	for run := first; run < first+count; run++ {
		if block := run / tileRuns / blockTiles; block != c.unpacked {
			c.unpack(block)
		}
		addCells(c.marks, c.block[run/tileRuns%blockTiles], &c.cellMarks, placeOf(run))
	}
	return c.marks
}

func (c *Scanner) unpack(block int) {
	c.unpacked = block
	for place, seat := range c.chosen {
		for i := range min(blockTiles, c.tiles-block*blockTiles) {
			t, cells, index := c.testimonies[seat], &c.block[i][place], block*blockTiles+i
			if c.planned {
				unpack(cells, index, t.planned.slot, t.planned.failed.at(index))
			} else {
				unpack(cells, index, t.passes, t.failed(index))
			}
		}
	}
}

// addCells takes four at a time, since the loop would cost as much as its body.
func addCells(marks []Mark, tiles []tile, cellMarks *[256]Mark, run uint) {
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

// Seated returns the seats that c reads, in the order of its marks.
func (c *Scanner) Seated() []int { return c.chosen }

// Accusers returns a bit for each seat that met a failure at the provider last counted.
func (c *Scanner) Accusers() []uint64 { return c.accusers }

// Marks returns what each seat saw of the provider last counted, if that has any accuser.
func (c *Scanner) Marks() []Mark { return c.marks }

// Count fills in what the row says about this epoch's observations. It needs all the seats.
func (c *Scanner) Count(row *verdict.ProviderRow, p mesh.ProviderID) Surplus {
	first, runs := c.Layout.Span(p)
	var unusual, badData, inContest uint64
	for run := first; run < first+runs; run++ {
		unusual |= c.unusual[run/tileRuns] >> (run % tileRuns) & 1
		badData, inContest = badData+uint64(c.columns[run].badData), inContest+uint64(c.columns[run].inContest)
	}
	sum, known := c.quiet[runs]
	if unusual != 0 || !known {
		sum = c.summarize(c.Read(first, runs), mesh.Faulty(c.Seats), int64(c.Slots*runs))
	} else {
		clear(c.accusers)
	}
	if unusual == 0 && !known {
		c.quiet[runs] = sum
	}
	failures := uint64(sum.all.Failures)
	row.FirstRun, row.Runs, row.PlannedRuns = uint32(first), uint32(runs), uint64(runs*c.Seats)
	row.Silences, row.BadData, row.EndedRuns = failures-badData, badData, failures-inContest
	row.Reporters, row.Accusers, row.Challenges = uint32(sum.reporters), uint32(sum.accusers), uint64(sum.all.Challenges)
	row.HarshChallenges, row.HarshFailures = uint64(sum.harsh.Challenges), uint64(sum.harsh.Failures)
	return sum.surplus
}
