package intake

import (
	"bufio"
	"encoding/binary"
	"io"
	"math/bits"
	"strings"

	"github.com/klauspost/compress/zstd"
)

const (
	zstdSignature    = "\x28\xb5\x2f\xfd"
	zstdMinWindowLog = 10
)

func zstdFormat() format { return format{[]byte(zstdSignature), unpackZstd, false} }

// unpackZstd reads one frame: RFC 8878, section 3.1.1. It gives the decoder a header of its
// own making, which has our window and asks for no checksum.
func unpackZstd(m *member) bool {
	atStart := m.position() == 0
	h, ok := readZstdHeader(m.in)
	if !ok {
		return false
	}
	if h.DictionaryID != 0 && atStart {
		m.outer.cannotRead("zstd with a dictionary")
	}
	wanted := h.WindowSize
	if h.SingleSegment || h.HasFCS && h.FrameContentSize < wanted {
		wanted = h.FrameContentSize
	}
	wanted = 1 << min(max(bits.Len64(max(wanted, 1)-1), zstdMinWindowLog), 63)
	ended := m.withWindow(wanted, func(window uint64) bool {
		exponent := byte(bits.TrailingZeros64(window) - zstdMinWindowLog)
		header := strings.NewReader(zstdSignature + string([]byte{0, exponent << 3}))
		decoder, err := zstd.NewReader(io.MultiReader(header, &zstdBlocks{in: m.in}), zstd.WithDecoderConcurrency(1))
		if err != nil {
			return false
		}
		defer decoder.Close()
		return m.copy(decoder)
	})
	if ended && h.HasCheckSum {
		_, _ = m.in.Discard(4) // if the data ends here, no frame follows
	}
	return ended && skipZstdMetadata(m.in)
}

func readZstdHeader(in *bufio.Reader) (h zstd.Header, ok bool) {
	// Peeking no further than needed keeps up with the outer layer, which takeOverNext relies on.
	for length := len(zstdSignature) + 1; length <= zstd.HeaderMaxSize+1; length++ {
		start, err := in.Peek(length)
		if err != nil {
			break
		}
		if h.Decode(start) == nil {
			_, err := in.Discard(h.HeaderSize)
			return h, err == nil
		}
	}
	return h, false
}

// skipZstdMetadata passes over skippable frames, and reports whether any data follows them.
func skipZstdMetadata(in *bufio.Reader) bool {
	const skippable, length = 0x184d2a50, 8
	for {
		if magic, err := in.Peek(4); err != nil || binary.LittleEndian.Uint32(magic)&^0xf != skippable {
			return err == nil
		}
		header, err := in.Peek(length)
		if err == nil {
			_, err = in.Discard(length + int(binary.LittleEndian.Uint32(header[4:])))
		}
		if err != nil {
			return false
		}
	}
}

// zstdBlocks gives the blocks of one frame, and ends after the last.
type zstdBlocks struct {
	in   *bufio.Reader
	left int // bytes of the present block
	last bool
}

func (b *zstdBlocks) Read(p []byte) (int, error) {
	const headerLength, oneByteRepeated = 3, 1
	if b.left == 0 {
		if b.last {
			return 0, io.EOF
		}
		header, err := b.in.Peek(headerLength)
		if err != nil {
			return 0, io.ErrUnexpectedEOF
		}
		fields := int(header[0]) | int(header[1])<<8 | int(header[2])<<16
		size := fields >> 3
		if fields>>1&3 == oneByteRepeated {
			size = 1
		}
		b.left, b.last = headerLength+size, fields&1 != 0
	}
	n, err := b.in.Read(p[:min(len(p), b.left)])
	b.left -= n
	return n, err
}
