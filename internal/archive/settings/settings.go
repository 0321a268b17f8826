// Package settings keeps what the archive wants for its copies, and what it knows of its providers,
// in the signed catalog. So a folder that is recovered, or a service on another machine, works towards the same state.
//
// Each setting is listed like an item of one byte with no holders. Its ID is the setting:
// a mark, a kind, and a value. No real item of one byte has such an ID, and the mark sorts
// first, so reading the settings does not read the catalog. No verdict depends on them.
package settings

import (
	"encoding/binary"
	"errors"
	"maps"
	"math"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// An ID has the mark, one byte for the kind, a number of four bytes, and a key.
const (
	mark     = "\x00\x00\x00\x00am"
	kindAt   = len(mark)
	numberAt = kindAt + 1
	keyAt    = numberAt + 4
	size     = 1
)

// The kinds of setting. Entries of other kinds are left as they are.
const (
	kindCopies = 1 + iota
	kindInferredCopies
	kindPatience
	kindMove
	// These are records; see records.go.
	kindMember
	kindNetwork
	kindInvitation
	kindPolicy
	kindRelay
)

// A Key is the start of an item's ID.
type Key [len(mesh.ItemID{}) - keyAt]byte

// A Move asks that a provider give up one item, or all that it holds if the key is zero.
type Move struct {
	From mesh.ProviderID
	Item Key
}

// MoveOf returns the move of one item.
func MoveOf(from mesh.ProviderID, id mesh.ItemID) Move { return Move{from, Key(id[:])} }

// Settings is what the archive wants. Zero values are not stated.
type Settings struct {
	// Copies is the wanted number of copies of each item. Inferred means that nobody
	// stated it, and that it was taken from a catalog that had no number.
	Copies   int
	Inferred bool
	// Patience is that of the last repair, if it was longer than the default.
	Patience uint32
	// Moves has the moves that are not finished.
	Moves map[Move]bool
}

// Is reports whether an entry of the catalog is a setting, and no item to store.
func Is(it catalog.Item) bool { return it.Size == size && len(it.Holders) == 0 && HasMark(it.ID) }

// HasMark reports whether an ID is one of those that are kept for settings.
func HasMark(id mesh.ItemID) bool { return string(id[:kindAt]) == mark }

// Leaves reports whether a provider is to give up its copy of an item.
func (s *Settings) Leaves(p mesh.ProviderID, id mesh.ItemID) bool {
	return len(s.Moves) > 0 && (s.Moves[Move{From: p}] || s.Moves[MoveOf(p, id)])
}

var errPastMark = errors.New("no setting follows")

// each visits the entries of the kinds up to last.
func each(v *catalog.Version, last byte, visit func(mesh.ItemID)) error {
	end := string(append([]byte(mark), last))
	err := v.Items(func(it catalog.Item) error {
		if string(it.ID[:numberAt]) > end {
			return errPastMark
		}
		if Is(it) {
			visit(it.ID)
		}
		return nil
	})
	if errors.Is(err, errPastMark) {
		return nil
	}
	return err
}

// Count returns how many of a version's entries are settings.
func Count(v *catalog.Version) (n uint64, err error) {
	err = each(v, math.MaxUint8, func(mesh.ItemID) { n++ })
	return n, err
}

// Read returns a version's settings.
func Read(v *catalog.Version) (*Settings, error) {
	s := &Settings{Moves: map[Move]bool{}}
	return s, each(v, kindMove, func(id mesh.ItemID) {
		switch kind, number := id[kindAt], binary.BigEndian.Uint32(id[numberAt:]); kind {
		case kindCopies, kindInferredCopies:
			s.Copies, s.Inferred = int(min(number, catalog.MaxHolders)), kind == kindInferredCopies
		case kindPatience:
			s.Patience = number
		case kindMove:
			s.Moves[Move{mesh.ProviderID(number), Key(id[keyAt:])}] = true
		}
	})
}

func (s *Settings) entries() map[mesh.ItemID]bool {
	ids := map[mesh.ItemID]bool{}
	add := func(kind byte, number uint32, key Key) {
		id := binary.BigEndian.AppendUint32(append([]byte(mark), kind), number)
		ids[mesh.ItemID(append(id, key[:]...))] = true
	}
	if s.Copies > 0 && s.Inferred {
		add(kindInferredCopies, uint32(s.Copies), Key{})
	} else if s.Copies > 0 {
		add(kindCopies, uint32(s.Copies), Key{})
	}
	if s.Patience > 0 {
		add(kindPatience, s.Patience, Key{})
	}
	for m := range s.Moves {
		add(kindMove, uint32(m.From), m.Item)
	}
	return ids
}

// Edit returns the change that edit makes to a version's settings, and false if it makes none.
func Edit(v *catalog.Version, edit func(*Settings) error) (d catalog.Draft, changed bool, err error) {
	s, err := Read(v)
	if err != nil {
		return d, false, err
	}
	before := s.entries()
	if err := edit(s); err != nil {
		return d, false, err
	}
	after := s.entries()
	var added []catalog.Item
	for id := range after {
		if !before[id] {
			added = append(added, catalog.Item{ID: id, Size: size})
		}
	}
	for id := range before {
		if !after[id] {
			d.Drop = append(d.Drop, id)
		}
	}
	d.Items = catalog.Sorted(added...)
	return d, !maps.Equal(before, after), nil
}
