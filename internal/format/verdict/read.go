package verdict

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// usualProviderBytes covers a stored provider row, apart from its three strings.
const usualProviderBytes = 96

// ProviderSection returns the Providers section for rows in the order of their IDs.
func ProviderSection(rows []ProviderRow) *merkle.Map { return ProviderSectionLike(rows, nil) }

// ProviderSectionLike is ProviderSection, and saves work by another verdict's section as merkle.Builder.MapLike does.
func ProviderSectionLike(rows []ProviderRow, like *merkle.Map) *merkle.Map {
	size := 0
	for i := range rows {
		size += usualProviderBytes + len(rows[i].Name) + len(rows[i].URL) + len(rows[i].Payee)
	}
	var b merkle.Builder
	b.Grow(len(rows), size)
	var value []byte
	for i := range rows {
		value = rows[i].Append(value[:0])
		b.Add(ProviderKey(rows[i].ID), value)
	}
	return b.MapLike(like)
}

// NameSection returns what a Names section, which may be nil, becomes when some providers
// join or change their names. It sorts only those. All names must be distinct in the end.
func NameSection(old *merkle.Map, changed map[string]mesh.ProviderID) *merkle.Map {
	if len(changed) == 0 {
		return old
	}
	outdated := make([]bool, old.Len())
	for _, id := range changed {
		if int(id) < len(outdated) {
			outdated[id] = true
		}
	}
	var b merkle.Builder
	b.Grow(old.Len()+len(changed), len(old.Bytes()))
	waiting := slices.Sorted(maps.Keys(changed))
	for name, key := range old.All() {
		for ; len(waiting) > 0 && waiting[0] < string(name); waiting = waiting[1:] {
			b.Add([]byte(waiting[0]), ProviderKey(changed[waiting[0]]))
		}
		if id, err := decodeProviderKey(key); err == nil && int(id) < len(outdated) && !outdated[id] {
			b.Add(name, key)
		}
	}
	for _, name := range waiting {
		b.Add([]byte(name), ProviderKey(changed[name]))
	}
	return b.Map()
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
func (t *Table) ProviderRows() ([]ProviderRow, error) { return t.ProviderRowsOver(nil) }

// ProviderRowsOver is ProviderRows, but overwrites those of another table, and keeps the strings that are the same.
func (t *Table) ProviderRowsOver(rows []ProviderRow) ([]ProviderRow, error) {
	section := t.Section(Providers)
	if rows == nil {
		rows = make([]ProviderRow, section.Len())
	}
	rows = slices.Grow(rows, max(0, section.Len()-len(rows)))[:section.Len()]
	for i := range rows {
		if err := rows[i].decode(section.At(i).Value); err != nil {
			return nil, err
		}
	}
	return rows, nil
}

// ProvenFailures reports, by ID, whether each provider's row is ProvenFailed by the auditors' reports.
func (t *Table) ProvenFailures() ([]bool, error) {
	rows := t.Section(Providers)
	failed := make([]bool, rows.Len())
	for id := range failed {
		var row ProviderRow
		if err := row.DecodeNumbers(rows.At(id).Value); err != nil {
			return nil, err
		}
		row.ForgetInspection()
		failed[id] = row.ProvenFailed()
	}
	return failed, nil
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
