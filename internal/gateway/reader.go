package gateway

import (
	"context"
	"fmt"
	"io"
	"math"
	"sync"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/download"
)

// A reader is an item as an io.ReadSeeker, for one request. It takes what it can from the cache,
// and downloads the rest in streams. It needs no closing: all ends with its context.
type reader struct {
	gateway *Gateway
	ctx     context.Context
	id      client.ItemID
	size    int64
	ends    map[int64]int64      // see rangeEnds
	open    func() (Item, error) // opens the item once

	offset  int64
	end     int64   // of the range that is being read, or 0 if unknown
	stream  *stream // from offset on, or nil
	stalled bool    // the client has once left a stream waiting
	steady  int64   // bytes that it has taken from streams since then, or in all
}

func (g *Gateway) newReader(ctx context.Context, id client.ItemID, size int64, ends map[int64]int64) *reader {
	open := sync.OnceValues(func() (Item, error) { return g.source.Open(ctx, id) })
	return &reader{gateway: g, ctx: ctx, id: id, size: size, ends: ends, open: open}
}

func (r *reader) Seek(offset int64, whence int) (int64, error) {
	switch whence {
	case io.SeekCurrent:
		offset += r.offset
	case io.SeekEnd:
		offset += r.size
	}
	if r.stream != nil {
		r.stream.abort()
	}
	r.offset, r.end, r.stream = offset, min(r.ends[offset], r.size), nil
	return offset, nil
}

func (r *reader) Read(p []byte) (n int, err error) {
	if r.offset >= r.size {
		return 0, io.EOF
	}
	if r.end <= r.offset {
		r.end = r.size
	}
	for n == 0 && err == nil && len(p) > 0 {
		n, err = r.readOnce(p)
	}
	r.offset += int64(n)
	return n, err
}

// readOnce returns neither bytes nor an error at the end of a stream. A stream that fails after
// some bytes is followed by another, since a newer verdict may know other holders.
func (r *reader) readOnce(p []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	if r.stream == nil {
		item, err := r.open()
		if n := r.gateway.cache.read(p, r.id, r.offset); n > 0 {
			return n, nil
		} else if err != nil {
			return 0, err
		}
		r.stream = r.startStream(item, min(r.nextLength(), r.end-r.offset))
	}
	s := r.stream
	if n, _ := s.out.Read(p); n > 0 {
		return n, nil
	}
	<-s.done
	r.stream = nil
	r.steady += s.delivered
	if s.stalled {
		r.stalled, r.steady = true, 0
	}
	if s.delivered > 0 || s.stalled {
		return 0, nil
	}
	return 0, fmt.Errorf("byte %d cannot be read: %w", r.offset, s.err)
}

// firstStream is longer than a socket's buffers, so only a client that reads gets past it.
const firstStream = 8 << 20

// nextLength returns how long the next stream may be. A stall wastes the rest of a stream.
// So once a client has stalled, it gets a quarter of what it has read since its last stall.
func (r *reader) nextLength() int64 {
	switch quarter := r.steady / 4; {
	case r.stalled && quarter < download.MaxBuffered:
		return max(quarter, leastStream)
	case r.steady == 0:
		return firstStream
	}
	return math.MaxInt64
}
