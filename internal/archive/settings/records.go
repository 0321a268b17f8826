package settings

import (
	"bytes"
	"cmp"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A kind is a kind of setting whose records are numbered, such as by provider.
type kind[T any] struct {
	catalog.RecordKind[T]
	read func(*wire.Reader) T
}

// newKind declares a kind. old is its number in a catalog that has no typed records.
func newKind[T any](number, old uint8, name string, write func(T, *wire.Writer), read func(*wire.Reader) T) kind[T] {
	oldKinds[number] = old
	return kind[T]{catalog.NewRecordKind(number, name, write, read), read}
}

// decode leaves unread what follows the value: zeros in an old catalog, or what a later release has added.
func (k kind[T]) decode(data []byte) (T, error) {
	r := wire.NewReader("setting in the catalog", data)
	value := k.read(r)
	return value, r.Err()
}

// readAll returns all the records of a kind, by number.
func readAll[N ~uint32, T any](v *catalog.Version, k kind[T]) (map[N]T, error) {
	if !v.Charter().Tagged() {
		return readRecords[N](v, oldKinds[k.Number()], k.read)
	}
	all := map[N]T{}
	err := v.Records(k.Number(), nil, func(id catalog.RecordID, data []byte) (err error) {
		all[N(id.Number())], err = k.decode(data)
		return err
	})
	if err != nil {
		return nil, err
	}
	return all, nil
}

// A Finder gets single records for a reader that has only proofs of the catalog.
// A catalog.RecordReader is one, and so is Nearest for a catalog that has no typed records.
type Finder interface {
	Record(catalog.RecordKey) ([]byte, error)
}

// find returns one record, and whether there is one.
func (k kind[T]) find(from Finder, number uint32) (value T, found bool, err error) {
	data, err := from.Record(k.Key(catalog.NumberID(number)))
	if err != nil || data == nil {
		return value, false, err
	}
	value, err = k.decode(data)
	return value, err == nil, err
}

// Edits has records that are to be written. An empty one is to be deleted.
type Edits map[catalog.RecordKey][]byte

func (k kind[T]) put(e Edits, number uint32, value T) {
	e[k.Key(catalog.NumberID(number))] = k.Encode(value)
}

func (k kind[T]) delete(e Edits, number uint32) { e[k.Key(catalog.NumberID(number))] = nil }

// replaceList writes a list, whose records are numbered from 0, in place of one with a given length.
func (k kind[T]) replaceList(e Edits, oldLength int, list []T) {
	for i := range oldLength {
		k.delete(e, uint32(i))
	}
	for i, value := range list {
		k.put(e, uint32(i), value)
	}
}

// AddTo makes a draft write the records over those of v. It adds nothing for a record that is unchanged.
func (e Edits) AddTo(d *catalog.Draft, v *catalog.Version) error {
	if len(e) == 0 {
		return nil
	}
	if !cmp.Or(d.Charter, v.Charter()).Tagged() {
		return e.addAsItems(d, v)
	}
	for key, value := range e {
		old, err := v.Record(key)
		if err != nil {
			return err
		}
		if bytes.Equal(old, value) {
			delete(d.Records, key)
		} else {
			d.SetRecord(key, value)
		}
	}
	return nil
}
