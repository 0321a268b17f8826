package intake

import (
	"cmp"
	"errors"
	"fmt"
)

// ErrUnknownPacking means that a file has no secret where the search could look, but has a part that it could not unpack.
var ErrUnknownPacking = errors.New("it cannot be searched for secret keys")

// cannotRead notes such a part. The search goes on, since a secret elsewhere counts for more.
func (s *search) cannotRead(what string) {
	if s.unread == nil {
		s.unread = fmt.Errorf("%w, since it has %s", ErrUnknownPacking, what)
	}
}

// noteIndex takes the outcome of one look at a 7z file. Compressors store what they cannot shrink in blocks, so
// the layer around them sees such a file too, with their headers in its midst. One layer that reads it is enough.
func (s *search) noteIndex(file sevenZipHeader, read bool) {
	if s.indexes == nil {
		s.indexes = map[sevenZipHeader]bool{}
	}
	if s.indexes[file] = s.indexes[file] || read; len(s.indexes) > maxStreams {
		s.finish(ErrUnsearchable)
	}
}

// outcome returns what the search has found, once its layers have ended.
func (s *search) outcome() error {
	if s.data && errors.Is(s.result, ErrUnsearchable) {
		return fmt.Errorf("%w, since it unpacks to too much or needs too much memory", ErrUnknownPacking)
	}
	for _, read := range s.indexes {
		if !read {
			s.cannotRead("a 7z archive that is damaged, or is one of several volumes")
		}
	}
	return cmp.Or(s.result, s.unread)
}

// unreadableFormats are known only by their signatures. Other files have those by chance or as text,
// so they count only at the start of a file. The longer ones count also where a file may begin in a tar file.
func unreadableFormats() (all []format) {
	const long = 6
	for _, known := range []struct{ signature, name string }{
		{"Rar!\x1a\x07", "a RAR archive"},
		{"MSCF\x00\x00\x00\x00", "a cabinet archive"},
		{"\x89LZO\x00\r\n", "lzop's compression"},
		{"LZIP\x01", "lzip's compression"},
		{"\x02\x21\x4c\x18", "lz4's legacy format"},
		{"\x1f\x9d\x90", "the compression of .Z files"},
	} {
		all = append(all, format{signature: []byte(known.signature), unpack: func(m *member) bool {
			if at := m.position(); at == 0 || at%tarBlock == 0 && len(known.signature) >= long {
				m.outer.cannotRead(known.name)
			}
			return false
		}})
	}
	return append(all, format{signature: []byte("hsqs"), unpack: noteSquashFS})
}

// noteSquashFS looks at the major version too, since a text may begin with the signature's four letters.
func noteSquashFS(m *member) bool {
	const versionAt, lastVersion = 28, 4
	if m.position() != 0 {
		return false
	}
	if start, err := m.in.Peek(versionAt + 2); err == nil && start[versionAt] <= lastVersion && start[versionAt+1] == 0 {
		m.outer.cannotRead("a SquashFS image")
	}
	return false
}
