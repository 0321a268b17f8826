package intake

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"sync"

	"github.com/klauspost/compress/flate"
)

// A format is a kind of header that compressed data follows.
type format struct {
	signature []byte
	// readHeader reads the header, and says how the data after it is compressed.
	readHeader func(*bufio.Reader) method
	// joins means that consecutive members are one stream, as bgzip writes it.
	joins bool
}

var formats = []format{
	{signature: []byte("\x1f\x8b\x08"), readHeader: readGzipHeader, joins: true},
	{signature: []byte("PK\x03\x04"), readHeader: readZipHeader},
}

// A method is a kind of compression.
type method int

const (
	nothingToUnpack method = iota // the bytes were no header, or the data is stored or encrypted
	deflated
	bzipped
	unsupported
)

// zipMethods is from PKWARE's APPNOTE, section 4.4.5. Deflate64, number 9, differs from deflate
// only in matches of 258 bytes or more, or from over 32 KiB back. It is searched up to the first of those.
var zipMethods = map[uint16]method{
	8: deflated, 9: deflated, 12: bzipped,
	14: unsupported, 93: unsupported, 95: unsupported, 98: unsupported, // LZMA, zstd, xz and PPMd
}

// gzipTrailer is the length of the checksum and size that end a gzip member.
const gzipTrailer = 8

// readGzipHeader follows RFC 1952, section 2.3. Unlike compress/gzip it ignores
// checksums, since a key in a damaged file is still a key.
func readGzipHeader(r *bufio.Reader) method {
	const hasChecksum, hasExtra, hasName, hasComment, reserved = 2, 4, 8, 16, 0xe0
	header, err := r.Peek(12)
	if err != nil || header[3]&reserved != 0 {
		return nothingToUnpack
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
	if err != nil {
		return nothingToUnpack
	}
	return deflated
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

// An inflater has the buffers of one open member.
type inflater struct {
	in    *bufio.Reader
	flate io.Reader
	out   [32 << 10]byte
}

var inflaters = sync.Pool{New: func() any {
	in := bufio.NewReader(nil)
	return &inflater{in: in, flate: flate.NewReader(in)}
}}

// A member unpacks compressed data into a layer of its own. The decoder wants to pull its
// input, while a layer is pushed its bytes, so each member runs as a coroutine.
type member struct {
	outer   *layer
	offset  uint64 // in outer, of the start of pending
	pending []byte
	wait    func(struct{}) bool // returns when there is more input, or false if none will come
	resume  func() (struct{}, bool)
	stop    func()
}

func openMember(outer *layer, f format, offset uint64) *member {
	m := &member{outer: outer, offset: offset}
	m.resume, m.stop = iter.Pull(func(wait func(struct{}) bool) {
		m.wait = wait
		outer.open++
		m.unpack(f)
		outer.open--
	})
	return m
}

// feed gives the member its next bytes, and reports whether it is still open.
func (m *member) feed(p []byte) bool {
	m.pending = p
	_, open := m.resume()
	return open
}

// Read gives the decoder what was fed.
func (m *member) Read(p []byte) (int, error) {
	if m.outer.result != nil || len(m.pending) == 0 && !m.wait(struct{}{}) {
		return 0, io.EOF
	}
	n := copy(p, m.pending)
	m.pending, m.offset = m.pending[n:], m.offset+uint64(n)
	return n, nil
}

// position returns the offset in the outer layer of the next byte that in will give.
func (m *member) position(in *bufio.Reader) uint64 { return m.offset - uint64(in.Buffered()) }

// unpack runs until the member ends or fails to decode. Failing is no error: any data may
// have a signature by chance.
func (m *member) unpack(f format) {
	z := inflaters.Get().(*inflater)
	defer inflaters.Put(z)
	z.in.Reset(m)
	defer z.in.Reset(nil)
	inner := &layer{search: m.outer.search}
	defer inner.end()
	start := m.offset
	defer func() { inner.spend(int(m.position(z.in) - start)) }()
	for {
		var unpacked io.Reader
		switch f.readHeader(z.in) {
		case deflated:
			unpacked = z.flate
			_ = z.flate.(flate.Resetter).Reset(z.in, nil) // it never fails
		case bzipped:
			unpacked = bzip2.NewReader(z.in)
		case unsupported:
			inner.finish(ErrUnsearchable)
			return
		case nothingToUnpack:
			return
		}
		if !z.copy(inner, unpacked) || !f.joins || !m.takeOverNext(z.in, f) {
			return
		}
	}
}

// copy writes a stream to a layer, and reports whether it reached the end.
func (z *inflater) copy(into *layer, unpacked io.Reader) bool {
	var err error
	for err == nil && into.result == nil {
		var n int
		n, err = unpacked.Read(z.out[:])
		into.write(z.out[:n])
		into.spend(n)
	}
	return errors.Is(err, io.EOF)
}

// takeOverNext reports whether another gzip member follows at once. If so, it tells the
// outer layer not to open that one as well.
func (m *member) takeOverNext(in *bufio.Reader, f format) bool {
	if _, err := in.Discard(gzipTrailer); err != nil {
		return false
	}
	if next, _ := in.Peek(len(f.signature)); !bytes.Equal(next, f.signature) {
		return false
	}
	if m.outer.continued == nil {
		m.outer.continued = map[uint64]bool{}
	}
	m.outer.continued[m.position(in)] = true
	return true
}
