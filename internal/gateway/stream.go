package gateway

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/download"
)

// streamPatience is how long a client may leave downloaded bytes waiting. Then they are
// dropped, and fetched again if it reads on.
const streamPatience = 5 * time.Second

// A stream is one download on behalf of a reader. It fetches whole blocks, for the cache,
// and passes on the bytes from start to end.
type stream struct {
	start, end int64
	out        *io.PipeReader
	in         *io.PipeWriter
	abort      func() // ends the download, and frees its memory
	detach     func() // lets the download outlast its request for a moment
	filler     filler
	done       chan struct{}

	// Only the download uses these until done is closed.
	at        int64
	delivered int64
	stalled   bool // the client took longer than streamPatience
	err       error
}

// startStream begins to download up to length bytes from the reader's offset, or fewer if memory is short.
func (r *reader) startStream(item Item, length int64) *stream {
	g := r.gateway
	from := r.offset / blockSize * blockSize
	granted, release := g.readAhead.reserve((r.offset+length+blockSize-1)/blockSize*blockSize - from)
	to := min(from+granted, r.size)

	s := &stream{start: r.offset, end: min(to, r.end), at: from, done: make(chan struct{})}
	s.filler = filler{cache: g.cache, id: r.id, size: r.size}
	s.out, s.in = io.Pipe()
	ctx, cancel := context.WithCancel(context.WithoutCancel(r.ctx))
	s.abort = func() {
		cancel()
		s.in.Close()
	}
	unlink := context.AfterFunc(r.ctx, cancel)
	s.detach = func() {
		if unlink() {
			time.AfterFunc(streamPatience, cancel)
		}
	}
	unlinkPipe := context.AfterFunc(r.ctx, func() { s.in.Close() })
	go func() {
		_, s.err = item.GetRange(ctx, uint64(from), uint64(to-from), s)
		g.metrics.fetched.Add(float64(s.at - from))
		release()
		unlink()
		unlinkPipe()
		s.abort()
		close(s.done)
	}()
	return s
}

// Write takes the download's next bytes, and waits until the reader has them.
func (s *stream) Write(p []byte) (int, error) {
	from := s.at
	s.at += int64(len(p))
	s.filler.add(from, p)
	first, end := max(from, s.start), min(s.at, s.end)
	if first >= end {
		return len(p), nil
	}
	if end == s.end {
		// The request may end with these bytes, and the download has yet to finish their block for the cache.
		s.detach()
	}
	patience := time.AfterFunc(streamPatience, s.abort)
	n, err := s.in.Write(p[first-from : end-from])
	s.stalled = !patience.Stop()
	s.delivered += int64(n)
	return len(p), err
}

const (
	// readAheadBytes bounds what all streams hold together, beyond leastStream each.
	readAheadBytes = 256 << 20
	// leastStream is always granted, so that no request waits for another's memory.
	leastStream = 2 * blockSize
	// A stream gets at most one in freeShare of the free bytes.
	freeShare = 6
)

// A budget shares out readAheadBytes.
type budget struct {
	mu   sync.Mutex
	used int64
}

// reserve returns how much of a length a stream may download. Both are in whole blocks.
func (b *budget) reserve(length int64) (granted int64, release func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if share := (readAheadBytes - b.used) / freeShare; share < download.MaxBuffered {
		length = min(length, max(share/blockSize*blockSize, leastStream))
	}
	cost := min(length, download.MaxBuffered)
	b.used += cost
	return length, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.used -= cost
	}
}

func (b *budget) bytes() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used
}
