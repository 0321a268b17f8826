package intake

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"sync"

	"github.com/klauspost/compress/flate"
)

// A format is a kind of header that deflated data follows.
type format struct {
	signature []byte
	// skipHeader reads the header, and reports whether deflated data follows it.
	skipHeader func(*bufio.Reader) bool
	// joins means that consecutive members are one stream, as bgzip writes it.
	joins bool
}

var formats = []format{
	{signature: []byte("\x1f\x8b\x08"), skipHeader: skipGzipHeader, joins: true},
	{signature: []byte("PK\x03\x04"), skipHeader: skipZipHeader},
}

// gzipTrailer is the length of the checksum and size that end a gzip member.
const gzipTrailer = 8

// skipGzipHeader follows RFC 1952, section 2.3. Unlike compress/gzip it ignores
// checksums, since a key in a damaged file is still a key.
func skipGzipHeader(r *bufio.Reader) bool {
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

// skipZipHeader reads a local file header: PKWARE's APPNOTE, section 4.3.7. A stored
// member needs no unpacking, since the layer around it searches its bytes.
func skipZipHeader(r *bufio.Reader) bool {
	const length, deflated = 30, 8
	header, err := r.Peek(length)
	if err != nil || binary.LittleEndian.Uint16(header[8:]) != deflated {
		return false
	}
	name, extra := binary.LittleEndian.Uint16(header[26:]), binary.LittleEndian.Uint16(header[28:])
	_, err = r.Discard(length + int(name) + int(extra))
	return err == nil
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

// A member unpacks deflated data into a layer of its own. The decoder wants to pull its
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
	for f.skipHeader(z.in) {
		if !z.inflate(inner) || !f.joins || !m.takeOverNext(z.in, f) {
			return
		}
	}
}

// inflate unpacks one deflate stream into a layer, and reports whether it reached the end.
func (z *inflater) inflate(into *layer) bool {
	err := z.flate.(flate.Resetter).Reset(z.in, nil)
	for err == nil && into.result == nil {
		var n int
		n, err = z.flate.Read(z.out[:])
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
