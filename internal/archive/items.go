package archive

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Assign places items on a provider that will get them by other means, such as
// rsync or a shipped disk. They are not audited or paid for until the returned
// epoch, or until MarkDone.
func (a *Archive) Assign(to string, ids []mesh.ItemID) (due mesh.Epoch, err error) {
	if err := a.Begin(); err != nil {
		return 0, err
	}
	p, err := a.Provider(to)
	if err != nil {
		return 0, err
	}
	items := make([]catalog.Item, len(ids))
	for i, id := range ids {
		items[i], err = a.Listed(id)
		if err := cmp.Or(err, checkHoldable(items[i])); err != nil {
			return 0, err
		}
	}
	notBefore, due, err := a.copyTime()
	if err != nil {
		return 0, err
	}
	return due, a.EditItems(notBefore, items, func(it *catalog.Item) bool {
		_, holds := it.Holder(p.ID)
		it.Holders = append(it.Holders, catalog.Holder{Provider: p.ID, Due: due})
		return !holds
	})
}

// copyTime returns when a change signed now takes force, and when the time
// that it gives for copying ends.
func (a *Archive) copyTime() (notBefore, due mesh.Epoch, err error) {
	o, err := a.Outlook()
	notBefore = a.Earliest()
	return notBefore, notBefore + mesh.Epoch(o.Charter.Params.CopyEpochs), err
}

// RestartCopying gives every assigned copy its whole time from an epoch on. No single change may
// put a copy off, so it releases them and lists them again. The caller holds the folder.
func (a *Archive) RestartCopying(from mesh.Epoch) error {
	var released []catalog.Item
	var owed []settings.OwedItem
	err := a.Version.Items(func(it catalog.Item) error {
		isAssigned := func(h catalog.Holder) bool { return h.Due > 0 }
		if !slices.ContainsFunc(it.Holders, isAssigned) {
			return nil
		}
		assigned := catalog.Item{ID: it.ID}
		for _, h := range it.Holders {
			if isAssigned(h) {
				assigned.Holders = append(assigned.Holders, catalog.Holder{Provider: h.Provider, Due: catalog.Eventually})
			}
		}
		it.Holders = slices.DeleteFunc(slices.Clone(it.Holders), isAssigned)
		released, owed = append(released, it), append(owed, settings.OwedItem{Item: assigned})
		return nil
	})
	if err != nil {
		return err
	}
	return a.unlistBriefly(catalog.Draft{Items: slices.Values(released)}, owed, from)
}

// MarkDone ends the time for copying early, so that the provider is audited and
// paid for the items. With no IDs it covers all that the provider holds.
func (a *Archive) MarkDone(provider string, ids []mesh.ItemID) error {
	p, items, err := a.HeldBy(provider, ids)
	if err != nil {
		return err
	}
	return a.EditItems(0, items, func(it *catalog.Item) bool {
		h := &it.Holders[slices.Index(HolderIDs(*it), p)]
		pending := h.Due > 0 // even if that has passed, since a verdict may have postponed it
		h.Due = 0
		return pending
	})
}

// EditItems signs a change to those items for which edit reports one.
func (a *Archive) EditItems(notBefore mesh.Epoch, items []catalog.Item, edit func(*catalog.Item) bool) error {
	var changed []catalog.Item
	for _, it := range items {
		if edit(&it) {
			changed = append(changed, it)
		}
	}
	if len(changed) == 0 {
		return ErrNoChange
	}
	return a.Commit(catalog.Draft{NotBefore: notBefore, Items: catalog.Sorted(changed...)})
}

// HeldBy begins a change to some of a provider's items, or to all if there are no IDs.
func (a *Archive) HeldBy(name string, ids []mesh.ItemID) (p mesh.ProviderID, items []catalog.Item, err error) {
	if err := a.Begin(); err != nil {
		return 0, nil, err
	}
	p, err = a.EachHeld(name, ids, func(it catalog.Item) error { items = append(items, it); return nil })
	return p, items, err
}

// EachHeld visits items that a provider must hold, or all that it does if there are no IDs.
func (a *Archive) EachHeld(name string, ids []mesh.ItemID, visit func(catalog.Item) error) (mesh.ProviderID, error) {
	p, err := a.Provider(name)
	if err != nil {
		return 0, err
	}
	take := func(id mesh.ItemID) error {
		it, err := a.Listed(id)
		if err != nil {
			return err
		}
		if _, holds := it.Holder(p.ID); !holds {
			return fmt.Errorf("provider %q does not hold item %s", name, id)
		}
		return visit(it)
	}
	if len(ids) == 0 {
		return p.ID, a.Version.HeldBy(p.ID, func(placement catalog.Placement) error { return take(placement.Item) })
	}
	for _, id := range ids {
		if err := take(id); err != nil {
			return 0, err
		}
	}
	return p.ID, nil
}

// Totals sums up the catalog, without the entries that are settings or that point at the names.
func (a *Archive) Totals() catalog.Totals {
	totals := a.Version.Totals()
	entries, _ := settings.Count(a.Version) // whatever reads the items reports a damaged catalog
	for _, prefix := range []string{sealed.MarkerPrefix, nametree.PointerPrefix} {
		_ = a.Version.ItemsWithPrefix([]byte(prefix), func(catalog.Item) error { entries++; return nil })
	}
	totals.Items -= entries
	return totals
}

// Listed returns an item that must be in the catalog.
func (a *Archive) Listed(id mesh.ItemID) (catalog.Item, error) { return ListedIn(a.Version, id) }

func ListedIn(v *catalog.Version, id mesh.ItemID) (catalog.Item, error) {
	it, found, err := v.Item(id)
	if err == nil && !found {
		err = fmt.Errorf("item %s is not in the catalog", id)
	}
	return it, err
}

func HolderIDs(it catalog.Item) []mesh.ProviderID {
	ids := make([]mesh.ProviderID, len(it.Holders))
	for i, h := range it.Holders {
		ids[i] = h.Provider
	}
	return ids
}
