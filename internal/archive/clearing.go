package archive

import (
	"errors"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// clearingFile has the copies that ClearLosses has still to list again.
const clearingFile = "clearing.json"

// Restored names the holders of an item whose copies a verdict marks lost, and that are whole again.
type Restored struct {
	Item    mesh.ItemID       `json:"item"`
	Holders []mesh.ProviderID `json:"holders"`
}

// ClearLosses makes auditors forget that some copies were lost. Only a release does that,
// so it releases them in one change and lists them again in the next. The caller has
// read each copy whole, and holds the folder.
func (a *Archive) ClearLosses(restored []Restored) error {
	if len(restored) == 0 {
		return nil
	}
	if err := a.WriteNote(clearingFile, restored); err != nil {
		return err
	}
	err := a.editRestored(restored, func(it *catalog.Item, p mesh.ProviderID) bool {
		_, holds := it.Holder(p)
		it.Holders = slices.DeleteFunc(it.Holders, func(h catalog.Holder) bool { return h.Provider == p })
		return holds
	})
	if err != nil {
		return err
	}
	return a.finishClearing()
}

// finishClearing signs the second change of ClearLosses, which a crash may have left undone.
func (a *Archive) finishClearing() error {
	var restored []Restored
	if found, err := a.ReadNote(clearingFile, &restored); !found {
		return err
	}
	providers := a.Version.Providers()
	err := a.editRestored(restored, func(it *catalog.Item, p mesh.ProviderID) bool {
		if _, holds := it.Holder(p); holds || int(p) >= len(providers) || providers[p].Retired {
			return false
		}
		it.Holders = append(it.Holders, catalog.Holder{Provider: p})
		return true
	})
	if err != nil {
		return err
	}
	return a.RemoveNote(clearingFile)
}

// editRestored signs one change to the listed items for which edit reports one.
func (a *Archive) editRestored(restored []Restored, edit func(*catalog.Item, mesh.ProviderID) bool) error {
	var changed []catalog.Item
	for _, r := range restored {
		it, listed, err := a.Version.Item(r.Item)
		if err != nil {
			return err
		}
		edited := false
		for _, p := range r.Holders {
			edited = listed && edit(&it, p) || edited
		}
		if edited {
			changed = append(changed, it)
		}
	}
	if len(changed) == 0 {
		return nil
	}
	if err := a.Commit(catalog.Draft{Items: catalog.Sorted(changed...)}); !errors.Is(err, ErrNoChange) {
		return err
	}
	return nil
}
