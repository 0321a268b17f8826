package shards

import "sync/atomic"

const (
	// A read's window is the blocks that it fetches ahead: at most windowBytes, and from leastRows to mostRows.
	windowBytes         = 64 << 20
	leastRows, mostRows = 4, 64
	// sharedBytes bounds the windows of all reads of a Reader together, beyond leastRows each.
	sharedBytes = 128 << 20
)

// A room shares out memory for windows.
type room struct{ longReads, bytes atomic.Int64 }

// window returns how many rows of a size a read may hold, if it holds so many now.
func (r *room) window(rowSize int64, held int) int {
	share := min(windowBytes, sharedBytes/max(r.longReads.Load(), 1), int64(held)*rowSize+sharedBytes-r.bytes.Load())
	return int(min(max(share/rowSize, leastRows), mostRows))
}
