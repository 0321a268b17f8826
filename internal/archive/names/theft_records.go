package names

import (
	"bytes"
	"context"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A thief can delete or garble any record of the names. But each change stays as it was signed,
// and an honest one has the whole of each value that it writes. So an undo reads the names from the changes.

// A partName is the start of the name of a long value, as the IDs of its parts have it.
type partName [partNameBytes]byte

// written has the long values that one change writes.
type written struct {
	seq              uint64
	head             []byte
	snapshots, packs map[partName][]byte
}

func readWritten(store *catalog.Store, seq uint64) (written, error) {
	w := written{seq: seq, snapshots: map[partName][]byte{}, packs: map[partName][]byte{}}
	err := store.RecordsEditedBy(seq, func(key catalog.RecordKey, part []byte) {
		switch name := partName(key.ID[:]); {
		case len(part) == 0:
		case key.Kind == headRecords.Number() && name == partName{}:
			w.head = append(w.head, part...)
		case key.Kind == snapshotRecords.Number():
			w.snapshots[name] = append(w.snapshots[name], part...)
		case key.Kind == packRecords.Number():
			w.packs[name] = append(w.packs[name], part...)
		}
	})
	return w, err
}

// eachWritten calls visit for each change that writes a head, in order.
func eachWritten(ctx context.Context, store *catalog.Store, visit func(written) error) error {
	for seq := uint64(1); seq <= store.Head().Seq && ctx.Err() == nil; seq++ {
		w, err := readWritten(store, seq)
		if err == nil && w.head != nil {
			err = visit(w)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// soundRecords has what the changes of a sound history wrote.
type soundRecords struct {
	snapshots map[partName][]byte
	carriers  map[mesh.ItemID]uint64
}

func newSoundRecords() soundRecords {
	return soundRecords{map[partName][]byte{}, map[mesh.ItemID]uint64{}}
}

// add takes in a change, and caches the packs that it carries. What an earlier one wrote stands.
func (s soundRecords) add(a *archive.Archive, w written) error {
	for name, record := range w.snapshots {
		if s.snapshots[name] == nil {
			s.snapshots[name] = record
		}
	}
	for name, data := range w.packs {
		id := content.ID(data)
		if partName(id[:]) != name || s.carriers[id] != 0 {
			continue
		}
		s.carriers[id] = w.seq
		if _, err := readCached(a, id); err == nil {
			continue
		}
		if _, err := cacheItem(a, data); err != nil {
			return err
		}
	}
	return nil
}

func (s soundRecords) snapshot(id mesh.Hash) ([]byte, error) {
	return s.snapshots[partName(id[:])], nil
}

// mend makes a draft put back each record that a head needs, and that the catalog lacks or has garbled.
func (s soundRecords) mend(d *catalog.Draft, v *catalog.Version, h *head) error {
	for _, snapshot := range h.snapshots {
		sound := s.snapshots[partName(snapshot.ID[:])]
		if listed, err := snapshotRecords.GetWhole(v, snapshot.ID); err != nil {
			return err
		} else if bytes.Equal(listed, sound) {
			continue
		}
		err := snapshotRecords.EachWithPrefix(v, snapshot.ID[:partNameBytes], func(id catalog.RecordID, _ []byte) error {
			snapshotRecords.Delete(d, id)
			return nil
		})
		if err != nil {
			return err
		}
		snapshotRecords.PutWhole(d, snapshot.ID, sound)
	}
	for _, p := range h.packs() {
		switch listed, malformed := carrierOf(v, p.ID); {
		case malformed == nil && listed == s.carriers[p.ID]:
		case s.carriers[p.ID] == 0:
			carriers.Delete(d, catalog.HashID(p.ID))
		default:
			carriers.Put(d, catalog.HashID(p.ID), s.carriers[p.ID])
		}
	}
	return nil
}
