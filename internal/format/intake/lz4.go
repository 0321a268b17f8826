package intake

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"

	"github.com/pierrec/lz4/v4"
)

const lz4Signature = "\x04\x22\x4d\x18"

// unpackLZ4 reads one frame, as in "LZ4 Frame Format Description". The library's
// own reader would go on to the next, which the outer layer would then unpack a second time.
func unpackLZ4(m *member) bool {
	const version, hasBlockSums, hasSize, hasSum, hasDictionary = 1, 0x10, 0x08, 0x04, 0x01
	const stored, window, mostPerByte = 1 << 31, 64 << 10, 255
	var header struct {
		_                [len(lz4Signature)]byte
		Flags, BlockSize byte
	}
	if binary.Read(m.in, binary.LittleEndian, &header) != nil || header.Flags>>6 != version || header.BlockSize&^0x30 != 0x40 {
		return false
	}
	skipIf := func(flag byte, length int) {
		if header.Flags&flag != 0 {
			_, _ = m.in.Discard(length) // the next read fails too
		}
	}
	skipIf(hasSize, 8)
	skipIf(hasDictionary, 4)
	_, _ = m.in.Discard(1) // the header's checksum
	maxBlock := 1 << (8 + 2*(header.BlockSize>>4))
	var packed, buffer, recent []byte
	for m.inner.result == nil {
		var word uint32
		if binary.Read(m.in, binary.LittleEndian, &word) != nil || word&^stored > uint32(maxBlock) {
			return false
		} else if word == 0 {
			break
		}
		length := int(word &^ stored)
		packed = slices.Grow(packed[:0], length)[:length]
		if _, err := io.ReadFull(m.in, packed); err != nil {
			return false
		}
		block := packed
		if word&stored == 0 {
			buffer = slices.Grow(buffer, min(maxBlock, mostPerByte*length))
			n, err := lz4.UncompressBlockWithDict(packed, buffer[:cap(buffer)], recent)
			if err != nil {
				return false
			}
			block = buffer[:n]
		}
		m.copy(bytes.NewReader(block))
		recent = append(recent, block[max(len(block)-window, 0):]...)
		recent = slices.Delete(recent, 0, max(len(recent)-window, 0))
		skipIf(hasBlockSums, 4)
	}
	skipIf(hasSum, 4)
	return skipZstdMetadata(m.in) // the two formats have the same skippable frames
}
