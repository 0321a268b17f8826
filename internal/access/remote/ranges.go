package remote

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"
)

// Reads go by blocks. A binary search touches few, and its last steps share one.
const (
	blockSize = 32 << 10
	// maxKept bounds the bytes of a mirror that are kept between questions.
	maxKept = 32 << 20
	// maxWhole bounds a file from a server that ignores Range.
	maxWhole = 256 << 20
	// maxHeld bounds the bytes kept during a question.
	maxHeld = maxWhole + maxKept
)

// A mirror is a server of static files, with the pieces that have been read
// of them. Published files never change. It is safe for concurrent use.
type mirror struct {
	Server
	pieces sync.Map // from place to piece
	bytes  atomic.Int64
}

type place struct {
	name  string
	start int64 // or whole
}

const whole = -1

// A piece is a block, or from a server that ignores Range the whole file.
type piece struct {
	data     []byte
	fileSize int64
}

// rangedFile reads one of a mirror's files, for as long as its context lasts.
type rangedFile struct {
	ctx      context.Context
	mirror   *mirror
	name     string
	size     int64 // as the server gives it
	first    []byte
	fetching singleflight.Group
}

func (m *mirror) open(ctx context.Context, name string) (*rangedFile, error) {
	f := &rangedFile{ctx: ctx, mirror: m, name: name}
	first, err := f.piece(0)
	f.size, f.first = first.fileSize, first.data
	return f, err
}

// ReadAt implements io.ReaderAt.
func (f *rangedFile) ReadAt(buf []byte, offset int64) (n int, err error) {
	for n < len(buf) {
		at := offset + int64(n)
		switch {
		case at < 0 || at >= f.size:
			return n, io.EOF
		case at < int64(len(f.first)):
			n += copy(buf[n:], f.first[at:])
			continue
		}
		block, err := f.piece(at / blockSize * blockSize)
		if err != nil {
			return n, err
		}
		if block.fileSize != f.size {
			return n, fmt.Errorf("%s changed size while it was read", f.name)
		}
		if int64(len(block.data)) < f.size {
			at %= blockSize
		}
		n += copy(buf[n:], block.data[at:])
	}
	return n, nil
}

// piece returns at least the block at start: blockSize bytes, or up to the file's end.
func (f *rangedFile) piece(start int64) (piece, error) {
	m, at := f.mirror, place{f.name, start}
	got, err, _ := f.fetching.Do(strconv.FormatInt(start, 10), func() (any, error) {
		for _, place := range []place{at, {f.name, whole}} {
			if known, ok := m.pieces.Load(place); ok {
				return known, nil
			}
		}
		p, err := f.fetch(start)
		if err != nil {
			return p, err
		}
		if size := int64(cap(p.data)); m.bytes.Add(size) > maxHeld {
			m.pieces.Clear()
			m.bytes.Store(size)
		}
		if int64(len(p.data)) == p.fileSize {
			at.start = whole
		}
		m.pieces.Store(at, p)
		return p, nil
	})
	return got.(piece), err
}

func (f *rangedFile) fetch(start int64) (piece, error) {
	header := http.Header{"Range": {fmt.Sprintf("bytes=%d-%d", start, start+blockSize-1)}}
	r, err := f.mirror.do(f.ctx, http.MethodGet, f.name, header, nil, patience)
	if err != nil {
		return piece{}, err
	}
	defer r.Close()
	if r.StatusCode != http.StatusPartialContent {
		data, err := r.readAll(maxWhole)
		return piece{data, int64(len(data))}, err
	}
	data, err := r.readAll(blockSize)
	if err != nil {
		return piece{}, err
	}
	var first, last, size int64
	if _, err := fmt.Sscanf(r.Header.Get("Content-Range"), "bytes %d-%d/%d", &first, &last, &size); err != nil ||
		first != start || size <= start || int64(len(data)) != min(blockSize, size-start) {
		return piece{}, fmt.Errorf("%s: the answer is not the range that was asked for", f.name)
	}
	return piece{data, size}, nil
}
