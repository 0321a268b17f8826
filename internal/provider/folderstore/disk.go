package folderstore

import (
	"cmp"
	"context"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/auditmesh/auditmesh/internal/format/content"
	_ "github.com/auditmesh/auditmesh/internal/format/content/simd" // for faster proofs
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/oserr"
)

// A disk serves its queue in turn, so a small read waits behind every large one
// that was sent first. The daemon therefore queues downloads itself, and sends
// the disk only a few blocks at a time: 40 ms of work for a hard disk.
const (
	smallAtOnce    = 32
	downloadAtOnce = 4
	// yieldingAtOnce is how many of the small calls may be for reads that give way to
	// challenges: those of a few chunks, and the opening of downloads.
	yieldingAtOnce = 8
	// DownloadBlock is how much a download reads in one turn.
	DownloadBlock = 256 << 10
	// maxBlocks bounds the memory in blocks. Further downloads read by groups.
	maxBlocks = 256
	// maxStreams is how many downloads may have the system read ahead for them.
	// That more than doubles their speed, but each keeps reads in the disk's queue.
	maxStreams = 2
	// hungAfter is how long one call may take before the disk counts as hung.
	hungAfter = 10 * time.Second
)

// disk admits the calls that may wait for one mounted file system. A call that hangs
// keeps its thread, so the lanes also bound the threads that a dead disk can take.
type disk struct {
	name             string // a mount point
	small, downloads *lane
	yielding         *lane // within small
	streams          *semaphore.Weighted
}

func newDisk(name string) *disk {
	d := &disk{name, newLane(smallAtOnce), newLane(downloadAtOnce), newLane(yieldingAtOnce), semaphore.NewWeighted(maxStreams)}
	d.yielding.within = d.small
	return d
}

// laneFor returns the lane for the bytes of a read.
func (d *disk) laneFor(r content.Range) *lane {
	if storage.IsDownload(r) {
		return d.downloads
	}
	return d.laneToOpen(r)
}

// laneToOpen returns the lane for finding and opening the files of a read, which may each take a seek.
func (d *disk) laneToOpen(r content.Range) *lane {
	if storage.GivesWay(r) {
		return d.yielding
	}
	return d.small
}

// hung returns an error if some call has been waiting for the disk too long.
func (d *disk) hung() error {
	_, small := d.small.running()
	_, download := d.downloads.running()
	if wait := max(small, download); wait > hungAfter {
		return fault.Unavailable("the disk at %s has not answered a read for %v", d.name, wait.Round(time.Second))
	}
	return nil
}

// A lane runs a fixed number of calls at once, in the order of their arrival.
type lane struct {
	free  chan *atomic.Int64
	began []atomic.Int64 // for each place: Unix nanoseconds, or 0 while it is free
	// within, if not nil, is a wider lane in which each call needs a place too.
	within *lane
}

func newLane(places int) *lane {
	l := &lane{free: make(chan *atomic.Int64, places), began: make([]atomic.Int64, places)}
	for i := range l.began {
		l.free <- &l.began[i]
	}
	return l
}

// do runs call when a place is free. It gives up if none is for too long, or has been.
func (l *lane) do(ctx context.Context, call func() error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	var place *atomic.Int64
	select {
	case place = <-l.free:
	default:
		stalled, _ := l.running()
		select {
		case place = <-l.free:
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(storage.StallLimit - stalled):
			return fault.Unavailable("the disk had no time for this read in %v", storage.StallLimit)
		}
	}
	place.Store(time.Now().UnixNano())
	defer func() { place.Store(0); l.free <- place }()
	if l.within != nil {
		return l.within.do(ctx, call)
	}
	return call()
}

// running returns the least and the most that a place has been taken for so far.
func (l *lane) running() (least, most time.Duration) {
	now, least := time.Now().UnixNano(), time.Duration(math.MaxInt64)
	for i := range l.began {
		wait := time.Duration(now - cmp.Or(l.began[i].Load(), now))
		least, most = min(least, wait), max(most, wait)
	}
	return least, most
}

// queuedFile reads a file through a lane.
type queuedFile struct {
	ctx  context.Context
	lane *lane
	file io.ReaderAt
}

// ReadAt tries once more after an I/O error, since a weak sector or a bus reset often fails only one read.
// Each try has its own turn in the lane, so that two slow failures do not count as a hung disk.
func (q queuedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := q.readOnce(p, offset)
	if err != nil && oserr.Is(err, syscall.EIO) {
		return q.readOnce(p, offset)
	}
	return n, err
}

func (q queuedFile) readOnce(p []byte, offset int64) (n int, err error) {
	err = q.lane.do(q.ctx, func() (err error) {
		n, err = q.file.ReadAt(p, offset)
		return err
	})
	return n, err
}

// stream turns the system's readahead on for a file, if few downloads have it.
func (d *disk) stream(f file) (release func()) {
	if !d.streams.TryAcquire(1) {
		return func() {}
	}
	f.readAhead()
	return func() { d.streams.Release(1) }
}

var blockPool = sync.Pool{New: func() any { return new([DownloadBlock]byte) }}

// readAhead returns a reader of file that fetches whole blocks, up to byte end.
// Unlike the system's readahead, it goes through the lane.
func (d *disks) readAhead(file io.ReaderAt, end uint64) (_ io.ReaderAt, release func()) {
	if !d.blocks.TryAcquire(1) {
		return file, func() {}
	}
	b := &blockReader{file: file, end: int64(end), block: blockPool.Get().(*[DownloadBlock]byte)}
	return b, func() { blockPool.Put(b.block); d.blocks.Release(1) }
}

type blockReader struct {
	file       io.ReaderAt
	start, end int64
	block      *[DownloadBlock]byte
	held       []byte // the file's bytes from start
}

// ReadAt takes reads of at most a block.
func (b *blockReader) ReadAt(p []byte, offset int64) (int, error) {
	if offset < b.start || offset+int64(len(p)) > b.start+int64(len(b.held)) {
		n, err := b.file.ReadAt(b.block[:max(min(DownloadBlock, b.end-offset), int64(len(p)))], offset)
		if b.start, b.held = offset, b.block[:n]; n < len(p) {
			return copy(p, b.held), err
		}
	}
	return copy(p, b.held[offset-b.start:]), nil
}
