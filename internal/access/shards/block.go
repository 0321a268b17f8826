package shards

import (
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/stripe"
)

// A block is the part of one row that a read needs. It is done once it has the cells of
// the data shards that it wants, or the cells of any k shards.
type block struct {
	row         uint64
	from, to    uint64 // the columns that are fetched of each cell
	first, last int    // the data shards that it wants, inclusive
	// skip and length select the read's bytes from the wanted cells, laid end to end.
	skip, length uint64

	direct   bool     // only the wanted shards are asked, so far
	cells    [][]byte // by shard; nil if it has not come
	have     int
	done     bool
	coming   []*transfer
	failures map[*holder]failure
	// stalled is when it first met a failure, or last got a cell after that.
	stalled time.Time
}

type failure struct {
	err   error
	tries int
	final bool
}

// blockAt returns the block of a read that has got to offset in the payload, and stops at end.
func blockAt(code stripe.Code, offset, end uint64) *block {
	rowSize := code.RowSize()
	b := &block{row: offset / rowSize, to: stripe.CellSize, cells: make([][]byte, code.N)}
	start := offset % rowSize
	b.length = min(end-offset, rowSize-start)
	b.first, b.last, b.skip = int(start/stripe.CellSize), int((start+b.length-1)/stripe.CellSize), start%stripe.CellSize
	if b.first == b.last {
		b.from, b.to, b.skip = b.skip, b.skip+b.length, 0
	}
	// With more cells than this, one of their holders is nearly always away or slow.
	b.direct = 2*(b.last-b.first+1) <= code.K
	return b
}

// at returns where the block begins in each shard.
func (b *block) at() uint64 { return stripe.HeaderSize + b.row*stripe.CellSize + b.from }

func (b *block) width() uint64 { return b.to - b.from }

func (b *block) hasWanted() bool {
	return !slices.ContainsFunc(b.cells[b.first:b.last+1], func(cell []byte) bool { return cell == nil })
}

// expects reports whether a shard's cell has come, or is on its way from a holder that is counted on.
func (b *block) expects(shard int) bool {
	return b.cells[shard] != nil || slices.ContainsFunc(b.coming, func(t *transfer) bool { return t.holder.Shard == shard && !t.doubtful })
}

// expected returns for how many shards that is so. A shard counts twice while two of its holders race.
func (b *block) expected() int {
	n := b.have
	for _, t := range b.coming {
		if !t.doubtful && b.cells[t.holder.Shard] == nil {
			n++
		}
	}
	return n
}

// open reports whether a holder could still add to the block.
func (b *block) open(h *holder) bool {
	return !b.done && b.cells[h.Shard] == nil && !b.failures[h].final
}

var spareCells = sync.Pool{New: func() any { return new([stripe.CellSize]byte) }}

// newCell returns an empty buffer with room for a cell.
func newCell() []byte { return spareCells.Get().(*[stripe.CellSize]byte)[:0] }

func freeCell(cell []byte) {
	if cap(cell) == stripe.CellSize {
		spareCells.Put((*[stripe.CellSize]byte)(cell[:stripe.CellSize]))
	}
}

func (b *block) free() {
	for _, cell := range b.cells {
		freeCell(cell)
	}
	clear(b.cells)
}
