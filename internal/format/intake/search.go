package intake

import (
	"bytes"
	"io"
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// The search parses no archive, but for a second look at 7z files. It looks for a seed in every byte, which covers tar and
// every other format that stores files as they are. Wherever the bytes look like the start
// of compressed data, it also unpacks them, and searches the result in the same way.
// So it needs no file name or index, and a damaged member does not hide the next one.

// The bounds against decompression bombs. A file that exceeds one gets ErrUnsearchable.
const (
	// The search unpacks at most baseBudget plus budgetPerByte for each byte of the file.
	// Zstd packs at most 32,768 bytes into one, and deflate and xz fewer, so a single layer of those always fits.
	baseBudget    = 16 << 30
	budgetPerByte = 33_000
	// maxOpen is how many members may be in the middle of unpacking. It bounds the depth
	// of nesting, and the memory: a member needs about 180 KiB, 4 MiB with bzip2, or up to 8 MiB with lz4.
	maxOpen = 64
	// The windows of open zstd and xz members share windowMemory. Each gets at most maxWindow of
	// what is free, but minWindow in any case.
	windowMemory = 256 << 20
	maxWindow    = 128 << 20
	minWindow    = 1 << 20
)

// A search holds what all layers of one file share.
type search struct {
	budget  uint64 // bytes that members may still read and write
	open    int    // members
	windows uint64 // bytes that their windows take
	result  error  // nil, ErrSecretKey, ErrUnsearchable or that of a read; the first one ends the search
	unread  error  // nil, or ErrUnknownPacking for the first part that could not be unpacked
	// data means that the file is compressed, and is no container; see sample.go.
	data bool
	// indexes says of each 7z file whether any layer has read its index.
	indexes map[sevenZipHeader]bool
}

func newSearch(size uint64) *search { return &search{budget: baseBudget + budgetPerByte*size} }

func (s *search) finish(result error) {
	if s.result == nil {
		s.result = result
	}
}

func (s *search) spend(bytes int) {
	if uint64(bytes) > s.budget {
		s.finish(ErrUnsearchable)
	}
	s.budget -= min(s.budget, uint64(bytes))
}

// A layer searches one stream of bytes: the file itself, or what a member unpacks to.
type layer struct {
	*search
	offset  uint64    // of the next byte
	tail    []byte    // the last keys.SeedSpan bytes
	members []*member // those that are open
	// continued has the offsets of members that the member before them has taken over.
	continued map[uint64]bool
	// base64 and wideBase64 take the words in single bytes and in UTF-16.
	base64, wideBase64 base64Words
	// looks wait for the ends of 7z files. They read the layer from again, if that is not nil.
	looks []*secondLook
	again io.ReaderAt
}

// write searches the next bytes. How the stream is cut into calls makes no difference.
func (l *layer) write(p []byte) {
	if l.result != nil || len(p) == 0 {
		return
	}
	old := len(l.tail)
	seam := append(l.tail, p[:min(len(p), keys.SeedSpan)]...)
	found := words.find(nil, p)
	if old > 0 && containsSecret(seam, words.find(nil, seam)) || containsSecret(p, found) {
		l.finish(ErrSecretKey)
		return
	}
	l.members = slices.DeleteFunc(l.members, func(m *member) bool { return !m.feed(p) })
	for word, f := range formats {
		// A signature may begin in the bytes before p.
		from, to := max(old-len(f.signature)+1, 0), min(old+len(f.signature)-1, len(seam))
		if i := bytes.Index(seam[from:to], f.signature); i >= 0 {
			start := seam[from+i : old]
			l.unpack(f, l.offset-uint64(len(start)), start, p)
		}
		for _, m := range found {
			if m.word == word && l.result == nil {
				l.unpack(f, l.offset+uint64(m.at), p[m.at:])
			}
		}
	}
	l.looks = slices.DeleteFunc(l.looks, func(s *secondLook) bool { return s.pass(l, p) })
	l.findUnsigned(p)
	l.base64.write(l.search, p)
	l.wideBase64.writeWide(l.search, p)
	last := seam
	if len(p) > keys.SeedSpan {
		last = p
	}
	l.tail = append(seam[:0], last[max(len(last)-keys.SeedSpan, 0):]...)
	l.offset += uint64(len(p))
}

// findUnsigned unpacks the Git objects and .lzma files that begin in p. One byte of signature would match too
// often, so it looks only where a file may begin. unpackZip looks at the files that a zip file stores.
func (l *layer) findUnsigned(p []byte) {
	for at := int(-l.offset % tarBlock); at < len(p) && l.result == nil; at += tarBlock {
		switch p[at] {
		case zlibDeflate:
			l.unpack(format{unpack: unpackGitObject, container: true}, l.offset+uint64(at), p[at:])
		case defaultLZMAProperties:
			l.unpack(format{unpack: unpackLZMAFile}, l.offset+uint64(at), p[at:])
		}
	}
}

// unpack opens a member at an offset, and feeds it the bytes that have arrived since.
func (l *layer) unpack(f format, offset uint64, arrived ...[]byte) {
	if l.continued[offset] {
		delete(l.continued, offset)
		return
	}
	if l.open == maxOpen {
		l.finish(ErrUnsearchable)
		return
	}
	m := openMember(l, f, offset)
	for _, p := range arrived {
		if !m.feed(p) {
			return
		}
	}
	l.members = append(l.members, m)
}

// end searches what the open members still hold back, and frees them.
func (l *layer) end() {
	for _, m := range l.members {
		m.stop()
	}
	for _, s := range l.looks {
		l.noteIndex(s.header, false)
		s.free(l)
	}
	l.members, l.looks = nil, nil
	l.base64.end(l.search)
	l.wideBase64.end(l.search)
}
