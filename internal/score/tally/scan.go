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

// blockTiles is how many tiles are unpacked together. Fewer would wait for memory at each plane, and more overflow the cache.
const blockTiles = 16

// cellBits is one seat's cells for a block of tiles, sliced: [k][i] has bit k of each cell of tile i.
type cellBits [8][blockTiles]uint64

// load takes the block that begins at a tile, from the runs' passes and from which of them failed.
// It goes plane by plane, so that the processor can fetch them all at once.
func (w *cellBits) load(first int, passes counter, failed, excused plane) {
	*w = cellBits{}
	for k, p := range passes {
		if k < failedBit {
			copy(w[k][:], p[first:])
			continue
		}
		for i, runs := range p.block(first) { // More passes than a cell holds are as many as it does.
			for k := range failedBit {
				w[k][i] |= runs
			}
		}
	}
	copy(w[failedBit][:], failed.block(first))
	for i, runs := range excused.block(first) {
		w[failedBit][i] &^= runs
	}
}

func (p plane) block(first int) plane { return p[min(first, len(p)):min(first+blockTiles, len(p))] }

// unpack fills in the cells of tile i. Three rounds of swaps transpose the 8 by 8 bits at each byte of its words.
func (w *cellBits) unpack(cells *tile, i int) {
	const ones, twos, fours = 0x5555555555555555, 0x3333333333333333, 0x0f0f0f0f0f0f0f0f
	a, b := swapBits(w[0][i], w[1][i], 1, ones)
	c, d := swapBits(w[2][i], w[3][i], 1, ones)
	e, f := swapBits(w[4][i], w[5][i], 1, ones)
	g, h := swapBits(w[6][i], w[7][i], 1, ones)
	a, c = swapBits(a, c, 2, twos)
	b, d = swapBits(b, d, 2, twos)
	e, g = swapBits(e, g, 2, twos)
	f, h = swapBits(f, h, 2, twos)
	store := func(at int, low, high uint64) {
		low, high = swapBits(low, high, 4, fours)
		binary.LittleEndian.PutUint64(cells[at:], low)
		binary.LittleEndian.PutUint64(cells[at+32:], high)
	}
	store(0, a, e)
	store(8, b, f)
	store(16, c, g)
	store(24, d, h)
}

func swapBits(a, b, shift, mask uint64) (uint64, uint64) {
	moved := (a>>shift ^ b) & mask
	return a ^ moved<<shift, b ^ moved
}

// A Scanner reads some seats' cells from a hearing, provider by provider, and holds
// one block of tiles of each seat at a time.
type Scanner struct {
	*Hearing
	planned   bool // see ScanPlanned
	chosen    []int
	block     [blockTiles][]tile // by place in chosen, as are marks
	marks     []Mark
	warmed    uint64 // keeps the compiler from dropping warm's loads
	unpacked  int    // the index of block
	cellMarks [256]Mark
	ranked    []Mark     // the distinct cellMarks, rising
	ranks     [256]uint8 // by cell: the place of its mark in ranked
	seats     rankCounts // of the run last counted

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
	c.rankCells()
	return c
}

// Read returns what each seat saw in some runs, which is valid until the next call.
func (c *Scanner) Read(first, count int) []Mark {
	clear(c.marks)
	for run := first; run < first+count; run++ {
		addCells(c.marks, c.tilesOf(run), &c.cellMarks, placeOf(run))
	}
	return c.marks
}

// tilesOf returns each seat's tile that has a run.
func (c *Scanner) tilesOf(run int) []tile {
	if block := run / tileRuns / blockTiles; block != c.unpacked {
		c.unpack(block)
	}
	return c.block[run/tileRuns%blockTiles]
}

func (c *Scanner) unpack(block int) {
	c.unpacked = block
	c.warm(block)
	var sliced cellBits
	for place, seat := range c.chosen {
		var late []lateFailure
		if t := c.testimonies[seat]; c.planned {
			late = t.planned.listOf(block)
			sliced.load(block*blockTiles, t.planned.slot, t.planned.failed, nil)
		} else {
			sliced.load(block*blockTiles, t.passes, t.closed, t.excused)
		}
		for i := range min(blockTiles, c.tiles-block*blockTiles) {
			sliced.unpack(&c.block[i][place], i)
		}
		for _, f := range late {
			c.block[f%blockRuns/tileRuns][place][placeOf(int(f%tileRuns))] |= uint8(f / blockRuns)
		}
	}
}

// warm loads a block of each plane that unpack needs. Each is at another place in
// memory, and in a loop of their own the loads overlap.
func (c *Scanner) warm(block int) {
	const lineTiles = 8 // in a cache line
	first, second := block*blockTiles, min(block*blockTiles+lineTiles, c.tiles-1)
	var sum uint64
	for _, seat := range c.chosen {
		t := c.testimonies[seat]
		numbers, failed := t.passes, t.closed
		if c.planned {
			numbers, failed = t.planned.slot, t.planned.failed
		}
		for _, p := range numbers {
			sum += p[first] + p[second]
		}
		sum += failed.at(first) + failed.at(second)
	}
	c.warmed = sum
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

// Marks returns what each seat saw of the provider last counted, if that has any accuser
// and several runs. With one run, each accuser met exactly one failure.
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
	switch {
	case unusual == 0 && known:
		clear(c.accusers)
	case runs == 1:
		sum = c.summarizeRun(first)
	default:
		sum = c.summarize(c.Read(first, runs), mesh.Faulty(c.Seats), int64(c.Slots*runs))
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
