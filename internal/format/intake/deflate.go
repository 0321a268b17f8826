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
	nothingToUnpack method = iota // no header, or the data is encrypted or has a signature of its own
	stored
	deflated
	unsupported
)

// zipMethods is from PKWARE's APPNOTE, section 4.4.5. Deflate64, number 9, differs from deflate
// only in matches of 258 bytes or more, or from over 32 KiB back. It is searched up to the first of those.
// Data in bzip2, zstd and xz is found by its own signature.
var zipMethods = map[uint16]method{
	0: stored,
	8: deflated, 9: deflated,
	14: unsupported, 98: unsupported, // LZMA and PPMd
}

func unpackZip(m *member) bool {
	switch readZipHeader(m.in) {
	case stored:
		unpackGitObject(m)
	case deflated:
		m.copy(m.inflate())
	case unsupported:
		m.inner.finish(ErrUnsearchable)
	case nothingToUnpack:
	}
	return false
}

// readZipHeader reads a local file header: APPNOTE, section 4.3.7. A stored member needs no
// unpacking, since the layer around it searches its bytes.
func readZipHeader(r *bufio.Reader) method {
	const length, encrypted, newestVersion = 30, 1, 63
	header, err := r.Peek(length)
	if err != nil {
		return nothingToUnpack
	}
	field := func(at int) uint16 { return binary.LittleEndian.Uint16(header[at:]) }
	version, flags, m, name, extra := field(4), field(6), zipMethods[field(8)], field(26), field(28)
	// An unsupported method refuses the file, so such a header must be less likely to occur by chance.
	if flags&encrypted != 0 || m == unsupported && version > newestVersion {
		return nothingToUnpack
	}
	if _, err := r.Discard(length + int(name) + int(extra)); err != nil {
		return nothingToUnpack
	}
	return m
}
