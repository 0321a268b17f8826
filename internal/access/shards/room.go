package shards

import "sync/atomic"

const (
	// A read's window is the blocks that it fetches ahead: at most windowBytes, and from leastRows to mostRows.
	windowBytes         = 64 << 20
	leastRows, mostRows = 4, 64
	// sharedBytes bounds the windows of all reads of a Reader together, beyond leastRows each.
	sharedBytes = 128 << 20
	// spareBytes bounds the cells that all reads fetch only to decode others from. A short range can need k times its length.
	spareBytes = 64 << 20
)

// A room shares out memory for windows.
type room struct {
	longReads, bytes atomic.Int64
	spare            queue
}

func newRoom() *room { return &room{spare: queue{most: spareBytes}} }

// claim takes a block's bytes, unless the room is full. A read's first leastRows always fit.
func (r *room) claim(b *block, held int) bool {
	if r.bytes.Add(int64(b.length)) > sharedBytes && held >= leastRows {
		r.free(b)
		return false
	}
	return true
}

func (r *room) free(b *block) { r.bytes.Add(-int64(b.length)) }

// window returns how many rows of a size a read may hold, if there is room for them.
func (r *room) window(rowSize int64) int {
	share := min(windowBytes, sharedBytes/max(r.longReads.Load(), 1))
	return int(min(max(share/rowSize, leastRows), mostRows))
}
