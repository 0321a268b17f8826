package names

import (
	"errors"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/group"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// The names have four kinds of record in the catalog. docs/reference/names-format.md has their layout.
var (
	// headRecords have the newest snapshot's ID, and then the head, encrypted. Their name is zero.
	headRecords = catalog.NewLongKind(64, "head of the names")
	// snapshotRecords have each snapshot, encrypted, by its ID.
	snapshotRecords = catalog.NewLongKind(65, "snapshot of the names")
	// packRecords have the packs that the last edit's change carried. The next edit deletes them, and the change keeps them for good.
	packRecords = catalog.NewLongKind(66, "pack of the names")
	// carriers have, for each pack that was carried, the number of that change.
	carriers = catalog.NewRecordKind(67, "change that carries a pack of the names", func(seq uint64, w *wire.Writer) { w.Uint(seq) }, (*wire.Reader).Uint)
)

// IsRecord reports whether a kind of record belongs to the names: the archive's, the published ones, or those of private folders.
func IsRecord(kind uint8) bool {
	return headRecords.Number() <= kind && kind <= carriers.Number() || kind == nametree.Published.Number() || kind == group.Pointers.Number()
}

// partNameBytes is how much of a long value's name the IDs of its parts have.
const partNameBytes = catalog.PartNameBytes

// listedHead returns the ID of the newest snapshot in a catalog, which is zero if it has none, and its encrypted head.
func listedHead(v *catalog.Version) (id mesh.Hash, sealedHead []byte, err error) {
	value, err := headRecords.GetWhole(v, mesh.Hash{})
	if err != nil || value == nil {
		return id, nil, err
	}
	return cutHead(value)
}

func cutHead(value []byte) (id mesh.Hash, sealedHead []byte, err error) {
	if len(value) < len(id) {
		return id, nil, errors.New("the catalog's head of the names is cut short")
	}
	return mesh.Hash(value), value[len(id):], nil
}

// putHead makes a draft replace the catalog's head by h, and add its snapshots from an index on.
func putHead(d *catalog.Draft, a *archive.Archive, h *head, from int) error {
	keys, err := a.NamesKeys()
	if err := errors.Join(err, headRecords.DeleteAll(d, a.Version), packRecords.DeleteAll(d, a.Version)); err != nil {
		return err
	}
	for i := from; i < len(h.snapshots); i++ {
		snapshotRecords.PutWhole(d, h.snapshots[i].ID, h.snapshots[i].key.SealRecord(h.text(i)))
	}
	newest, w := h.newest(), new(wire.Writer)
	newest.link().write(w)
	h.write(w)
	headRecords.PutWhole(d, mesh.Hash{}, slices.Concat(newest.ID[:], keys[0].SealRecord(w.Buf)))
	return putPointers(d, a, h)
}

// openHead reads the catalog's head and its history. It takes the older snapshots from known, as far as that has them.
func openHead(a *archive.Archive, known *head) (*head, error) {
	value, err := headRecords.GetWhole(a.Version, mesh.Hash{})
	if err != nil {
		return nil, err
	}
	return openValue(a, value, known, func(id mesh.Hash) ([]byte, error) { return snapshotRecords.GetWhole(a.Version, id) })
}

// openValue is openHead for the value of a head's record. recordOf gives that of a snapshot.
func openValue(a *archive.Archive, value []byte, known *head, recordOf func(mesh.Hash) ([]byte, error)) (*head, error) {
	h, newest, err := openBareHead(a, value)
	if err != nil {
		return nil, err
	}
	h.snapshots, err = openHistory(recordOf, newest, known.snapshots)
	return h, err
}

// openBareHead returns the head in a record's value without its history, and the link to that.
func openBareHead(a *archive.Archive, value []byte) (*head, link, error) {
	id, sealedHead, err := cutHead(value)
	if err != nil {
		return nil, link{}, err
	}
	var text []byte
	err = withKeys(a, func(key sealed.Key) (err error) {
		text, err = key.OpenRecord(sealedHead)
		return err
	})
	if err != nil {
		return nil, link{}, err
	}
	r := wire.NewReader("head of the names", text)
	newest, h := readLink(r), readHead(r)
	if err := r.Close(); err != nil {
		return nil, link{}, err
	} else if newest.id != id {
		return nil, link{}, errors.New("the catalog's head of the names is not that of the snapshot which it names")
	}
	return h, newest, nil
}

func openHistory(recordOf func(mesh.Hash) ([]byte, error), newest link, known []Snapshot) ([]Snapshot, error) {
	upTo := map[mesh.Hash]int{{}: 0}
	for i, s := range known {
		upTo[s.ID] = i + 1
	}
	var later []Snapshot
	for at := newest; ; {
		if n, found := upTo[at.id]; found {
			slices.Reverse(later)
			return slices.Concat(known[:n], later), nil
		}
		record, err := recordOf(at.id)
		if err != nil {
			return nil, err
		}
		text, errOpen := at.key.OpenRecord(record)
		s, parent, err := decodeSnapshot(text)
		if errOpen != nil || err != nil || s.ID != at.id {
			return nil, fmt.Errorf("the catalog has no sound record of snapshot %s", at.id.Short())
		}
		later, at = append(later, s), parent
	}
}

// withKeys calls open with each key that the names may be encrypted under, for as long as it returns sealed.ErrNotOurs.
func withKeys(a *archive.Archive, open func(sealed.Key) error) error {
	keys, err := a.NamesKeys()
	if err != nil {
		return err
	}
	for _, key := range keys {
		if err := open(key); !errors.Is(err, sealed.ErrNotOurs) {
			return err
		}
	}
	return sealed.ErrNotOurs
}

// carrierOf returns the number of the change that carries a pack, or 0 if none does.
func carrierOf(v *catalog.Version, id mesh.ItemID) (uint64, error) {
	seq, _, err := carriers.Get(v, catalog.HashID(id))
	return seq, err
}

// carry makes the next change carry some packs of the cache.
func carry(d *catalog.Draft, a *archive.Archive, packs nametree.Packs) error {
	for _, p := range packs {
		data, err := readCached(a, p.ID)
		if err != nil {
			return err
		}
		packRecords.PutWhole(d, p.ID, data)
		carriers.Put(d, catalog.HashID(p.ID), a.Version.Ref().Seq+1)
	}
	return nil
}

// readCarried returns the bytes of a pack from the change that carries it, or nil if none does.
func readCarried(a *archive.Archive, id mesh.ItemID) (data []byte, err error) {
	seq, err := carrierOf(a.Version, id)
	if seq == 0 || err != nil {
		return nil, err
	}
	err = a.Store.RecordsEditedBy(seq, func(key catalog.RecordKey, part []byte) {
		if key.Kind == packRecords.Number() && slices.Equal(key.ID[:partNameBytes], id[:partNameBytes]) {
			data = append(data, part...)
		}
	})
	if err == nil && content.ID(data) != id {
		err = fmt.Errorf("change %d does not have the bytes of that pack", seq)
	}
	return data, err
}
