package inventory

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// Rows are spread over files by the first bits of their hashes, and each file
// is sorted in memory: 29 MB of them for 36 million rows.
const (
	partBits = 6
	rowSize  = 32 + 8 + 8 + 4 + 1
)

// A Sorter groups rows into items by rising ID.
type Sorter struct {
	dir   string
	parts [1 << partBits]part
}

type part struct {
	file *os.File
	out  *bufio.Writer
	rows int
}

type sortedRow struct {
	id       mesh.ItemID
	size     uint64
	line     int
	provider mesh.ProviderID
	copying  bool
}

// NewSorter returns a Sorter that keeps nameless temporary files in dir.
func NewSorter(dir string) *Sorter { return &Sorter{dir: dir} }

// Add takes a row whose provider has been looked up.
func (s *Sorter) Add(row Row, provider mesh.ProviderID) (err error) {
	p := &s.parts[row.ID[0]>>(8-partBits)]
	if p.file == nil {
		if p.file, err = durable.Nameless(s.dir); err != nil {
			return err
		}
		p.out = bufio.NewWriterSize(p.file, 64<<10)
	}
	b := binary.BigEndian.AppendUint64(append(p.out.AvailableBuffer(), row.ID[:]...), row.Size)
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, uint64(row.Line)), uint32(provider))
	if b = append(b, 0); row.Copying {
		b[rowSize-1] = 1
	}
	p.rows++
	_, err = p.out.Write(b)
	return err
}

// nobody is the provider of a row that lists no copy.
const nobody = ^mesh.ProviderID(0)

// AddUnheld takes a row that lists an item, and no copy of it.
func (s *Sorter) AddUnheld(row Row) error { return s.Add(row, nobody) }

// Items calls visit with each item and the line that first names it, until it
// returns an error. Repeated rows count once. Holders are reused between calls.
// One that is still copying is due Eventually.
func (s *Sorter) Items(visit func(it catalog.Item, line int) error) error {
	var rows []sortedRow
	var it catalog.Item
	for i := range s.parts {
		var err error
		if rows, err = s.parts[i].sorted(rows[:0]); err != nil {
			return err
		}
		for rest := rows; len(rest) > 0; {
			first := rest[0]
			if rest, err = gather(&it, rest); err != nil {
				return err
			}
			if err := visit(it, first.line); err != nil {
				return err
			}
		}
	}
	return nil
}

// gather fills it from the leading rows that share an ID, and returns the rest.
func gather(it *catalog.Item, rows []sortedRow) ([]sortedRow, error) {
	first := rows[0]
	it.ID, it.Size, it.Holders = first.id, first.size, it.Holders[:0]
	for ; len(rows) > 0 && rows[0].id == first.id; rows = rows[1:] {
		row := rows[0]
		if row.size != first.size {
			return nil, fmt.Errorf("line %d: item %s has %d bytes here, but %d on line %d", row.line, row.id, row.size, first.size, first.line)
		}
		if _, repeated := it.Holder(row.provider); !repeated && row.provider != nobody {
			h := catalog.Holder{Provider: row.provider}
			if row.copying {
				h.Due = catalog.Eventually
			}
			it.Holders = append(it.Holders, h)
		}
		if err := it.Check(); err != nil {
			return nil, fmt.Errorf("line %d: %w", row.line, err)
		}
	}
	return rows, nil
}

func (p *part) sorted(rows []sortedRow) ([]sortedRow, error) {
	if p.file == nil {
		return rows, nil
	}
	if err := p.out.Flush(); err != nil {
		return nil, err
	}
	in := bufio.NewReaderSize(io.NewSectionReader(p.file, 0, int64(p.rows)*rowSize), 64<<10)
	b := make([]byte, rowSize)
	for range p.rows {
		if _, err := io.ReadFull(in, b); err != nil {
			return nil, err
		}
		be := binary.BigEndian
		rows = append(rows, sortedRow{mesh.ItemID(b), be.Uint64(b[32:]), int(be.Uint64(b[40:])), mesh.ProviderID(be.Uint32(b[48:])), b[52] == 1})
	}
	slices.SortFunc(rows, func(x, y sortedRow) int { return cmp.Or(bytes.Compare(x.id[:], y.id[:]), cmp.Compare(x.line, y.line)) })
	return rows, nil
}

// Close frees the temporary files.
func (s *Sorter) Close() (err error) {
	for _, p := range s.parts {
		if p.file != nil {
			err = errors.Join(err, p.file.Close())
		}
	}
	return err
}
