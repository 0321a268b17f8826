package intake

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/bzip2"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/ulikunitz/xz/lzma"
)

const (
	// maxKept is how much of the end of a 7z file is kept in memory, if the file cannot be read again.
	// 7-Zip puts what is added to a file after the other streams with the same filter, so mostly at its end.
	maxKept = 16 << 20
	// indexWindow is the most that is allocated to unpack an index. 7-Zip packs those with 1 MiB.
	indexWindow = 16 << 20
)

// A secondLook waits until the index of a 7z file has passed, and then searches the streams that unpack7z could not find or read.
// Its offsets are those of its layer.
type secondLook struct {
	header           sevenZipHeader
	body, index, end uint64
	// tried is where the last stream begins that unpack7z has come to.
	tried uint64
	// kept has the bytes from keptFrom on that have passed. That is the end if the layer can be read again.
	kept     []byte
	keptFrom uint64
}

// awaitIndex begins a second look. Its body must not begin before the bytes that are being written.
func (l *layer) awaitIndex(header sevenZipHeader, body, bodyLength, indexLength uint64) *secondLook {
	s := &secondLook{header: header, body: body, index: body + bodyLength, end: body + bodyLength + indexLength, tried: body}
	if max(bodyLength, indexLength) > math.MaxInt64/4 || indexLength == 0 {
		return s
	}
	if s.keptFrom = s.end; l.again == nil {
		s.keptFrom -= min(s.end-body, maxKept, (windowMemory-min(l.windows, windowMemory))/2)
	}
	l.windows += s.end - s.keptFrom
	l.looks = append(l.looks, s)
	if len(l.looks) > maxOpen {
		l.finish(ErrUnsearchable)
	}
	return s
}

// pass takes the bytes that are being written to l, and reports whether the look is over.
func (s *secondLook) pass(l *layer, p []byte) (over bool) {
	passed := l.offset + uint64(len(p))
	if from, to := max(s.keptFrom, l.offset), min(s.end, passed); from < to {
		s.kept = append(s.kept, p[from-l.offset:to-l.offset]...)
	}
	if passed < s.end {
		return false
	}
	for _, stream := range s.streams(l) {
		switch {
		case l.result != nil || stream.method == methodAES:
		case stream.packedAgain || stream.unpacker() == nil && !isFilter(stream.method):
			l.cannotRead(fmt.Sprintf("a 7z archive with compression method %x", stream.method))
		case stream.unpacker() != nil && !s.hasTried(stream):
			s.search(l, stream)
		}
	}
	s.free(l)
	return true
}

func (s *secondLook) free(l *layer) { l.windows -= s.end - s.keptFrom }

func (s *secondLook) hasTried(p packedStream) bool {
	isDefault := p.method == methodLZMA2 || p.method == methodLZMA && p.properties[0] == defaultLZMAProperties
	return isDefault && len(p.deltas) == 0 && s.body+p.offset <= s.tried
}

// read returns a part of the file. That is empty if it lies outside the file, or was not kept.
func (s *secondLook) read(l *layer, offset, length uint64) io.Reader {
	switch start := s.body + offset; {
	case offset > s.end-s.body || length > s.end-start:
	case l.again != nil:
		return reread{io.NewSectionReader(l.again, int64(start), int64(length)), l.search}
	case start >= s.keptFrom:
		return bytes.NewReader(s.kept[start-s.keptFrom:][:length])
	default:
		l.cannotRead("a long 7z archive that would have to be read twice")
	}
	return bytes.NewReader(nil)
}

// A reread ends the search if it fails, since the bytes that it has not given may hold a key.
type reread struct {
	io.Reader
	search *search
}

func (r reread) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if err != nil && err != io.EOF {
		r.search.finish(err)
	}
	return n, err
}

// streams returns those that the index lists, or none if that is encrypted or cannot be read.
func (s *secondLook) streams(l *layer) (streams []packedStream) {
	r := &indexReader{in: bufio.NewReader(s.read(l, s.index-s.body, s.end-s.index))}
	id := r.byte()
	if id == idEncodedHeader {
		packed := r.streams()
		if len(packed) == 1 && packed[0].method == methodAES {
			l.noteIndex(s.header, true)
			return nil
		}
		index := &io.LimitedReader{R: s.unpackIndex(l, packed), N: int64(min(l.budget, math.MaxInt64))}
		defer func(limit int64) { l.spend(int(limit - index.N)) }(index.N)
		r.in = bufio.NewReader(index)
		id = r.byte()
	}
	r.bad = r.bad || id != idHeader
	switch r.byte() {
	case idMainStreams:
		streams = r.streams()
	case idFiles, idEnd: // it has only empty files, or none
	default:
		r.bad = true
	}
	if r.tooLong {
		l.finish(ErrUnsearchable)
	}
	l.noteIndex(s.header, !r.bad)
	return streams
}

// unpackIndex returns what the stream of a packed index gives. That is empty if it cannot be unpacked.
func (s *secondLook) unpackIndex(l *layer, packed []packedStream) io.Reader {
	if len(packed) != 1 {
		return bytes.NewReader(nil)
	}
	p := packed[0]
	in, window := bufio.NewReader(s.read(l, p.offset, p.length)), max(min(p.size, indexWindow), lzma.MinDictCap)
	l.spend(int(window))
	var index io.Reader
	err := errors.ErrUnsupported
	switch {
	case p.method == methodLZMA && len(p.properties) == lzmaPropertiesLength:
		index, err = newLZMAReader(in, p.properties[0], window, p.size)
	case p.method == methodLZMA2:
		index, err = lzma.Reader2Config{DictCap: int(window)}.NewReader2(in)
	}
	if err != nil {
		return bytes.NewReader(nil)
	}
	return index
}

// search unpacks one stream, as a member of l.
func (s *secondLook) search(l *layer, p packedStream) {
	if l.open == maxOpen {
		l.finish(ErrUnsearchable)
		return
	}
	packed, buffer := s.read(l, p.offset, p.length), make([]byte, min(max(p.length, 1), 64<<10))
	n, _ := packed.Read(buffer)
	if n == 0 {
		return
	}
	m := openMember(l, format{unpack: p.unpacker(), container: true}, s.body+p.offset)
	defer m.stop()
	for n > 0 && m.feed(buffer[:n]) {
		n, _ = packed.Read(buffer)
	}
}

// unpacker returns nil for a stream that is stored, or has a method that the search does not know.
func (p packedStream) unpacker() func(*member) bool {
	var unpack func(*member)
	switch {
	case p.method == methodLZMA && len(p.properties) == lzmaPropertiesLength:
		unpack = func(m *member) {
			m.inner.spend(int(min(p.lzmaWindow(), maxWindow))) // a false size must not be free
			m.withWindow(p.lzmaWindow(), func(window uint64) bool {
				data, err := newLZMAReader(m.in, p.properties[0], window, p.size)
				return err == nil && m.copy(undoDeltas(data, p.deltas))
			})
		}
	case p.method == methodLZMA2 && len(p.properties) == 1:
		stated, _ := lzma.DecodeDictCap(p.properties[0])
		wanted := min(uint64(cmp.Or(stated, lzma.MaxDictCap)), p.size)
		unpack = func(m *member) {
			m.inner.spend(int(min(wanted, maxWindow)))
			m.copyLZMA2(wanted, p.deltas)
		}
	case p.method == methodDeflate:
		unpack = func(m *member) { m.copy(undoDeltas(m.inflate(), p.deltas)) }
	case p.method == methodDeflate64:
		unpack = func(m *member) { m.copyDeflate64(p.deltas) }
	case p.method == methodBzip2:
		unpack = func(m *member) { m.copy(undoDeltas(bzip2.NewReader(m.in), p.deltas)) }
	case isFilter(p.method) && len(p.deltas) > 0:
		unpack = func(m *member) { m.copy(undoDeltas(m.in, p.deltas)) }
	default:
		return nil
	}
	return func(m *member) bool { unpack(m); return false }
}

// lzmaWindow returns how far back a stream of LZMA can refer.
func (p packedStream) lzmaWindow() uint64 {
	return min(uint64(binary.LittleEndian.Uint32([]byte(p.properties[1:]))), p.size)
}
