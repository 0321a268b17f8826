package settings

import (
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Unproved has the copies of one item that a stolen key listed. None counts until the archive has read it whole.
type Unproved struct {
	Item mesh.ItemID
	// Since is the number of the change that undid the theft.
	Since   uint64
	Holders []mesh.ProviderID
}

var unprovedKind = catalog.NewRecordKind(80, "unproved copies", func(u Unproved, w *wire.Writer) {
	w.Fixed(u.Item[:])
	w.Uint(u.Since)
	wire.WriteList(w, u.Holders, wire.WriteUint[mesh.ProviderID])
}, func(r *wire.Reader) (u Unproved) {
	r.Fixed(u.Item[:])
	u.Since = r.Uint()
	u.Holders = wire.ReadList(r, catalog.MaxHolders, func(r *wire.Reader) mesh.ProviderID {
		return mesh.ProviderID(r.UintUpTo(catalog.MaxProviders - 1))
	})
	return u
})

// EachUnproved calls visit for each item that has unproved copies.
func EachUnproved(v *catalog.Version, visit func(Unproved) error) error {
	return unprovedKind.Each(v, func(_ catalog.RecordID, u Unproved) error { return visit(u) })
}

// FindUnproved returns an item's unproved copies, as a draft leaves them.
func FindUnproved(v *catalog.Version, d *catalog.Draft, item mesh.ItemID) (Unproved, error) {
	id := catalog.HashID(item)
	if value, edited := d.Records[unprovedKind.Key(id)]; edited && len(value) == 0 {
		return Unproved{}, nil
	} else if edited {
		return unprovedKind.Decode(value)
	}
	u, _, err := unprovedKind.Get(v, id)
	return u, err
}

// PutUnproved makes a draft write an item's unproved copies, or delete the record if there are none.
func PutUnproved(d *catalog.Draft, u Unproved) {
	if len(u.Holders) == 0 {
		unprovedKind.Delete(d, catalog.HashID(u.Item))
	} else {
		unprovedKind.Put(d, catalog.HashID(u.Item), u)
	}
}
