package intake

import (
	"bufio"
	"encoding/binary"
	"fmt"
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

// The methods of a zip file's members, from PKWARE's APPNOTE, section 4.4.5.
const (
	zipStored    = 0
	zipDeflate   = 8
	zipDeflate64 = 9
	zipBzip2     = 12
	zipLZMA      = 14
	zipOldZstd   = 20
	zipZstd      = 93
	zipXZ        = 95
	zipLast      = 99
)

func unpackZip(m *member) bool {
	method, ok := readZipHeader(m.in)
	if !ok {
		return false
	}
	switch method {
	case zipStored:
		if next, _ := m.in.Peek(1); string(next) == string(rune(defaultLZMAProperties)) {
			return unpackLZMAFile(m)
		}
		unpackGitObject(m)
	case zipDeflate:
		m.copy(m.inflate())
	case zipDeflate64:
		m.copyDeflate64(nil)
	case zipLZMA:
		unpackZippedLZMA(m)
	case zipBzip2, zipOldZstd, zipZstd, zipXZ: // these have signatures, by which the outer layer finds them
	default:
		m.outer.cannotRead(fmt.Sprintf("a zip archive with compression method %d", method))
	}
	return false
}

// copyDeflate64 reads data as deflate, from which it differs only in matches of 258 bytes or more, or from over 32 KiB back.
func (m *member) copyDeflate64(deltas []byte) {
	if !m.copy(undoDeltas(m.inflate(), deltas)) {
		m.outer.cannotRead("data in Deflate64")
	}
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
	if binary.Read(m.in, binary.LittleEndian, &header) != nil || header.Length != lzmaPropertiesLength {
		return
	}
	m.withWindow(uint64(header.Window), func(window uint64) bool {
		m.copyLZMAWith(header.Properties, window)
		return true
	})
}

// readZipHeader reads a local file header: APPNOTE, section 4.3.7. It fails for a member that is encrypted, and for bytes
// that have the signature by chance. A stored member needs no unpacking, since the layer around it searches its bytes.
func readZipHeader(r *bufio.Reader) (method uint16, ok bool) {
	const length, encrypted, lastVersion = 30, 1, 63
	header, err := r.Peek(length)
	if err != nil {
		return 0, false
	}
	field := func(at int) uint16 { return binary.LittleEndian.Uint16(header[at:]) }
	version, flags, method, name, extra := field(4), field(6), field(8), field(26), field(28)
	plausible := method == zipStored || method == zipDeflate || method <= zipLast && version&0xff >= 10 && version&0xff <= lastVersion && name > 0
	if flags&encrypted != 0 || !plausible {
		return 0, false
	}
	_, err = r.Discard(length + int(name) + int(extra))
	return method, err == nil
}
