package verdict

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
)

// ErrWrongTable reports a table or proof that is not of the certified verdict.
var ErrWrongTable = errors.New("the table is not the one that the certificate signs")

// Table is a whole verdict. It is immutable.
type Table struct {
	Header
	maps []*merkle.Map // one for each of Header.Sections
}

// NewTable returns the table of the given sections, which it lists in the
// header. Maps are shared, not copied: a section that has not changed since
// the last verdict costs nothing.
func NewTable(h Header, sections map[SectionName]*merkle.Map) *Table {
	t := &Table{Header: h}
	t.Sections = nil
	for _, name := range slices.Sorted(maps.Keys(sections)) {
		if m := sections[name]; m.Len() > 0 {
			t.Sections = append(t.Sections, Section{name, m.Commitment()})
			t.maps = append(t.maps, m)
		}
	}
	return t
}

// WithInputs returns the same verdict on another input set, which must score alike.
func (t *Table) WithInputs(root mesh.Hash) *Table {
	other := *t
	other.Inputs = root
	return &other
}

// Origin returns the empty table that stands before a mesh's first epoch.
func Origin(g *mesh.Genesis) *Table {
	terms := g.Terms()
	return NewTable(Header{
		Mesh: g.ID(), Epoch: g.Schedule.First - 1,
		Terms: terms, Next: terms, After: terms, Readable: []mesh.CatalogRef{g.Catalog},
	}, nil)
}

// Section returns one of the table's maps. A nil map is a valid, empty one.
func (t *Table) Section(name SectionName) *merkle.Map {
	if i := t.sectionIndex(name); i >= 0 {
		return t.maps[i]
	}
	return nil
}

// Find implements Reader.
func (t *Table) Find(q Query) ([]merkle.Row, error) { return t.Section(q.Section).Find(q.Query) }

// Encode returns the table's file: a pack of the header and each section.
func (t *Table) Encode() []byte { return slices.Concat(t.Pieces()...) }

// Pieces returns what Encode would join, without copying the rows.
func (t *Table) Pieces() [][]byte {
	parts := [][]byte{t.Header.Encode()}
	for _, m := range t.maps {
		parts = append(parts, m.Bytes())
	}
	return merkle.Pieces(parts[:len(parts)-1], parts[len(parts)-1:])
}

// DecodeTable checks every byte of a table's file against the header in it.
// The caller compares the root. The table keeps data.
func DecodeTable(data []byte) (*Table, error) {
	f, err := OpenFile(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return nil, err
	}
	t := &Table{Header: f.Header}
	for i, s := range t.Sections {
		m, err := merkle.Decode(merkle.Slice(data, f.parts[i]), s.Commitment)
		if err != nil {
			return nil, fmt.Errorf("verdict table: section %q: %w", s.Name, err)
		}
		t.maps = append(t.maps, m)
	}
	return t, nil
}

// OpenTable is DecodeTable for a table that must have the given root.
func OpenTable(data []byte, root mesh.Hash) (*Table, error) {
	t, err := DecodeTable(data)
	if err == nil && t.Root() != root {
		return nil, ErrWrongTable
	}
	return t, err
}
