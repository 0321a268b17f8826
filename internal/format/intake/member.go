package intake

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"iter"
	"math/bits"
	"sync"

	"github.com/klauspost/compress/flate"

	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// A format is a kind of header that compressed data follows.
type format struct {
	signature []byte
	// unpack reads one stream, from its signature on. It reports whether a stream that
	// follows at once is to continue the same data, as with bgzip, pbzip2 and pzstd.
	unpack func(*member) (joins bool)
	// container means that the format holds several files. Any other compresses one stream of bytes.
	container bool
}

var formats []format

// words has the signature of each of formats, then the anchor of each of secretTexts, and then keys.SeedWords.
var words *sieve

func init() { // unpacking refers to formats, so an initializer would be a cycle
	formats = []format{
		{[]byte("\x1f\x8b\x08"), unpackGzip, false},
		{[]byte("PK\x03\x04"), unpackZip, true},
		bzip2Format(),
		zstdFormat(),
		xzFormat(),
		{[]byte(gitPackSignature), unpackGitPack, true},
		{[]byte(lz4Signature), unpackLZ4, false},
		{[]byte(sevenZipSignature), unpack7z, true},
	}
	formats = append(formats, unreadableFormats()...)
	var all [][]byte
	for _, f := range formats {
		all = append(all, f.signature)
	}
	for _, file := range secretTexts {
		all = append(all, file.anchor)
	}
	for _, word := range keys.SeedWords {
		all = append(all, []byte(word))
	}
	words = newSieve(all...)
}

// An inflater has the buffers of one open member.
type inflater struct {
	in    *bufio.Reader
	flate io.Reader
	out   [32 << 10]byte
}

var inflaters = sync.Pool{New: func() any {
	in := bufio.NewReaderSize(nil, maxLZMA2Chunk+1)
	return &inflater{in: in, flate: flate.NewReader(in)}
}}

// A member unpacks compressed data into a layer of its own. The decoder wants to pull its
// input, while a layer is pushed its bytes, so each member runs as a coroutine.
type member struct {
	*inflater
	outer   *layer
	inner   *layer
	sample  sample
	written uint64 // to inner
	offset  uint64 // in outer, of the start of pending
	end     uint64 // in outer, of the packed data, if a header gives that
	pending []byte
	ranOut  bool                // whether a read has met the end of outer
	wait    func(struct{}) bool // returns when there is more input, or false if none will come
	resume  func() (struct{}, bool)
	stop    func()
}

func openMember(outer *layer, f format, offset uint64) *member {
	m := &member{outer: outer, offset: offset, sample: sample{container: f.container}}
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
		m.ranOut = true
		return 0, io.EOF
	}
	n := copy(p, m.pending)
	m.pending, m.offset = m.pending[n:], m.offset+uint64(n)
	return n, nil
}

// position returns the offset in the outer layer of the next byte that m.in will give.
func (m *member) position() uint64 { return m.offset - uint64(m.in.Buffered()) }

// isCutShort reports whether the decoder has used up an input that stops before its stated end.
func (m *member) isCutShort() bool { return m.ranOut && m.in.Buffered() == 0 && m.offset < m.end }

// unpack runs until the member ends or fails to decode. Failing is no error: any data may
// have a signature by chance.
func (m *member) unpack(f format) {
	m.inflater = inflaters.Get().(*inflater)
	defer inflaters.Put(m.inflater)
	m.in.Reset(m)
	defer m.in.Reset(nil)
	m.inner = &layer{search: m.outer.search}
	defer m.inner.end()
	start := m.offset
	m.sample.isFile = start == 0 && m.outer.open == 1
	m.unpackStreams(f)
	m.inner.spend(int(m.position() - start))
}

// unpackStreams reads the stream that comes next, and those that continue it.
func (m *member) unpackStreams(f format) {
	for joined := true; joined; {
		joined = f.unpack(m) && m.takeOverNext(f.signature)
	}
}

// inflate returns a reader of the deflate stream that comes next.
func (m *member) inflate() io.Reader {
	_ = m.flate.(flate.Resetter).Reset(m.in, nil) // it never fails
	return m.flate
}

// copy writes a stream to the inner layer, and reports whether it reached the end.
func (m *member) copy(unpacked io.Reader) bool {
	var err error
	for err == nil && m.inner.result == nil {
		var n int
		n, err = unpacked.Read(m.out[:])
		m.written += uint64(n)
		if m.sample.add(m.out[:n]); m.sample.isDataFile() {
			m.inner.data = true
		}
		m.inner.write(m.out[:n])
		m.inner.spend(n)
	}
	return errors.Is(err, io.EOF)
}

// withWindow runs decode with the window that a stream asks for, or a smaller one if memory is
// short. The window is how far back a stream may refer to its own output, in bytes.
// If a stream fails after it has outgrown a smaller window, the rest of it cannot be searched.
// Bytes that have a signature by chance fail long before that.
func (m *member) withWindow(wanted uint64, decode func(window uint64) (ended bool)) bool {
	s, before := m.outer.search, m.written
	free := windowMemory - min(s.windows, windowMemory)
	window := min(wanted, maxWindow, max(minWindow, uint64(1)<<bits.Len64(free)/2)) // a power of two, up to what is free
	s.windows += window
	ended := decode(window)
	s.windows -= window
	if !ended && !m.isCutShort() && window < wanted && m.written-before > window/2 { // a decoder may hold back its last output
		s.finish(ErrUnsearchable)
	}
	return ended
}

// takeOverNext reports whether a signature comes next. If so, it tells the outer layer
// not to open a member there as well.
func (m *member) takeOverNext(signature []byte) bool {
	if next, _ := m.in.Peek(len(signature)); !bytes.Equal(next, signature) {
		return false
	}
	if m.outer.continued == nil {
		m.outer.continued = map[uint64]bool{}
	}
	m.outer.continued[m.position()] = true
	return true
}
