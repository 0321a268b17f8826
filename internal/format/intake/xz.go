package intake

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"

	"github.com/ulikunitz/xz/lzma"
)

func xzFormat() format { return format{[]byte("\xfd7zXZ\x00"), unpackXZ, false} }

// unpackXZ reads the blocks of one stream, as in sections 2.1 and 3 of "The .xz File Format".
// The library's own reader of streams would allocate whatever window a block asks for, up to 4 GiB.
func unpackXZ(m *member) bool {
	header := make([]byte, 12)
	if _, err := io.ReadFull(m.in, header); err != nil || !endsWithItsCRC(header[6:]) {
		return false
	}
	checkLength := 0
	if check := int(header[7] & 0xf); check > 0 {
		checkLength = 4 << ((check - 1) / 3)
	}
	for {
		start := m.position()
		if next, err := m.in.Peek(1); err != nil || next[0] == 0 {
			return skipXZIndex(m)
		}
		wanted, deltas, ok := readXZBlockHeader(m.in)
		if !ok || !m.copyLZMA2(wanted, deltas) {
			return false
		}
		padding := int((start - m.position()) % 4)
		if _, err := m.in.Discard(padding + checkLength); err != nil {
			return false
		}
	}
}

// copyLZMA2 unpacks the data that comes next, and undoes delta filters with some distances. It reports whether it reached the end.
func (m *member) copyLZMA2(wanted uint64, deltas []byte) bool {
	return m.withWindow(min(wanted, sizeOfOnlyChunk(m.in)), func(window uint64) bool {
		data, err := lzma.Reader2Config{DictCap: max(int(window), lzma.MinDictCap)}.NewReader2(m.in)
		return err == nil && m.copy(undoDeltas(data, deltas))
	})
}

func undoDeltas(data io.Reader, distances []byte) io.Reader {
	for _, distance := range distances {
		data = &deltaReader{in: data, distance: distance}
	}
	return data
}

// A deltaReader undoes the filter of section 5.3.3. A distance of 0 stands for 256.
type deltaReader struct {
	in           io.Reader
	distance, at byte
	recent       [256]byte
}

func (d *deltaReader) Read(p []byte) (int, error) {
	n, err := d.in.Read(p)
	for i := range p[:n] {
		p[i] += d.recent[d.at-d.distance]
		d.recent[d.at] = p[i]
		d.at++
	}
	return n, err
}

// skipXZIndex reads what follows the last block: a zero, a count, two numbers for each block, padding, a checksum and the footer.
func skipXZIndex(m *member) bool {
	const footer = 12
	start := m.position()
	_, _ = m.in.Discard(1) // the next read fails too
	blocks, err := binary.ReadUvarint(m.in)
	for read := uint64(0); err == nil && read/2 < blocks; read++ {
		_, err = binary.ReadUvarint(m.in)
	}
	if err == nil {
		_, err = m.in.Discard(int((start-m.position())%4) + crc32.Size + footer)
	}
	return err == nil
}

// readXZBlockHeader returns the window that a block needs, and the distances of its delta filters.
// The last filter is always LZMA2. Those for machine code are not undone, since they leave text as it is.
func readXZBlockHeader(in *bufio.Reader) (window uint64, deltas []byte, ok bool) {
	const hasPackedSize, hasSize, deltaFilter = 0x40, 0x80, 3
	first, err := in.Peek(1)
	if err != nil {
		return 0, nil, false
	}
	header := make([]byte, 4*(int(first[0])+1))
	if _, err := io.ReadFull(in, header); err != nil || !endsWithItsCRC(header) {
		return 0, nil, false
	}
	flags, fields := header[1], bytes.NewBuffer(header[2:])
	number := func() uint64 { n, _ := binary.ReadUvarint(fields); return n }
	if flags&hasPackedSize != 0 {
		number()
	}
	size := uint64(lzma.MaxDictCap)
	if flags&hasSize != 0 {
		size = number()
	}
	var properties []byte
	for range flags&3 + 1 {
		filter := number()
		properties = fields.Next(int(min(number(), uint64(len(header)))))
		if filter == deltaFilter && len(properties) == 1 {
			deltas = append(deltas, properties[0]+1)
		}
	}
	if len(properties) != 1 {
		return 0, nil, false
	}
	stated, err := lzma.DecodeDictCap(properties[0])
	return min(uint64(stated), size), deltas, err == nil
}

// An LZMA2 chunk that begins a block has a header of this length, and at most 64 KiB of data.
const (
	lzma2Header   = 6
	maxLZMA2Chunk = lzma2Header + 64<<10
)

// sizeOfOnlyChunk returns what the LZMA2 data that comes next unpacks to if it is one chunk,
// and otherwise the largest window. That spares a small file the clearing of up to 64 MiB.
func sizeOfOnlyChunk(in *bufio.Reader) uint64 {
	const firstCompressed, end = 0xe0, 0
	header, err := in.Peek(lzma2Header)
	if err != nil || header[0] < firstCompressed {
		return lzma.MaxDictCap
	}
	size := uint64(header[0]&^firstCompressed)<<16 + uint64(binary.BigEndian.Uint16(header[1:])) + 1
	length := lzma2Header + int(binary.BigEndian.Uint16(header[3:])) + 1
	if chunk, err := in.Peek(length + 1); err != nil || chunk[length] != end {
		return lzma.MaxDictCap
	}
	return size
}

func endsWithItsCRC(header []byte) bool {
	end := len(header) - crc32.Size
	return crc32.ChecksumIEEE(header[:end]) == binary.LittleEndian.Uint32(header[end:])
}
