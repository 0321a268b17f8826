package merkle

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A pack is a file of parts that can be read one at a time: a version byte,
// a count byte, each part's size as 8 big-endian bytes, then the parts.
const (
	packVersion  = 1
	maxPackFront = 2 + 8*255
	maxPart      = 1 << 40
)

// Pieces returns a pack of up to 255 parts as slices to be written in order, and
// copies none of them. The last part is itself in pieces.
func Pieces(parts, last [][]byte) [][]byte {
	front, size := []byte{packVersion, byte(len(parts) + 1)}, 0
	for _, p := range parts {
		front = binary.BigEndian.AppendUint64(front, uint64(len(p)))
	}
	for _, p := range last {
		size += len(p)
	}
	return slices.Concat([][]byte{binary.BigEndian.AppendUint64(front, uint64(size))}, parts, last)
}

// OpenPack finds the parts of the pack in r. what names the file in errors.
func OpenPack(what string, r io.ReaderAt, size int64) ([]*io.SectionReader, error) {
	front, err := ReadPart(io.NewSectionReader(r, 0, min(size, maxPackFront)), maxPackFront)
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w", what, err)
	}
	parts, total, err := Parts(what, r, front)
	if err == nil && total != size {
		return nil, fmt.Errorf("%w %s: it has %d bytes, and its parts take %d", wire.ErrMalformed, what, size, total)
	}
	return parts, err
}

// Parts is OpenPack for a pack of unknown size that starts with front. It also
// returns the size that the pack claims.
func Parts(what string, r io.ReaderAt, front []byte) (parts []*io.SectionReader, size int64, err error) {
	d := wire.NewReader(what, front)
	d.Version(packVersion)
	var count [1]byte
	d.Fixed(count[:])
	parts, size = make([]*io.SectionReader, count[0]), 2+8*int64(count[0])
	for i := range parts {
		var field [8]byte
		d.Fixed(field[:])
		n := binary.BigEndian.Uint64(field[:])
		if n > maxPart {
			d.Failf("part %d claims %d bytes", i, n)
			break
		}
		parts[i] = io.NewSectionReader(r, size, int64(n))
		size += int64(n)
	}
	return parts, size, d.Err()
}

// ReadPart returns all of a part that may have at most limit bytes.
func ReadPart(part *io.SectionReader, limit int64) ([]byte, error) {
	if part.Size() > limit {
		return nil, fmt.Errorf("a part of %d bytes is over the limit of %d", part.Size(), limit)
	}
	buf := make([]byte, part.Size())
	return buf, readAt(part, buf, 0)
}

// Slice returns the bytes of a part of a pack that is in memory, without copying.
func Slice(pack []byte, part *io.SectionReader) []byte {
	_, at, n := part.Outer()
	return pack[at : at+n : at+n]
}
