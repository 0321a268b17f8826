package names

import (
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A Snapshot is the names as one command left them.
type Snapshot struct {
	// ID is a hash of the snapshot and of all those before it.
	ID mesh.Hash `json:"id"`
	// Number is its place in the history. That is final only once a verdict has adopted it.
	// The number 0 is that of no snapshot: the converter keeps in it what belongs to all the old ones.
	Number  uint64    `json:"number"`
	Time    time.Time `json:"time"`
	Command string    `json:"command"`
	// Reason is the user's own word on why the command was run.
	Reason string `json:"reason,omitempty"`

	// key opens the snapshot's record. The next snapshot has it, so the head opens the whole history and no later one.
	key sealed.Key
	// stamp is random, and stays the same when the edit is made again.
	stamp [16]byte
	paths nametree.Ref
	// packs are those that it has added to the log.
	packs nametree.Packs
	// formerly are the numbers that the edit had before other changes took its place.
	formerly []uint64
	// followsLoss means that an earlier release has lost snapshots just before this one.
	followsLoss bool
	// confirmedFrom is 0, or the first File.Revision after the conversion; see View.Unconfirmed.
	confirmedFrom uint64
	scopes        []scope
	gaps          []gap
	// takenDown are the items that were dropped by their IDs, and broughtBack those that an import has listed again on purpose.
	takenDown, broughtBack []mesh.ItemID
	// undone has the indexes in the history of snapshots that stolen keys made, whose gaps and scopes no longer count.
	undone []uint64
	// maker is what the snapshot says of who made it; see Authors.
	maker maker
	// fields has the tagged fields as they were read or written, so that the text stays the same.
	fields wire.Fields
}

// A link leads to a snapshot's record, and opens it. The zero link ends a history.
type link struct {
	id  mesh.Hash
	key sealed.Key
}

func (s Snapshot) link() link { return link{s.ID, s.key} }

func (l link) write(w *wire.Writer) {
	w.Fixed(l.id[:])
	w.Fixed(l.key[:])
}

func readLink(r *wire.Reader) (l link) {
	r.Fixed(l.id[:])
	r.Fixed(l.key[:])
	return l
}

// encode returns the text of a snapshot's record.
func (s Snapshot) encode(parent link) []byte {
	w := new(wire.Writer)
	parent.write(w)
	w.Uint(s.Number)
	w.Uint(uint64(s.Time.Unix()))
	writeText(w, s.Command)
	w.Fixed(s.stamp[:])
	s.paths.Encode(w)
	s.packs.Encode(w)
	writeList(w, s.formerly, w.Uint)
	w.Bool(s.followsLoss)
	w.Uint(s.confirmedFrom)
	writeList(w, s.scopes, func(s scope) { s.write(w) })
	writeList(w, s.gaps, func(g gap) { g.write(w) })
	writeIDs(w, s.takenDown)
	writeIDs(w, s.broughtBack)
	writeList(w, s.undone, w.Uint)
	s.fields.Write(w)
	return w.Buf
}

func decodeSnapshot(text []byte) (s Snapshot, parent link, err error) {
	r := wire.NewReader("record of a snapshot", text)
	parent = readLink(r)
	s.Number, s.Time, s.Command = r.Uint(), time.Unix(int64(r.Uint()), 0).UTC(), readText(r)
	r.Fixed(s.stamp[:])
	s.paths, s.packs, s.formerly = nametree.DecodeRef(r), nametree.DecodePacks(r), readList(r, r.Uint)
	s.followsLoss, s.confirmedFrom = r.Bool(), r.Uint()
	s.scopes = readList(r, func() scope { return readScope(r) })
	s.gaps = readList(r, func() gap { return readGap(r) })
	s.takenDown, s.broughtBack = readIDs(r), readIDs(r)
	s.undone = readList(r, r.Uint)
	s.fields = snapshotFields.Read(r)
	s.Reason, _ = reasonField.Get(s.fields)
	s.maker, _ = makerField.Get(s.fields)
	s.name(text)
	return s, parent, r.Close()
}

// name derives a snapshot's ID and key from its text, which has a random stamp and so cannot be guessed.
func (s *Snapshot) name(text []byte) {
	key := mesh.Sum("snapshot key", text)
	s.ID, s.key = mesh.Sum("snapshot", text), sealed.Key(key[:])
}

// add makes a snapshot the newest. Other heads that share the history stay as they are.
func (h *head) add(s Snapshot) {
	setUnlessZero(reasonField, &s.fields, s.Reason)
	setUnlessZero(makerField, &s.fields, s.maker)
	text := s.encode(h.newest().link())
	s.name(text)
	if longer := extendDecoded(h.snapshots, text); longer != nil {
		h.snapshots = longer
	} else {
		h.snapshots = append(slices.Clip(h.snapshots), s)
	}
}

// text returns the encoding of the snapshot at an index.
func (h *head) text(i int) []byte {
	return h.snapshots[i].encode(h.before(len(h.snapshots) - i).link())
}
