package verdict

import (
	"encoding/binary"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// ProviderSection returns the Providers section for rows in the order of their IDs.
func ProviderSection(rows []ProviderRow) *merkle.Map {
	var b merkle.Builder
	b.Grow(len(rows), 160*len(rows))
	var value []byte
	for i := range rows {
		value = rows[i].Append(value[:0])
		b.Add(ProviderKey(rows[i].ID), value)
	}
	return b.Map()
}

// NameSection returns the Names section for rows, whose names are distinct.
// If prev already has exactly those names, its section is reused, which saves
// a sort and the hashing.
func NameSection(rows []ProviderRow, prev *Table) *merkle.Map {
	if old := prev.Section(Names); namesMatch(old, rows) {
		return old
	}
	var b merkle.Builder
	for i := range rows {
		b.Add([]byte(rows[i].Name), ProviderKey(rows[i].ID))
	}
	return b.Map()
}

func namesMatch(names *merkle.Map, rows []ProviderRow) bool {
	for name, key := range names.All() {
		id, err := decodeProviderKey(key)
		if err != nil || int(id) >= len(rows) || rows[id].ID != id || rows[id].Name != string(name) {
			return false
		}
	}
	return names.Len() == len(rows)
}

// AuditorSection returns the Auditors section for rows.
func AuditorSection(rows []AuditorRow) *merkle.Map {
	var b merkle.Builder
	for i := range rows {
		b.Add(AuditorKey(rows[i].ID), rows[i].Encode())
	}
	return b.Map()
}

// ProviderRows decodes every provider's row. A row's index is its ID.
func (t *Table) ProviderRows() ([]ProviderRow, error) {
	return decodeAll(t.Section(Providers), DecodeProviderRow)
}

// AuditorRows decodes every auditor's row, in the order of their IDs.
func (t *Table) AuditorRows() ([]AuditorRow, error) {
	return decodeAll(t.Section(Auditors), DecodeAuditorRow)
}

func decodeAll[T any](m *merkle.Map, decode func([]byte) (T, error)) (rows []T, err error) {
	rows = make([]T, m.Len())
	for i := range rows {
		if rows[i], err = decode(m.At(i).Value); err != nil {
			return nil, err
		}
	}
	return rows, nil
}

// ProviderQuery returns the query for a provider's row.
func ProviderQuery(id mesh.ProviderID) Query {
	return Query{Providers, merkle.Query{Key: ProviderKey(id), Numbered: true}}
}

// FindProvider returns a provider's row, or nil if the verdict has none.
func FindProvider(r Reader, id mesh.ProviderID) (*ProviderRow, error) {
	return findOne(r, ProviderQuery(id), DecodeProviderRow)
}

// FindName returns the ID of the provider with a name, or nil if none has it.
func FindName(r Reader, name string) (*mesh.ProviderID, error) {
	return findOne(r, Exact(Names, []byte(name)), decodeProviderKey)
}

// FindAuditor returns an auditor's row, or nil if the verdict has none.
func FindAuditor(r Reader, id mesh.AuditorID) (*AuditorRow, error) {
	return findOne(r, Exact(Auditors, AuditorKey(id)), DecodeAuditorRow)
}

// TotalsQuery returns the query for a verdict's totals.
func TotalsQuery() Query { return Exact(TotalsSection, []byte(TotalsSection)) }

// FindTotals returns a verdict's totals, or nil if it has none.
func FindTotals(r Reader) (*Totals, error) { return findOne(r, TotalsQuery(), DecodeTotals) }

func findOne[T any](r Reader, q Query, decode func([]byte) (T, error)) (*T, error) {
	rows, err := r.Find(q)
	if len(rows) == 0 {
		return nil, err
	}
	v, err := decode(rows[0].Value)
	if err != nil {
		return nil, err
	}
	return &v, nil
}

func decodeProviderKey(key []byte) (mesh.ProviderID, error) {
	if len(key) != 4 {
		return 0, fmt.Errorf("%w provider key of %d bytes", wire.ErrMalformed, len(key))
	}
	return mesh.ProviderID(binary.BigEndian.Uint32(key)), nil
}
