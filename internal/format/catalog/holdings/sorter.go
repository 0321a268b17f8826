package holdings

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"math"
	"os"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog/trie"

	"github.com/auditmesh/auditmesh/internal/system/durable"
)

const (
	// partBytes is about how much is read back at once, unless one
	// provider alone has more or there would be more than maxParts.
	partBytes   = partEntries * (providerSize + entrySize)
	partEntries = 1 << 19
	maxParts    = 256

	providerSize = 4
	entrySize    = 3 * 8
)

// A codec stores values of a fixed size.
type codec[T any] struct {
	size   int
	append func([]byte, T) []byte
	read   func([]byte) T
}

// A Sorter groups entries or edits by provider, keeping each provider's in the order in
// which they came. It spreads the providers over temporary files, so that an
// auditor's memory does not spike when it imports a large change.
type Sorter[T any] struct {
	codec codec[T]
	files []*os.File
	outs  []*bufio.Writer
}

// NewSorter prepares for about count entries, with nameless files in dir.
func NewSorter(dir string, count uint64) (*Sorter[Entry], error) {
	return newSorter(dir, count, codec[Entry]{entrySize, spillEntry, readEntry})
}

// NewEditSorter is NewSorter for edits.
func NewEditSorter(dir string, count uint64) (*Sorter[Edit], error) {
	return newSorter(dir, count, codec[Edit]{entrySize + len(trie.Key{}) + 1, spillEdit, readEdit})
}

func newSorter[T any](dir string, count uint64, c codec[T]) (*Sorter[T], error) {
	s := &Sorter[T]{codec: c}
	for range min(1+count*uint64(providerSize+c.size)/partBytes, maxParts) {
		f, err := durable.Nameless(dir)
		if err != nil {
			return nil, errors.Join(err, s.Close())
		}
		s.files, s.outs = append(s.files, f), append(s.outs, bufio.NewWriterSize(f, 64<<10))
	}
	return s, nil
}

func spillEntry(b []byte, e Entry) []byte {
	le := binary.LittleEndian
	return le.AppendUint64(le.AppendUint64(le.AppendUint64(b, e.Due), uint64(e.Item)), e.Size)
}

func readEntry(b []byte) Entry {
	le := binary.LittleEndian
	return Entry{le.Uint64(b), trie.Loc(le.Uint64(b[8:])), le.Uint64(b[16:])}
}

func spillEdit(b []byte, e Edit) []byte {
	b = append(spillEntry(b, e.Entry), e.Key[:]...)
	if e.Remove {
		return append(b, 1)
	}
	return append(b, 0)
}

func readEdit(b []byte) Edit {
	return Edit{Entry: readEntry(b), Key: new(trie.Key(b[entrySize:])), Remove: b[len(b)-1] == 1}
}

// Add takes one of a provider's values. ByProvider reports any error.
func (s *Sorter[T]) Add(provider uint32, value T) {
	out := s.outs[int(provider)%len(s.outs)]
	_, _ = out.Write(s.codec.append(binary.LittleEndian.AppendUint32(out.AvailableBuffer(), provider), value))
}

// ByProvider calls visit once for each provider that has values, in an order
// that depends only on what was added. It stops at the first error.
func (s *Sorter[T]) ByProvider(visit func(provider uint32, values []T) error) error {
	for i, f := range s.files {
		if err := s.outs[i].Flush(); err != nil {
			return err
		}
		lists, err := s.readPart(f)
		if err != nil {
			return err
		}
		for _, provider := range slices.Sorted(maps.Keys(lists)) {
			if err := visit(provider, *lists[provider]); err != nil {
				return err
			}
		}
	}
	return nil
}

// readPart reads one file, and then frees its space.
func (s *Sorter[T]) readPart(f *os.File) (map[uint32]*[]T, error) {
	in := bufio.NewReaderSize(io.NewSectionReader(f, 0, math.MaxInt64), 64<<10)
	lists := map[uint32]*[]T{}
	for b := make([]byte, providerSize+s.codec.size); ; {
		if _, err := io.ReadFull(in, b); errors.Is(err, io.EOF) {
			return lists, f.Truncate(0)
		} else if err != nil {
			return nil, err
		}
		provider := binary.LittleEndian.Uint32(b)
		list := lists[provider]
		if list == nil {
			list = new([]T)
			lists[provider] = list
		}
		*list = append(*list, s.codec.read(b[providerSize:]))
	}
}

// Close frees the temporary files.
func (s *Sorter[T]) Close() (err error) {
	for _, f := range s.files {
		err = errors.Join(err, f.Close())
	}
	return err
}
