package archive

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Restored names the holders of an item whose copies a verdict marks lost, and that are whole again.
type Restored struct {
	Item    mesh.ItemID       `json:"item"`
	Holders []mesh.ProviderID `json:"holders"`
}

// ClearLosses makes auditors forget that some copies were lost. Only a release does that,
// so it releases them in one change and lists them again in the next. The caller has
// read each copy whole, and holds the folder.
func (a *Archive) ClearLosses(restored []Restored) error {
	released := make([]catalog.Item, len(restored))
	for i, r := range restored {
		it, err := a.Listed(r.Item)
		if err != nil {
			return err
		}
		it.Holders = slices.DeleteFunc(it.Holders, func(h catalog.Holder) bool { return slices.Contains(r.Holders, h.Provider) })
		released[i] = it
	}
	return a.unlistBriefly(catalog.Draft{Items: catalog.Sorted(released...)}, owedCopies(restored), a.Earliest())
}

func owedCopies(restored []Restored) []settings.OwedItem {
	owed := make([]settings.OwedItem, len(restored))
	for i, r := range restored {
		owed[i].ID = r.Item
		for _, p := range r.Holders {
			owed[i].Holders = append(owed[i].Holders, catalog.Holder{Provider: p})
		}
	}
	return owed
}
