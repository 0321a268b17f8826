package intake

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"math"

	"github.com/ulikunitz/xz/lzma"
)

const (
	sevenZipSignature     = "7z\xbc\xaf\x27\x1c"
	defaultLZMAProperties = 0x5d
	lzmaPropertiesLength  = 5 // that byte, and the size of the window
)

// A sevenZipHeader begins a file. It has the checksum of the index, and so tells one file from another.
type sevenZipHeader [32]byte

// unpack7z reads the streams that follow the first header of "7zFormat.txt". Their methods are named only
// at the end of the file, so it goes by their first bytes, and knows the two that 7-Zip has had as its default.
// A secondLook searches the rest.
func unpack7z(m *member) bool {
	var header sevenZipHeader
	if _, err := io.ReadFull(m.in, header[:]); err != nil || crc32.ChecksumIEEE(header[12:]) != binary.LittleEndian.Uint32(header[8:]) {
		return false
	}
	const startsLZMA, mostPerByte = 0, 8 << 10
	var zeros [16]byte // stored ones would decode as LZMA, very slowly; no encoder begins so
	bodyLength, indexLength := binary.LittleEndian.Uint64(header[12:]), binary.LittleEndian.Uint64(header[20:])
	look := m.outer.awaitIndex(header, m.position(), bodyLength, indexLength)
	for m.end = m.position() + bodyLength; m.position() < m.end; {
		look.tried = m.position()
		next, _ := m.in.Peek(len(zeros))
		if bytes.HasPrefix(zeros[:], next) { // or nothing is left
			break
		}
		if next[0] == startsLZMA {
			m.withWindow(min(m.end-m.position(), maxWindow/mostPerByte)*mostPerByte, m.copyLZMA)
			break
		}
		if !m.copyLZMA2(lzma.MaxDictCap, nil) {
			break
		}
	}
	return false
}

// copyLZMA unpacks a stream with the default properties. Nothing marks its end, so it goes on until it fails.
func (m *member) copyLZMA(window uint64) bool { return m.copyLZMAWith(defaultLZMAProperties, window) }

func (m *member) copyLZMAWith(properties byte, window uint64) bool {
	const unknownSize = math.MaxUint64
	window = max(window, lzma.MinDictCap)
	stream, err := newLZMAReader(m.in, properties, window, unknownSize)
	return err == nil && (m.copy(stream) || m.copy(io.LimitReader(stream, int64(window)))) // the error comes before the last output
}

// newLZMAReader unpacks a stream that has no header.
func newLZMAReader(packed *bufio.Reader, properties byte, window, size uint64) (io.Reader, error) {
	window = max(window, lzma.MinDictCap)
	header := binary.LittleEndian.AppendUint32([]byte{properties}, uint32(window))
	header = binary.LittleEndian.AppendUint64(header, size)
	in := struct {
		io.Reader
		io.ByteReader // all that the decoder calls after the header
	}{io.MultiReader(bytes.NewReader(header), packed), packed}
	return lzma.ReaderConfig{DictCap: int(window)}.NewReader(in)
}
