package archive

import (
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Assign places items on a provider that will get them by other means, such as
// rsync or a shipped disk. They are not audited or paid for until the returned
// epoch, or until MarkDone.
func (a *Archive) Assign(to string, ids []mesh.ItemID) (due mesh.Epoch, err error) {
	if err := a.begin(); err != nil {
		return 0, err
	}
	p, err := a.Provider(to)
	if err != nil {
		return 0, err
	}
	items := make([]catalog.Item, len(ids))
	for i, id := range ids {
		if items[i], err = a.listed(id); err != nil {
			return 0, err
		}
	}
	notBefore, due, err := a.copyTime()
	if err != nil {
		return 0, err
	}
	return due, a.editItems(notBefore, items, func(it *catalog.Item) bool {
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

// MarkDone ends the time for copying early, so that the provider is audited and
// paid for the items. With no IDs it covers all that the provider holds.
func (a *Archive) MarkDone(provider string, ids []mesh.ItemID) error {
	p, items, err := a.heldBy(provider, ids)
	if err != nil {
		return err
	}
	return a.editItems(0, items, func(it *catalog.Item) bool {
		h := &it.Holders[slices.Index(holderIDs(*it), p)]
		pending := h.Due > 0 // even if that has passed, since a verdict may have postponed it
		h.Due = 0
		return pending
	})
}

// Release frees a provider of items, or of all that it holds if there are no IDs.
// Unless forced, it gives up a finished copy only if the item has another that is
// good by h, which is nil if the mesh has had no verdict.
func (a *Archive) Release(provider string, ids []mesh.ItemID, h *Health, force bool) error {
	p, items, err := a.heldBy(provider, ids)
	if err != nil {
		return err
	}
	if h == nil {
		h = a.unaudited()
	}
	now := max(a.Epoch(), h.Epoch)
	if a.Genesis != nil { // a mesh that is founded anew has had epochs before its start
		now = max(now, a.Genesis.Schedule.First-1)
	}
	for _, it := range items {
		if own, _ := it.Holder(p); !force && own.Due <= now && !h.canSpare(it, p) {
			if h.Late {
				return fmt.Errorf("verdict %d may not be the latest, so it cannot tell whether the other copies are good; wait for the next, or release with --force", h.Epoch)
			}
			if slices.ContainsFunc(holderIDs(it), func(other mesh.ProviderID) bool { return other != p && h.missed(other) && h.Usable(other) }) {
				return fmt.Errorf("verdict %d is thin, so it cannot tell whether %q has the only finished copy of item %s; wait for the next, or release with --force", h.Epoch, provider, it.ID)
			}
			return fmt.Errorf("%q has the only finished copy of item %s that may be good; move it, or release it with --force", provider, it.ID)
		}
	}
	return a.editItems(0, items, func(it *catalog.Item) bool {
		it.Holders = slices.DeleteFunc(it.Holders, func(h catalog.Holder) bool { return h.Provider == p })
		return true
	})
}

// editItems signs a change to those items for which edit reports one.
func (a *Archive) editItems(notBefore mesh.Epoch, items []catalog.Item, edit func(*catalog.Item) bool) error {
	var changed []catalog.Item
	for _, it := range items {
		if edit(&it) {
			changed = append(changed, it)
		}
	}
	if len(changed) == 0 {
		return ErrNoChange
	}
	return a.commit(catalog.Draft{NotBefore: notBefore, Items: catalog.Sorted(changed...)})
}

// heldBy begins a change to some of a provider's items, or to all if there are no IDs.
func (a *Archive) heldBy(name string, ids []mesh.ItemID) (p mesh.ProviderID, items []catalog.Item, err error) {
	if err := a.begin(); err != nil {
		return 0, nil, err
	}
	p, err = a.eachHeld(name, ids, func(it catalog.Item) error { items = append(items, it); return nil })
	return p, items, err
}

// eachHeld visits items that a provider must hold, or all that it does if there are no IDs.
func (a *Archive) eachHeld(name string, ids []mesh.ItemID, visit func(catalog.Item) error) (mesh.ProviderID, error) {
	p, err := a.Provider(name)
	if err != nil {
		return 0, err
	}
	take := func(id mesh.ItemID) error {
		it, err := a.listed(id)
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

// listed returns an item that must be in the catalog.
func (a *Archive) listed(id mesh.ItemID) (catalog.Item, error) { return listedIn(a.Version, id) }

func listedIn(v *catalog.Version, id mesh.ItemID) (catalog.Item, error) {
	it, found, err := v.Item(id)
	if err == nil && !found {
		err = fmt.Errorf("item %s is not in the catalog", id)
	}
	return it, err
}

func holderIDs(it catalog.Item) []mesh.ProviderID {
	ids := make([]mesh.ProviderID, len(it.Holders))
	for i, h := range it.Holders {
		ids[i] = h.Provider
	}
	return ids
}
