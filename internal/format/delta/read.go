package delta

import (
	"fmt"
	"io"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"

	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Open returns the table that a delta stores, given the base that it was written with.
// That may itself come from Open. The result is safe for concurrent calls of ReadAt.
func Open(delta, base *io.SectionReader) (*io.SectionReader, error) {
	blocks, err := readIndex(delta, base.Size())
	if err != nil {
		return nil, err
	}
	return io.NewSectionReader(&reader{delta: delta, base: base, blocks: blocks}, 0, blocks[len(blocks)-1].table.end()), nil
}

type reader struct {
	delta, base io.ReaderAt
	blocks      []block
	last        atomic.Pointer[decoded] // so that reading in order decodes each block once
}

type decoded struct {
	*block
	data []byte
}

// ReadAt relies on Open's SectionReader to stay within the table.
func (r *reader) ReadAt(buf []byte, offset int64) (n int, err error) {
	for i := sort.Search(len(r.blocks), func(i int) bool { return r.blocks[i].table.end() > offset }); n < len(buf); i++ {
		b := &r.blocks[i]
		skip := offset + int64(n) - b.table.at
		part := buf[n:min(len(buf), n+int(b.table.size-skip))]
		if err := r.readBlock(part, b, skip); err != nil {
			return n, err
		}
		n += len(part)
	}
	return n, nil
}

func (r *reader) readBlock(buf []byte, b *block, skip int64) error {
	switch b.stored.size {
	case 0:
		return readFull(r.base, buf, b.base.at+skip)
	case b.table.size:
		return readFull(r.delta, buf, b.stored.at+skip)
	}
	last := r.last.Load()
	if last == nil || last.block != b {
		data, err := r.decode(b)
		if err != nil {
			return err
		}
		last = &decoded{b, data}
		r.last.Store(last)
	}
	copy(buf, last.data[skip:])
	return nil
}

func readFull(r io.ReaderAt, buf []byte, offset int64) error {
	_, err := io.ReadFull(io.NewSectionReader(r, offset, int64(len(buf))), buf)
	return err
}

var decoders sync.Pool

func (r *reader) decode(b *block) ([]byte, error) {
	frame, err := b.stored.read(r.delta)
	if err != nil {
		return nil, err
	}
	dictionary, err := b.base.read(r.base)
	if err != nil {
		return nil, err
	}
	decoder, pooled := decoders.Get().(*zstd.Decoder)
	if !pooled {
		if decoder, err = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true)); err != nil {
			return nil, err
		}
	}
	defer decoders.Put(decoder)
	if err := decoder.ResetWithOptions(nil, zstd.WithDecoderDictRaw(dictionaryID, dictionary)); err != nil {
		return nil, err
	}
	data, err := decoder.DecodeAll(frame, make([]byte, 0, b.table.size))
	if err == nil && int64(len(data)) != b.table.size {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return nil, fmt.Errorf("%w delta: the block at byte %d: %w", wire.ErrMalformed, b.stored.at, err)
	}
	return data, nil
}
