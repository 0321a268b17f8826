package catalog

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A listing gives one provider's placements, in Nth's order, to a reader that
// has no catalog. It comes in pages: a version, a count, and that many item IDs,
// each followed by its proof. The proofs show that each is placed there, and the
// order that none is repeated. So a reader that knows their number has them all.
const (
	listingVersion = 1
	// ListingPage is how many placements a page has, but for the last.
	ListingPage = 256
	// MaxListingPage is the length of the longest possible page.
	MaxListingPage = 4 + ListingPage*(len(mesh.ItemID{})+2+MaxProof)
)

// ListingFrom returns the page of p's listing that begins at placement first.
func (v *Version) ListingFrom(p mesh.ProviderID, first uint64) ([]byte, error) {
	all, err := v.Holdings(p, Eventually)
	if err != nil {
		return nil, err
	}
	count := min(all.Placements-min(first, all.Placements), ListingPage)
	var w wire.Writer
	w.Uint(listingVersion)
	w.Uint(count)
	for k := range count {
		placement, err := v.Nth(p, Eventually, first+k)
		if err != nil {
			return nil, err
		}
		proof, err := v.ProveItem(placement.Item)
		if err != nil {
			return nil, err
		}
		w.Fixed(placement.Item[:])
		w.Bytes(proof)
	}
	return w.Buf, nil
}

// VerifyListing returns the placements in a page of p's listing under a trusted
// catalog root. before is those of the earlier pages, and total how many p has.
func VerifyListing(root mesh.Hash, p mesh.ProviderID, before []Placement, total uint64, page []byte) ([]Placement, error) {
	r := wire.NewReader("listing", page)
	r.Version(listingVersion)
	count := min(total-uint64(len(before)), ListingPage)
	if got := r.Uint(); got != count {
		r.Failf("it has %d placements, want %d", got, count)
	}
	var last Placement
	if len(before) > 0 {
		last = before[len(before)-1]
	}
	placements := make([]Placement, count)
	for i := range placements {
		var id mesh.ItemID
		r.Fixed(id[:])
		proof := r.Bytes(MaxProof)
		if r.Err() != nil {
			break
		}
		item, _, err := VerifyItem(root, id, proof)
		if err != nil {
			return nil, err
		}
		holder, placed := item.Holder(p)
		next := Placement{Item: id, Size: item.Size, Due: holder.Due}
		if !placed || id == EmptyItem || cmp.Or(cmp.Compare(next.Due, last.Due), bytes.Compare(id[:], last.Item[:])) <= 0 {
			return nil, fmt.Errorf("%w: item %v does not come next in the listing of provider %d", ErrBadProof, id, p)
		}
		placements[i], last = next, next
	}
	return placements, r.Close()
}
