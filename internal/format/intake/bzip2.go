package intake

import (
	"compress/bzip2"
	"io"
)

const bzip2Signature = "BZh"

func bzip2Format() format { return format{[]byte(bzip2Signature), unpackBzip2, false} }

func unpackBzip2(m *member) bool {
	if !m.atBzip2Header() {
		return false
	}
	m.copy(bzip2.NewReader(bzip2Stream{m, m.position()}))
	return true
}

// atBzip2Header reports whether the signature, which comes next, is followed by a block
// size and the magic number of a block.
func (m *member) atBzip2Header() bool {
	header, err := m.in.Peek(10)
	return err == nil && '1' <= header[3] && header[3] <= '9' && string(header[4:]) == "1AY&SY"
}

// A bzip2Stream ends where the next stream begins. The decoder would read on by itself, and
// the outer layer would then unpack each stream a second time.
type bzip2Stream struct {
	*member
	start uint64
}

// ReadByte is all that the decoder calls.
func (s bzip2Stream) ReadByte() (byte, error) {
	b, err := s.in.ReadByte()
	if err != nil || b != bzip2Signature[0] || s.position() == s.start+1 {
		return b, err
	}
	_ = s.in.UnreadByte() // it never fails after a read
	if s.takeOverNext([]byte(bzip2Signature)) && s.atBzip2Header() {
		return 0, io.EOF
	}
	return s.in.ReadByte()
}
