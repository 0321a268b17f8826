package bulletin

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// MaxEntries bounds a list.
const MaxEntries = 1 << 20

// Reason says why a provider is in a bulletin.
type Reason uint8

// The reasons. Down and Flaky suspend a provider.
const (
	Unlisted  Reason = iota // the bulletin says nothing of it
	Down                    // it does not answer
	Flaky                   // it drops part of its reads
	Answering               // the verdict failed it, but it answers again
)

var reasonNames = []string{"unlisted", "down", "flaky", "answering"}

// Suspends reports whether clients should try the provider last.
func (r Reason) Suspends() bool { return r == Down || r == Flaky }

// Listed reports whether an entry can have this reason.
func (r Reason) Listed() bool { return r >= Down && r <= Answering }

// String returns the reason's name in JSON and messages.
func (r Reason) String() string {
	if int(r) >= len(reasonNames) {
		return fmt.Sprintf("reason %d", uint8(r))
	}
	return reasonNames[r]
}

// MarshalText returns String.
func (r Reason) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (r *Reason) UnmarshalText(text []byte) error {
	i := slices.Index(reasonNames, string(text))
	if i < 0 {
		return fmt.Errorf("%q is no reason in a bulletin", text)
	}
	*r = Reason(i)
	return nil
}

// Entry is what a bulletin says of one provider.
type Entry struct {
	Provider mesh.ProviderID `json:"provider"`
	Reason   Reason          `json:"reason"`
}

// WriteEntries appends entries, which must be in rising order of provider, to w.
// Most take two bytes.
func WriteEntries(w *wire.Writer, entries []Entry) {
	w.Count(len(entries))
	var next uint64
	for _, e := range entries {
		w.Uint(uint64(e.Provider) - next)
		w.Uint(uint64(e.Reason))
		next = uint64(e.Provider) + 1
	}
}

// ReadEntries is the inverse of WriteEntries.
func ReadEntries(r *wire.Reader) []Entry {
	var next uint64
	return wire.ReadList(r, MaxEntries, func(r *wire.Reader) Entry {
		id := next + uint64(r.Uint32())
		e := Entry{mesh.ProviderID(id), Reason(r.UintUpTo(uint64(Answering)))}
		if uint64(e.Provider) != id || !e.Reason.Listed() {
			r.Failf("the entry for provider %d is out of range", id)
		}
		next = id + 1
		return e
	})
}

// List is a bulletin's entries under a Merkle root. It is immutable, and the zero value is empty.
type List struct{ rows *merkle.Map }

// NewList returns the list of entries, in any order. Their providers must be distinct,
// and their reasons Listed. It costs two hashes an entry.
func NewList(entries []Entry) List {
	var b merkle.Builder
	for _, e := range entries {
		b.Add(verdict.ProviderKey(e.Provider), []byte{byte(e.Reason)})
	}
	return List{b.Map()}
}

// Len returns the number of entries.
func (l List) Len() int { return l.rows.Len() }

// Commitment returns the length and root that a header holds.
func (l List) Commitment() merkle.Commitment { return l.rows.Commitment() }

// Reason returns what the list says of a provider.
func (l List) Reason(p mesh.ProviderID) Reason {
	if value, found := l.rows.Get(verdict.ProviderKey(p)); found {
		return Reason(value[0])
	}
	return Unlisted
}

// Entries returns the entries in rising order of provider.
func (l List) Entries() []Entry {
	entries := make([]Entry, 0, l.Len())
	for key, value := range l.rows.All() {
		entries = append(entries, Entry{mesh.ProviderID(binary.BigEndian.Uint32(key)), Reason(value[0])})
	}
	return entries
}

func query(p mesh.ProviderID) merkle.Query { return merkle.Query{Key: verdict.ProviderKey(p)} }

// reasonIn returns what a proof shows of a provider.
func reasonIn(proved *merkle.Excerpt, p mesh.ProviderID) (Reason, error) {
	rows, err := proved.Find(query(p))
	if err != nil || len(rows) == 0 {
		return Unlisted, err
	}
	if value := rows[0].Value; len(value) == 1 && Reason(value[0]).Listed() {
		return Reason(value[0]), nil
	}
	return Unlisted, errors.New("its entry has an unknown reason")
}
