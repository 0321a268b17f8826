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
	// partEntries is about how many entries are in memory at once, unless one
	// provider alone has more or there would be more than maxParts.
	partEntries = 1 << 19
	maxParts    = 256
	spilledSize = 4 + 3*8
)

// A Sorter groups entries by provider, keeping each provider's in the order in
// which they came. It spreads the providers over temporary files, so that an
// auditor's memory does not spike when it writes a whole catalog.
type Sorter struct {
	files []*os.File
	outs  []*bufio.Writer
}

// NewSorter prepares for about count entries, with nameless files in dir.
func NewSorter(dir string, count uint64) (*Sorter, error) {
	s := new(Sorter)
	for range min(1+count/partEntries, maxParts) {
		f, err := durable.Nameless(dir)
		if err != nil {
			return nil, errors.Join(err, s.Close())
		}
		s.files, s.outs = append(s.files, f), append(s.outs, bufio.NewWriterSize(f, 64<<10))
	}
	return s, nil
}

// Add takes one of a provider's entries. ByProvider reports any error.
func (s *Sorter) Add(provider uint32, e Entry) {
	out := s.outs[int(provider)%len(s.outs)]
	b := binary.LittleEndian.AppendUint32(out.AvailableBuffer(), provider)
	for _, n := range [...]uint64{e.Due, uint64(e.Item), e.Size} {
		b = binary.LittleEndian.AppendUint64(b, n)
	}
	_, _ = out.Write(b)
}

// ByProvider calls visit once for each provider that has entries, in an order
// that depends only on what was added.
func (s *Sorter) ByProvider(visit func(provider uint32, entries []Entry)) error {
	for i, f := range s.files {
		if err := s.outs[i].Flush(); err != nil {
			return err
		}
		lists, err := readPart(f)
		if err != nil {
			return err
		}
		for _, provider := range slices.Sorted(maps.Keys(lists)) {
			visit(provider, *lists[provider])
		}
	}
	return nil
}

// readPart reads one file, and then frees its space.
func readPart(f *os.File) (map[uint32]*[]Entry, error) {
	in := bufio.NewReaderSize(io.NewSectionReader(f, 0, math.MaxInt64), 64<<10)
	lists := map[uint32]*[]Entry{}
	for b := make([]byte, spilledSize); ; {
		if _, err := io.ReadFull(in, b); errors.Is(err, io.EOF) {
			return lists, f.Truncate(0)
		} else if err != nil {
			return nil, err
		}
		le := binary.LittleEndian
		list := lists[le.Uint32(b)]
		if list == nil {
			list = new([]Entry)
			lists[le.Uint32(b)] = list
		}
		*list = append(*list, Entry{le.Uint64(b[4:]), trie.Loc(le.Uint64(b[12:])), le.Uint64(b[20:])})
	}
}

// Close frees the temporary files.
func (s *Sorter) Close() (err error) {
	for _, f := range s.files {
		err = errors.Join(err, f.Close())
	}
	return err
}
