package names

import (
	"github.com/auditmesh/auditmesh/internal/format/encrypted"
	"github.com/auditmesh/auditmesh/internal/format/intake"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A version of a path, a snapshot and a head each end in tagged fields, so that later releases can add to them.
var (
	fileFields     = wire.NewSchema("version of a path")
	snapshotFields = wire.NewSchema("snapshot")
	headFields     = wire.NewSchema("head of the names")
)

var (
	sourceField    = textField(wire.Required, fileFields, 1, "source")
	sha256Field    = wire.Optional(fileFields, 2, "SHA-256", func(sum mesh.Hash, w *wire.Writer) { w.Fixed(sum[:]) }, readHash)
	depositedField = textField(wire.Optional, fileFields, 3, "depositor's checksum")
	privateField   = wire.Required(fileFields, 4, "mark of a private folder", func(bool, *wire.Writer) {}, func(*wire.Reader) bool { return true })
	encryptedField = wire.Required(fileFields, 5, "encrypted item", encrypted.Ref.Write, encrypted.ReadRef)
	searchField    = wire.Optional(fileFields, 6, "version of the search", func(n uint64, w *wire.Writer) { w.Uint(n) }, (*wire.Reader).Uint)
	publicField    = wire.Optional(fileFields, 7, "mark of an import with --public", func(bool, *wire.Writer) {}, func(*wire.Reader) bool { return true })

	reasonField = textField(wire.Optional, snapshotFields, 1, "reason")
	makerField  = wire.Optional(snapshotFields, 2, "maker", maker.write, readMaker)
)

type declareText = func(*wire.Schema, uint32, string, func(string, *wire.Writer), func(*wire.Reader) string) wire.Field[string]

// textField declares a field of any bytes.
func textField(declare declareText, in *wire.Schema, number uint32, name string) wire.Field[string] {
	write := func(text string, w *wire.Writer) { w.Fixed([]byte(text)) }
	return declare(in, number, name, write, func(r *wire.Reader) string { return string(r.Take(r.Left())) })
}

func readHash(r *wire.Reader) (sum mesh.Hash) {
	r.Fixed(sum[:])
	return sum
}

func setUnlessZero[T comparable](field wire.Field[T], in *wire.Fields, value T) {
	if value != *new(T) {
		field.Set(in, value)
	}
}

// cutField takes a field out, and returns its value.
func cutField[T any](field wire.Field[T], from *wire.Fields) T {
	value, present := field.Get(*from)
	if present {
		field.Clear(from)
	}
	return value
}

// usualFields are those of nearly every version of a path, which has only been searched. An import reads each version three times, so they are encoded once.
var usualFields = func() (fields wire.Fields) {
	searchField.Set(&fields, intake.Version)
	return fields
}()

// tagged returns the tagged fields of f.
func (f *File) tagged() wire.Fields {
	fields := f.unknown
	setUnlessZero(sourceField, &fields, f.Source)
	setUnlessZero(sha256Field, &fields, f.SHA256)
	setUnlessZero(depositedField, &fields, f.Deposited)
	setUnlessZero(privateField, &fields, f.Private)
	setUnlessZero(encryptedField, &fields, f.Encrypted)
	if fields.IsZero() && f.SearchVersion == intake.Version {
		fields = usualFields
	} else {
		setUnlessZero(searchField, &fields, f.SearchVersion)
	}
	setUnlessZero(publicField, &fields, f.Public)
	return fields
}

// setTagged is the inverse of tagged.
func (f *File) setTagged(fields wire.Fields) {
	if fields == usualFields {
		f.setTagged(wire.Fields{})
		f.SearchVersion = intake.Version
		return
	}
	f.Source, f.SHA256, f.Deposited = cutField(sourceField, &fields), cutField(sha256Field, &fields), cutField(depositedField, &fields)
	f.Private, f.Encrypted = cutField(privateField, &fields), cutField(encryptedField, &fields)
	f.SearchVersion, f.Public = cutField(searchField, &fields), cutField(publicField, &fields)
	f.unknown = fields
}
