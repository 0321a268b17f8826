// Package delta stores a verdict's table as its difference from another table, the base.
//
// The table is cut into blocks. Each is compressed with the base's rows of the same keys as its
// dictionary. So any range of the table can be read by itself, and proofs need no whole table.
// Only the machine that wrote a delta reads it. Others get the table's own bytes.
//
//	delta = the stored bytes of each block, index, the index's length be32
//	index = version uint, list of (size uint, stored uint, base offset uint, base size uint)
//
// A block with no stored bytes is that range of the base. One whose stored bytes are as many
// as its size is not compressed. Any other is a Zstandard frame.
package delta

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const (
	version = 1
	// blockBytes trades the time for a proof against the size of the index.
	blockBytes = 32 << 10
	// maxBlock allows for a block that ends in the longest row.
	maxBlock      = 2*blockBytes + merkle.MaxValue
	maxDictionary = 4 * blockBytes
	maxIndex      = 16 << 20
	lengthBytes   = 4
	dictionaryID  = 1
)

// A span is a range of a file.
type span struct{ at, size int64 }

func (s span) end() int64 { return s.at + s.size }

func (s span) read(r io.ReaderAt) ([]byte, error) {
	return merkle.ReadPart(io.NewSectionReader(r, s.at, s.size), s.size)
}

type block struct{ table, stored, base span }

func encodeIndex(blocks []block) []byte {
	var w wire.Writer
	w.Uint(version)
	w.Count(len(blocks))
	for _, b := range blocks {
		for _, n := range [...]int64{b.table.size, b.stored.size, b.base.at, b.base.size} {
			w.Uint(uint64(n))
		}
	}
	return binary.BigEndian.AppendUint32(w.Buf, uint32(len(w.Buf)))
}

func readIndex(delta *io.SectionReader, baseSize int64) ([]block, error) {
	malformed := fmt.Errorf("%w delta: it has no index", wire.ErrMalformed)
	tail := span{delta.Size() - lengthBytes, lengthBytes}
	if tail.at < 0 {
		return nil, malformed
	}
	data, err := tail.read(delta)
	if err != nil {
		return nil, err
	}
	size := int64(binary.BigEndian.Uint32(data))
	index := span{tail.at - size, size}
	if index.at < 0 || index.size > maxIndex {
		return nil, malformed
	}
	if data, err = index.read(delta); err != nil {
		return nil, err
	}

	r := wire.NewReader("delta", data)
	r.Version(version)
	blocks, last := make([]block, r.Count(len(data)/4)), block{}
	for i := range blocks {
		last.table = span{last.table.end(), int64(r.UintUpTo(maxBlock))}
		last.stored = span{last.stored.end(), int64(r.UintUpTo(uint64(last.table.size)))}
		last.base = span{int64(r.UintUpTo(uint64(baseSize))), int64(r.UintUpTo(maxDictionary))}
		if last.base.end() > baseSize || last.stored.size == 0 && last.base.size != last.table.size {
			r.Failf("block %d does not fit its base", i)
		}
		blocks[i] = last
	}
	if len(blocks) == 0 || last.stored.end() != index.at {
		r.Failf("the blocks do not fill the file")
	}
	return blocks, r.Close()
}
