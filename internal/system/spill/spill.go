// Package spill keeps immutable bytes in files, while they remain ordinary slices.
//
// An Arena copies them into chunks of the Go heap. When a chunk is full, it is
// written to a nameless file, which is then mapped over the chunk's own addresses.
// Readers see no change, and the kernel may drop the pages as it does any file's.
// The collector still knows every slice into the chunk, so a mapping cannot end while
// one is left, and callers need not say when they are done. That needs Linux.
// See journal/bounded-memory.md.
//
// A mapped page that the disk cannot give back ends the process, so an Arena
// maps only what exceeds its room in memory.
package spill

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/auditmesh/auditmesh/internal/system/durable"
)

const (
	// chunkBytes makes a chunk a large object, which shares no page with any other.
	// Data that would fill over half of one gets a chunk to itself.
	chunkBytes = 2 << 20
	// maxWriting bounds the full chunks that wait for the disk.
	maxWriting = 8
)

// A chunk is a whole allocation.
type chunk []byte

var mapped atomic.Int64

// Bytes returns how much of what the runtime counts as heap is in files.
func Bytes() uint64 { return uint64(mapped.Load()) }

// An Arena holds at most its room and maxWriting+1 chunks in memory, beside those that await a working disk. It is not
// safe for concurrent use.
type Arena struct {
	room    *atomic.Int64 // what is left of it
	dir     string
	failed  func(error)
	current chunk
	free    []byte // of current's pages
	places  chan struct{}
	writing sync.WaitGroup
}

// New returns an arena with room for so many bytes in memory, and files in dir for the rest. A chunk
// that cannot be written stays in memory, and failed is told why, on any goroutine.
func New(room int64, dir string, failed func(error)) *Arena {
	a := &Arena{room: new(atomic.Int64), dir: dir, failed: failed, places: make(chan struct{}, maxWriting)}
	a.room.Store(room)
	return a
}

// Keep returns a copy of data that must not be written to. It waits only if the disk is behind.
func (a *Arena) Keep(data []byte) (kept []byte) {
	a.KeepIf(data, func(copied []byte) bool {
		kept = copied
		return true
	})
	return kept
}

// KeepIf hands use such a copy. If use reports false it must retain none of it, and the copy takes no room.
func (a *Arena) KeepIf(data []byte, use func(copied []byte) bool) {
	switch {
	case !supported:
		use(data)
	case len(data) > chunkBytes/2:
		if own, copied := chunkOf(data); use(copied) {
			a.put(own)
		}
	default:
		if len(data) > len(a.free) {
			if a.current != nil {
				a.put(a.current)
			}
			a.current = make(chunk, chunkBytes)
			a.free = a.current.pages()
		}
		if n := copy(a.free, data); use(a.free[:n:n]) {
			a.free = a.free[n:]
		}
	}
}

// chunkOf returns a chunk that has only a copy of data.
func chunkOf(data []byte) (own chunk, copied []byte) {
	own = make(chunk, len(data)+2*os.Getpagesize())
	return own, own.pages()[:copy(own.pages(), data):len(data)]
}

// put leaves a full chunk in memory if there is room, and otherwise starts to write it.
func (a *Arena) put(full chunk) {
	if size := int64(len(full)); size <= a.room.Load() {
		a.room.Add(-size)
		runtime.AddCleanup(&full[0], func(room *atomic.Int64) { room.Add(size) }, a.room)
		return
	}
	a.places <- struct{}{}
	a.writing.Go(func() {
		defer func() { <-a.places }()
		if err := full.spill(a.dir); err != nil {
			a.failed(err)
		}
	})
}

// Wait returns once no chunk is being written. What was kept stays readable.
func (a *Arena) Wait() { a.writing.Wait() }

// pages returns the whole pages of c. The runtime's pages may be smaller than the kernel's.
func (c chunk) pages() []byte {
	size := os.Getpagesize()
	skip := int(-uintptr(unsafe.Pointer(&c[0])) % uintptr(size))
	return c[skip : skip+(len(c)-skip)/size*size]
}

func (c chunk) spill(dir string) error {
	file, err := durable.Nameless(dir)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.Write(c.pages()); err != nil {
		return err
	}
	// A page that failed to reach the disk could be dropped, and come back as other bytes.
	if err := file.Sync(); err != nil {
		return err
	}
	if err := mapFile(c.pages(), file); err != nil {
		return err
	}
	mapped.Add(int64(len(c)))
	giveBackLater(&c[0], len(c))
	return nil
}

// giveBackLater makes a chunk plain memory again once it is garbage, or else keeps it from
// being reused. Unlike a cleanup, a finalizer runs before the runtime can reuse the addresses.
func giveBackLater(start *byte, size int) {
	runtime.SetFinalizer(start, func(start *byte) {
		if mapMemory(chunk(unsafe.Slice(start, size)).pages()) != nil {
			giveBackLater(start, size)
		} else {
			mapped.Add(-int64(size))
		}
	})
}
