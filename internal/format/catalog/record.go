package catalog

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/catalog/trie"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const (
	// FirstRecordKind is the lowest kind of record. Records share a tree with the
	// providers, whose keys all begin with a lower byte.
	FirstRecordKind = 16
	// MaxRecordBytes bounds a record's value.
	MaxRecordBytes = trie.MaxValue

	// StripeKind and LayoutKind are the kinds of package stripe. They say where coded items lie, so working keys need rights to delete them.
	// The value of a stripe's record ends in IDs of its shards.
	StripeKind, LayoutKind = 40, 41
	// WithdrawnKind and NoticeKind are the kinds of package withdrawal. No change may list an item whose HashID has a record of the first.
	WithdrawnKind, NoticeKind = 110, 111
	// GroupKind and GrantKind are the kinds of package group. They say who can read private files.
	GroupKind, GrantKind = 120, 121
)

// OnlyRootEdits reports whether no working key may edit the records of a kind, whatever its own set of kinds.
func OnlyRootEdits(kind uint8) bool {
	return kind == WithdrawnKind || kind == NoticeKind || kind == GroupKind || kind == GrantKind
}

// A RecordID tells the records of one kind apart. A kind with one record uses the zero ID.
type RecordID [len(trie.Key{}) - 1]byte

// NumberID returns the ID of a numbered record. Such IDs sort as their numbers do.
func NumberID[N ~uint32 | ~uint64](n N) (id RecordID) {
	binary.BigEndian.PutUint64(id[:], uint64(n))
	return id
}

// Number is the inverse of NumberID.
func (id RecordID) Number() uint64 { return binary.BigEndian.Uint64(id[:]) }

// HashID returns the ID of a record that a hash names: all of the hash but its last byte.
func HashID(hash [32]byte) RecordID { return RecordID(hash[:]) }

// A RecordKey names one record in the catalog.
type RecordKey struct {
	Kind uint8
	ID   RecordID
}

func (k RecordKey) inTree() *trie.Key {
	key := trie.Key{k.Kind}
	copy(key[1:], k.ID[:])
	return &key
}

func recordKeyOf(key *trie.Key) RecordKey { return RecordKey{key[0], RecordID(key[1:])} }

// isRecord tells a record's key from a provider's.
func isRecord(key *trie.Key) bool { return key[0] >= FirstRecordKind }

// String returns the kind and the ID in 64 hex digits.
func (k RecordKey) String() string { return fmt.Sprintf("%x", *k.inTree()) }

// MarshalText returns String.
func (k RecordKey) MarshalText() ([]byte, error) { return wire.Hex(k.inTree()[:]) }

// UnmarshalText is the inverse of MarshalText.
func (k *RecordKey) UnmarshalText(text []byte) error {
	var key trie.Key
	if err := wire.Unhex("a record's key", key[:], text); err != nil {
		return err
	}
	*k = recordKeyOf(&key)
	return k.check()
}

func (k RecordKey) check() error {
	if k.Kind < FirstRecordKind {
		return fmt.Errorf("record %s: kinds begin at %d", k, FirstRecordKind)
	}
	return nil
}

// A RecordReader reads the records of one catalog version. *Version and RecordProofs are RecordReaders.
type RecordReader interface {
	// Record returns a record's value, or nil if there is none.
	Record(RecordKey) ([]byte, error)
	// Records calls visit, by rising ID, for each record of a kind whose ID has a prefix, until it returns an error.
	Records(kind uint8, prefix []byte, visit func(RecordID, []byte) error) error
}

// A RecordKind reads and writes the records of one kind, whose values are Ts.
// To the catalog a value is only bytes, so a new kind needs no new auditors.
type RecordKind[T any] struct {
	number uint8
	name   string
	write  func(T, *wire.Writer)
	read   func(*wire.Reader) T
}

// kindNames has the name of each kind that this program has declared, by number.
var kindNames sync.Map

// NewRecordKind declares a kind. write must append from 1 to MaxRecordBytes bytes.
func NewRecordKind[T any](number uint8, name string, write func(T, *wire.Writer), read func(*wire.Reader) T) RecordKind[T] {
	if other, taken := kindNames.LoadOrStore(number, name); taken || number < FirstRecordKind {
		panic(fmt.Sprintf("catalog: kind %d is not free for %q (%v)", number, name, other))
	}
	return RecordKind[T]{number, name, write, read}
}

// Number returns the kind's number, which its keys begin with.
func (k RecordKind[T]) Number() uint8 { return k.number }

// Key returns the key of the kind's record with an ID.
func (k RecordKind[T]) Key(id RecordID) RecordKey { return RecordKey{k.number, id} }

// Encode returns a record's value.
func (k RecordKind[T]) Encode(value T) []byte {
	var w wire.Writer
	k.write(value, &w)
	if len(w.Buf) == 0 {
		panic("catalog: an empty value would delete a record of " + k.name)
	}
	return w.Buf
}

// Decode is the inverse of Encode.
func (k RecordKind[T]) Decode(data []byte) (T, error) {
	r := wire.NewReader("record of "+k.name, data)
	value := k.read(r)
	return value, r.Close()
}

// Put makes a draft add or replace a record.
func (k RecordKind[T]) Put(d *Draft, id RecordID, value T) { d.SetRecord(k.Key(id), k.Encode(value)) }

// Delete makes a draft delete a record, which need not exist.
func (k RecordKind[T]) Delete(d *Draft, id RecordID) { d.SetRecord(k.Key(id), nil) }

// Get returns a record, and whether there is one.
func (k RecordKind[T]) Get(from RecordReader, id RecordID) (value T, found bool, err error) {
	data, err := from.Record(k.Key(id))
	if err != nil || data == nil {
		return value, false, err
	}
	value, err = k.Decode(data)
	return value, err == nil, err
}

// Each calls visit for each of the kind's records, by rising ID, until it returns an error.
func (k RecordKind[T]) Each(from RecordReader, visit func(RecordID, T) error) error {
	return k.EachWithPrefix(from, nil, visit)
}

// EachWithPrefix is Each for the records whose IDs begin with some bytes.
func (k RecordKind[T]) EachWithPrefix(from RecordReader, prefix []byte, visit func(RecordID, T) error) error {
	return from.Records(k.number, prefix, func(id RecordID, data []byte) error {
		value, err := k.Decode(data)
		if err != nil {
			return err
		}
		return visit(id, value)
	})
}

// DeclaredKinds returns the name of each kind that this program has declared, by number.
func DeclaredKinds() map[uint8]string {
	kinds := map[uint8]string{}
	kindNames.Range(func(number, name any) bool { kinds[number.(uint8)] = name.(string); return true })
	return kinds
}
