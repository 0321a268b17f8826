package intake

import (
	"bufio"
	"encoding/binary"
)

// gzipTrailer is the length of the checksum and size that end a gzip member.
const gzipTrailer = 8

func unpackGzip(m *member) bool {
	if !readGzipHeader(m.in) || !m.copy(m.inflate()) {
		return false
	}
	_, err := m.in.Discard(gzipTrailer)
	return err == nil
}

// readGzipHeader follows RFC 1952, section 2.3. Unlike compress/gzip it ignores
// checksums, since a key in a damaged file is still a key.
func readGzipHeader(r *bufio.Reader) bool {
	const hasChecksum, hasExtra, hasName, hasComment, reserved = 2, 4, 8, 16, 0xe0
	header, err := r.Peek(12)
	if err != nil || header[3]&reserved != 0 {
		return false
	}
	flags, length := header[3], 10
	if flags&hasExtra != 0 {
		length += 2 + int(binary.LittleEndian.Uint16(header[10:]))
	}
	_, err = r.Discard(length)
	for _, text := range []byte{hasName, hasComment} {
		if err == nil && flags&text != 0 {
			_, err = r.ReadSlice(0)
		}
	}
	if err == nil && flags&hasChecksum != 0 {
		_, err = r.Discard(2)
	}
	return err == nil
}

// A method is a kind of compression in a zip file.
type method int

const (
	nothingToUnpack method = iota // no header, or the data is encrypted, has an unknown method or has a signature of its own
	stored
	deflated
	lzmaPacked
)

// zipMethods is from PKWARE's APPNOTE, section 4.4.5. Deflate64, number 9, differs from deflate
// only in matches of 258 bytes or more, or from over 32 KiB back. It is searched up to the first of those.
// Data in bzip2, zstd and xz is found by its own signature.
var zipMethods = map[uint16]method{
	0: stored,
	8: deflated, 9: deflated,
	14: lzmaPacked,
}

func unpackZip(m *member) bool {
	switch readZipHeader(m.in) {
	case stored:
		unpackGitObject(m)
	case deflated:
		m.copy(m.inflate())
	case lzmaPacked:
		unpackZippedLZMA(m)
	case nothingToUnpack:
	}
	return false
}

// unpackZippedLZMA reads the header of APPNOTE, section 5.8.8, and the stream after it. A stream
// need not mark its end, so its failure shows nothing, and never refuses the file.
func unpackZippedLZMA(m *member) {
	var header struct {
		_          uint16
		Length     uint16
		Properties byte
		Window     uint32
	}
	if binary.Read(m.in, binary.LittleEndian, &header) != nil || header.Length != 5 || header.Properties != defaultLZMAProperties {
		return
	}
	m.withWindow(uint64(header.Window), func(window uint64) bool {
		m.copyLZMA(window)
		return true
	})
}

// readZipHeader reads a local file header: APPNOTE, section 4.3.7. A stored member needs no
// unpacking, since the layer around it searches its bytes.
func readZipHeader(r *bufio.Reader) method {
	const length, encrypted = 30, 1
	header, err := r.Peek(length)
	if err != nil {
		return nothingToUnpack
	}
	field := func(at int) uint16 { return binary.LittleEndian.Uint16(header[at:]) }
	flags, m, name, extra := field(6), zipMethods[field(8)], field(26), field(28)
	if flags&encrypted != 0 {
		return nothingToUnpack
	}
	if _, err := r.Discard(length + int(name) + int(extra)); err != nil {
		return nothingToUnpack
	}
	return m
}
