package intake

import (
	"bufio"
	"io"
	"math"
	"math/bits"
	"slices"
	"strings"
)

// The end of a 7z file has its index, which "7zFormat.txt" calls its header. These are the IDs of its parts.
const (
	idEnd           = 0x00
	idHeader        = 0x01
	idMainStreams   = 0x04
	idFiles         = 0x05
	idPackInfo      = 0x06
	idUnpackInfo    = 0x07
	idSize          = 0x09
	idCRC           = 0x0a
	idFolder        = 0x0b
	idUnpackSize    = 0x0c
	idEncodedHeader = 0x17
)

// The IDs of methods, from "Methods.txt".
const (
	methodCopy      = "\x00"
	methodBzip2     = "\x04\x02\x02"
	methodDeflate64 = "\x04\x01\x09"
	methodAES       = "\x06\xf1\x07\x01"
	methodDelta     = "\x03"
	methodLZMA      = "\x03\x01\x01"
	methodLZMA2     = "\x21"
	methodDeflate   = "\x04\x01\x08"
)

const (
	// maxStreams and maxCoders bound the memory for an index, at about 100 MiB. The second is 7-Zip's own limit.
	maxStreams = 1 << 20
	maxCoders  = 64
)

// A packedStream is a run of a 7z file's bytes, with the first step of unpacking it.
type packedStream struct {
	offset, length     uint64 // from the end of the file's first header
	method, properties string
	size               uint64 // after that step
	deltas             []byte // the distances of the delta filters that follow it
	packedAgain        bool   // whether a later step is more than a filter
}

// An indexReader reads an index as far as it describes the streams. After an error it gives zeros, which end every list.
type indexReader struct {
	in *bufio.Reader
	// bad means that the index is malformed or cut short, and tooLong that it lists over maxStreams.
	bad, tooLong bool
}

func (r *indexReader) byte() byte {
	b, err := r.in.ReadByte()
	if r.bad = r.bad || err != nil; r.bad {
		return 0
	}
	return b
}

func (r *indexReader) expect(id byte) {
	if r.byte() != id {
		r.bad = true
	}
}

// number reads a UINT64. The leading ones of its first byte count the bytes that follow, which are the low ones.
func (r *indexReader) number() (n uint64) {
	first := r.byte()
	for i := range 8 {
		mask := byte(0x80) >> i
		if first&mask == 0 {
			return n | uint64(first&(mask-1))<<(8*i)
		}
		n |= uint64(r.byte()) << (8 * i)
	}
	return n
}

// upTo reads a number that must not be over most.
func (r *indexReader) upTo(most int) int {
	n := r.number()
	if r.bad = r.bad || n > uint64(most); r.bad {
		return 0
	}
	return int(n)
}

func (r *indexReader) text(length int) string {
	text := make([]byte, length)
	_, err := io.ReadFull(r.in, text)
	r.bad = r.bad || err != nil
	return string(text)
}

// streams reads "PackInfo" and "Coders Info". It returns nil if they are malformed.
func (r *indexReader) streams() []packedStream {
	streams := r.packInfo()
	r.expect(idUnpackInfo)
	r.expect(idFolder)
	count := r.upTo(len(streams))
	r.expect(0) // the folders are not in a stream of their own
	var folders []folder
	for rest := streams; len(folders) < count && !r.bad; {
		folders = append(folders, r.folder(rest))
		rest = rest[len(folders[len(folders)-1].coderOf):]
	}
	r.expect(idUnpackSize)
	rest := streams
	for _, f := range folders {
		for coder := range f.coders {
			size := r.number()
			for i := range f.coderOf {
				if f.coderOf[i] == coder {
					rest[i].size = size
				}
			}
		}
		rest = rest[len(f.coderOf):]
	}
	if r.bad {
		return nil
	}
	return streams
}

func (r *indexReader) packInfo() (streams []packedStream) {
	r.expect(idPackInfo)
	offset, count := r.number(), r.number()
	r.expect(idSize)
	for ; count > 0 && !r.bad; count-- {
		if len(streams) == maxStreams {
			r.bad, r.tooLong = true, true
			return nil
		}
		length := r.number()
		streams, offset = append(streams, packedStream{offset: offset, length: length}), offset+length
	}
	id := r.byte()
	if id == idCRC {
		r.skipDigests(len(streams))
		id = r.byte()
	}
	r.bad = r.bad || id != idEnd
	return streams
}

func (r *indexReader) skipDigests(count int) {
	const digestLength = 4
	defined := count
	if allDefined := r.byte(); allDefined == 0 {
		defined = 0
		for _, flags := range []byte(r.text((count + 7) / 8)) {
			defined += bits.OnesCount8(flags)
		}
	}
	_, _ = r.in.Discard(digestLength * defined) // the next read fails too
}

// isFilter reports whether a method compresses nothing. Those for machine code leave text as it is.
func isFilter(method string) bool {
	const branches, arm64, riscV = "\x03\x03", "\x0a", "\x0b"
	return method == methodCopy || method == methodDelta || method == arm64 || method == riscV || strings.HasPrefix(method, branches)
}

// A folder is a chain or tree of coders, each with one output, that unpacks one or more streams together.
type folder struct {
	coders  int
	coderOf []int // for each of its streams
}

// folder reads one, and gives their methods to as many of the streams as it takes.
func (r *indexReader) folder(streams []packedStream) folder {
	const idLength, hasSeveralInputs, hasProperties = 0x0f, 0x10, 0x20
	var coders []packedStream
	var coderOfInput []int
	var deltas []byte
	packings := 0
	for i := range r.upTo(maxCoders) {
		flags, inputs := r.byte(), 1
		c := packedStream{method: r.text(int(flags & idLength))}
		if flags&hasSeveralInputs != 0 {
			inputs = r.upTo(maxCoders)
			r.expect(1) // outputs
		}
		if flags&hasProperties != 0 {
			c.properties = r.text(r.upTo(math.MaxUint8))
		}
		if c.method == methodDelta && len(c.properties) == 1 {
			deltas = append(deltas, c.properties[0]+1)
		}
		if !isFilter(c.method) {
			packings++
		}
		coders, coderOfInput = append(coders, c), append(coderOfInput, slices.Repeat([]int{i}, inputs)...)
	}
	count := len(coderOfInput) - (len(coders) - 1) // the other inputs are outputs of coders
	if r.bad = r.bad || len(coders) == 0 || count < 1 || count > len(streams); r.bad {
		return folder{}
	}
	bound := make([]bool, len(coderOfInput))
	for range len(coders) - 1 {
		bound[r.upTo(len(bound)-1)] = true
		r.number() // the output
	}
	f := folder{coders: len(coders)}
	for i := range count {
		input := slices.Index(bound, false) // the only one is not listed
		if count > 1 {
			input = r.upTo(len(bound) - 1)
		}
		c := coders[coderOfInput[input]]
		streams[i].method, streams[i].properties, streams[i].deltas = c.method, c.properties, deltas
		streams[i].packedAgain = packings > count || count == 1 && packings == 1 && isFilter(c.method)
		f.coderOf = append(f.coderOf, coderOfInput[input])
	}
	return f
}
