package wire

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"unsafe"
)

// ErrTooNew is wrapped by the error for input that only a later release can read.
var ErrTooNew = errors.New("upgrade auditmesh on this machine")

// MaxFields bounds the fields of one container.
const MaxFields = 256

// Fields is a list of tagged fields, which lets a signed format grow. Each is a
// tag and a byte string. The tag is twice the field's number, plus 1 if the field
// is required. A reader keeps an optional field that it does not know, and refuses a required one.
//
// A Fields is immutable and comparable. The zero value is empty.
type Fields struct {
	encoded string // with its count, or empty if there are none
}

// An entry is one field as it is encoded.
type entry struct {
	number   uint32
	required bool
	value    []byte
}

func (e entry) write(w *Writer) {
	tag := uint64(e.number) << 1
	if e.required {
		tag++
	}
	w.Uint(tag)
	w.Bytes(e.value)
}

// readEntries reads fields by strictly rising number. Their values alias the input.
func readEntries(r *Reader) (entries []entry) {
	for range r.Count(MaxFields) {
		tag := r.Uint32()
		e := entry{tag >> 1, tag&1 == 1, r.Bytes(math.MaxInt32)}
		if len(entries) > 0 && e.number <= entries[len(entries)-1].number {
			r.Failf("field %d is repeated or out of order", e.number)
		}
		if r.Err() != nil {
			return nil
		}
		entries = append(entries, e)
	}
	return entries
}

func fieldsOf(entries []entry) Fields {
	if len(entries) == 0 {
		return Fields{}
	}
	var w Writer
	WriteList(&w, entries, entry.write)
	return Fields{string(w.Buf)}
}

// search returns f's entries, and where the one with a number is or belongs.
func (f Fields) search(number uint32) (entries []entry, at int, found bool) {
	entries = f.entries()
	at, found = slices.BinarySearchFunc(entries, number, func(e entry, number uint32) int { return cmp.Compare(e.number, number) })
	return entries, at, found
}

// has reports whether there is a field with a number. Unlike search it allocates nothing, and most fields that are asked for are absent.
func (f Fields) has(number uint32) bool {
	rest := []byte(f.encoded) // which is well formed
	_, n := binary.Uvarint(rest)
	for rest = rest[n:]; len(rest) > 0; {
		tag, tagBytes := binary.Uvarint(rest)
		if tag>>1 == uint64(number) {
			return true
		}
		size, sizeBytes := binary.Uvarint(rest[tagBytes:])
		rest = rest[tagBytes+sizeBytes+int(size):]
	}
	return false
}

// entries returns f's entries. Their values alias its string, and must never be changed.
func (f Fields) entries() []entry {
	if f.IsZero() {
		return nil
	}
	return readEntries(NewReader("fields", unsafe.Slice(unsafe.StringData(f.encoded), len(f.encoded))))
}

// WithEdits returns f with each field that differs between before and after as it is in after.
func (f Fields) WithEdits(before, after Fields) Fields {
	find := func(in Fields, number uint32) (e entry, found bool) {
		entries, at, found := in.search(number)
		if found {
			e = entries[at]
		}
		return e, found
	}
	edited := func(e entry) bool {
		was, had := find(before, e.number)
		is, has := find(after, e.number)
		return had != has || was.required != is.required || !slices.Equal(was.value, is.value)
	}
	entries := slices.DeleteFunc(f.entries(), edited)
	entries = append(entries, slices.DeleteFunc(after.entries(), func(e entry) bool { return !edited(e) })...)
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.number, b.number) })
	return fieldsOf(entries)
}

// IsZero reports whether there are no fields.
func (f Fields) IsZero() bool { return f.encoded == "" }

// Size returns how many bytes Write appends.
func (f Fields) Size() int { return max(len(f.encoded), 1) }

// Write appends the number of fields, and then each.
func (f Fields) Write(w *Writer) {
	if f.IsZero() {
		w.Count(0)
	}
	w.Buf = append(w.Buf, f.encoded...)
}

// MarshalBinary returns the encoding, or nothing if there are no fields.
func (f Fields) MarshalBinary() ([]byte, error) { return []byte(f.encoded), nil }

// UnmarshalBinary is the inverse of MarshalBinary. The container must still call Schema.Check.
func (f *Fields) UnmarshalBinary(data []byte) error {
	*f = Fields{}
	if len(data) == 0 {
		return nil
	}
	r := NewReader("fields", data)
	*f = fieldsOf(readEntries(r))
	return r.Close()
}

// MarshalText is MarshalBinary in hex.
func (f Fields) MarshalText() ([]byte, error) { return Hex([]byte(f.encoded)) }

// UnmarshalText is the inverse of MarshalText.
func (f *Fields) UnmarshalText(text []byte) error {
	data, err := hex.AppendDecode(nil, text)
	if err != nil {
		return fmt.Errorf("fields are not hexadecimal: %w", err)
	}
	return f.UnmarshalBinary(data)
}

// A Schema has the fields of one kind of container that this build knows. They are all
// declared while the container's package is initialized, each beside the code that uses it.
type Schema struct {
	container string
	known     map[uint32]declaration
}

type declaration struct {
	name     string
	required bool
	check    func(value []byte) error
}

// NewSchema returns an empty schema. Errors call the container by the given name.
func NewSchema(container string) *Schema { return &Schema{container, map[uint32]declaration{}} }

// Read is the inverse of Fields.Write. It fails on fields that Check refuses.
func (s *Schema) Read(r *Reader) Fields { return Fields{strings.Clone(s.ReadInPlace(r).encoded)} }

// ReadInPlace is Read without a copy. The input must never change afterwards.
func (s *Schema) ReadInPlace(r *Reader) Fields {
	start := r.pos
	entries := readEntries(r)
	if err := s.check(entries); err != nil {
		r.Fail(err)
	}
	if len(entries) == 0 || r.Err() != nil {
		return Fields{}
	}
	return Fields{unsafe.String(&r.buf[start], r.pos-start)}
}

// Check refuses a required field that is unknown or malformed. It never refuses an optional
// one, so that releases which know different ones agree on what is valid.
func (s *Schema) Check(f Fields) error { return s.check(f.entries()) }

func (s *Schema) check(entries []entry) error {
	for _, e := range entries {
		declared := s.known[e.number]
		switch {
		case !e.required:
		case !declared.required:
			return fmt.Errorf("the %s has required field %d, which this release does not know; %w", s.container, e.number, ErrTooNew)
		default:
			if err := declared.check(e.value); err != nil {
				return err
			}
		}
	}
	return nil
}

// A Field gets and sets one field, whose value is a T.
type Field[T any] struct {
	number   uint32
	required bool
	name     string
	write    func(T, *Writer)
	read     func(*Reader) T
}

// Optional declares a field that a reader may ignore.
func Optional[T any](s *Schema, number uint32, name string, write func(T, *Writer), read func(*Reader) T) Field[T] {
	return Field[T]{number, false, name, write, read}.declare(s)
}

// Required declares a field that a reader must know. A container may still leave it out.
func Required[T any](s *Schema, number uint32, name string, write func(T, *Writer), read func(*Reader) T) Field[T] {
	return Field[T]{number, true, name, write, read}.declare(s)
}

func (f Field[T]) declare(s *Schema) Field[T] {
	if other, taken := s.known[f.number]; taken {
		panic(fmt.Sprintf("wire: %q and %q are both field %d of the %s", other.name, f.name, f.number, s.container))
	}
	s.known[f.number] = declaration{f.name, f.required, func(value []byte) error {
		_, err := f.decode(value)
		return err
	}}
	return f
}

func (f Field[T]) decode(value []byte) (T, error) {
	r := NewReader(f.name, value)
	v := f.read(r)
	return v, r.Close()
}

// Get returns the field's value, and whether there is one. A malformed optional field counts as absent.
func (f Field[T]) Get(from Fields) (value T, present bool) {
	encoded, present := f.Encoded(from)
	if !present {
		return value, false
	}
	decoded, err := f.decode(slices.Clone(encoded))
	if err != nil {
		return value, false
	}
	return decoded, true
}

// Encoded returns the field's bytes without copying or checking them. The caller must not change them.
func (f Field[T]) Encoded(from Fields) (value []byte, present bool) {
	if !from.has(f.number) {
		return nil, false
	}
	entries, at, found := from.search(f.number)
	if !found || entries[at].required != f.required {
		return nil, false
	}
	return entries[at].value, true
}

// Set adds or replaces the field.
func (f Field[T]) Set(in *Fields, value T) {
	var w Writer
	f.write(value, &w)
	f.Clear(in)
	entries, at, _ := in.search(f.number)
	*in = fieldsOf(slices.Insert(entries, at, entry{f.number, f.required, w.Buf}))
}

// Clear removes the field, if it is there.
func (f Field[T]) Clear(in *Fields) {
	if entries, at, found := in.search(f.number); found {
		*in = fieldsOf(slices.Delete(entries, at, at+1))
	}
}

// WriteUint is the write function of a field or record that is one number.
func WriteUint[N ~uint8 | ~uint32 | ~uint64](n N, w *Writer) { w.Uint(uint64(n)) }

// ReadNonzero reads a number that is left out when it is 0, and so has one encoding.
func ReadNonzero(r *Reader) uint64 {
	n := r.Uint()
	if n == 0 {
		r.Failf("a field whose value is 0 must be left out")
	}
	return n
}
