package intake

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"math/bits"

	"github.com/ulikunitz/xz/lzma"
)

// unpackLZMAFile reads the format of .lzma files, as in "lzma-file-format.txt" of XZ Utils. That has no signature,
// so it takes only a header such as encoders write: the default properties, a round window, and a likely size or none.
func unpackLZMAFile(m *member) bool {
	const length, unknownSize, largest = 13, math.MaxUint64, 1 << 48
	var zeros [5]byte // they would decode, very slowly, and no encoder begins with so many
	header, err := m.in.Peek(length + len(zeros))
	if err != nil {
		return false
	}
	wanted, size, start := uint64(binary.LittleEndian.Uint32(header[1:])), binary.LittleEndian.Uint64(header[5:]), header[length:]
	isRound := wanted >= lzma.MinDictCap && wanted>>bits.TrailingZeros64(wanted) <= 3
	if !isRound || size == 0 || size > largest && size != unknownSize || start[0] != 0 || bytes.Equal(start, zeros[:]) {
		return false
	}
	_, _ = m.in.Discard(length) // it has been peeked at
	switch err := tryLZMA(m.in, size); {
	case errors.Is(err, io.EOF):
		wanted = lzma.MinDictCap
	case err != nil && !errors.Is(err, io.ErrUnexpectedEOF):
		return false
	}
	m.withWindow(min(wanted, size), func(window uint64) bool {
		stream, err := newLZMAReader(m.in, defaultLZMAProperties, window, size)
		return err == nil && m.copy(stream)
	})
	return false
}

// tryLZMA decodes the start of a stream with the smallest window, and consumes nothing. The stated window takes up to 128 MiB,
// which is too much for each row of a table that looks like a header. It returns io.EOF if the whole stream fits the small one.
func tryLZMA(in *bufio.Reader, size uint64) error {
	start, _ := in.Peek(tarBlock) // the file may be shorter
	stream, err := newLZMAReader(bufio.NewReader(bytes.NewReader(start)), defaultLZMAProperties, lzma.MinDictCap, size)
	if err == nil {
		_, err = io.CopyN(io.Discard, stream, lzma.MinDictCap/2) // the decoder reads ahead, but not past its window
	}
	return err
}
