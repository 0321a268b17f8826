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

	// spare is the memory that it has taken for the cells that it does not want.
	spare int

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
	// excused counts the further tries that the reader's own line may have spoilt, and best is the most that any has sent of the cell.
	excused, best int
	final         bool
}

// blockAt returns the block of a read that has got to offset in the payload, and stops at end. With spread, it does not wait for its own data shards.
func blockAt(code stripe.Code, offset, end uint64, spread bool) *block {
	rowSize := code.RowSize()
	b := &block{row: offset / rowSize, to: stripe.CellSize, cells: make([][]byte, code.N)}
	start := offset % rowSize
	b.length = min(end-offset, rowSize-start)
	b.first, b.last, b.skip = int(start/stripe.CellSize), int((start+b.length-1)/stripe.CellSize), start%stripe.CellSize
	// With more cells than this, one of their holders is nearly always away or slow.
	b.direct = 2*b.wanted() <= code.K && !spread
	// A block has the same columns of all its cells. So a part of a cell is a block of its own, or the rest would be fetched too.
	switch rest := (start + b.length) % stripe.CellSize; {
	case !b.direct || b.first == b.last:
	case b.skip > 0:
		b.last, b.length = b.first, stripe.CellSize-b.skip
	case rest > 0:
		b.last, b.length = b.last-1, b.length-rest
	}
	if b.first == b.last {
		b.from, b.to, b.skip = b.skip, b.skip+b.length, 0
	}
	return b
}

// wanted returns how many cells it wants.
func (b *block) wanted() int { return b.last - b.first + 1 }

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

// newCell returns an empty buffer with room for one of the block's cells.
func (b *block) newCell() []byte {
	if b.width() < stripe.CellSize {
		return make([]byte, 0, b.width())
	}
	return spareCells.Get().(*[stripe.CellSize]byte)[:0]
}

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

// decode fills in the wanted cells of a block that is done.
func (b *block) decode(coder *stripe.Coder, k int) error {
	for i, cell := range b.cells[:k] {
		if cell == nil {
			b.cells[i] = b.newCell()
		}
	}
	return coder.Decode(b.cells)
}

// freeUnwanted leaves only the wanted cells.
func (b *block) freeUnwanted() {
	for i, cell := range b.cells {
		if i < b.first || i > b.last {
			freeCell(cell)
			b.cells[i] = nil
		}
	}
}
