// Package settings keeps what the archive wants for its copies, and what it knows of its providers,
// in the signed catalog. So a folder that is recovered, or a service on another machine, works towards the same state.
//
// Each setting is a typed record, and no verdict depends on any. A mesh that has not been
// upgraded has them in another form, which the same functions read; see old.go.
package settings

import (
	"encoding/binary"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A Key is the start of an item's ID.
type Key [21]byte

// A Move asks that a provider give up one item, or all that it holds if the key is zero.
type Move struct {
	From mesh.ProviderID
	Item Key
}

// MoveOf returns the move of one item.
func MoveOf(from mesh.ProviderID, id mesh.ItemID) Move { return Move{from, Key(id[:])} }

// A move's record says all in its ID.
var moveKind = catalog.NewRecordKind(17, "move", func(open bool, w *wire.Writer) { w.Bool(open) }, (*wire.Reader).Bool)

func (m Move) id() (id catalog.RecordID) {
	binary.BigEndian.PutUint32(id[:], uint32(m.From))
	copy(id[4:], m.Item[:])
	return id
}

func moveWith(id catalog.RecordID) Move {
	return Move{mesh.ProviderID(binary.BigEndian.Uint32(id[:])), Key(id[4:])}
}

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

// One record has all of Settings but its moves.
var wantedKind = catalog.NewRecordKind(16, "wanted copies", func(s Settings, w *wire.Writer) {
	w.Count(s.Copies)
	w.Bool(s.Inferred && s.Copies > 0)
	w.Uint(uint64(s.Patience))
}, func(r *wire.Reader) Settings {
	return Settings{Copies: int(r.UintUpTo(catalog.MaxHolders)), Inferred: r.Bool(), Patience: r.Uint32()}
})

// Leaves reports whether a provider is to give up its copy of an item.
func (s *Settings) Leaves(p mesh.ProviderID, id mesh.ItemID) bool {
	return len(s.Moves) > 0 && (s.Moves[Move{From: p}] || s.Moves[MoveOf(p, id)])
}

// Read returns a version's settings.
func Read(v *catalog.Version) (*Settings, error) {
	if !v.Charter().Tagged() {
		return readOld(v)
	}
	s, _, err := wantedKind.Get(v, catalog.RecordID{})
	s.Moves = map[Move]bool{}
	if err != nil {
		return &s, err
	}
	return &s, moveKind.Each(v, func(id catalog.RecordID, _ bool) error {
		s.Moves[moveWith(id)] = true
		return nil
	})
}

// Put writes the settings, and deletes none.
func (e Edits) Put(s *Settings) {
	if s.Copies > 0 || s.Patience > 0 {
		e[wantedKind.Key(catalog.RecordID{})] = wantedKind.Encode(*s)
	}
	for m := range s.Moves {
		e[moveKind.Key(m.id())] = moveKind.Encode(true)
	}
}

// Edit returns the change that edit makes to a version's settings, and false if it makes none.
func Edit(v *catalog.Version, edit func(*Settings) error) (d catalog.Draft, changed bool, err error) {
	s, err := Read(v)
	if err != nil {
		return d, false, err
	}
	edits := Edits{}
	edits.Put(s)
	for key := range edits {
		edits[key] = nil
	}
	if err := edit(s); err != nil {
		return d, false, err
	}
	edits.Put(s)
	err = edits.AddTo(&d, v)
	return d, len(d.Records) > 0, err
}
