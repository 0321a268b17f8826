package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Place uploads items until each has the given number of holders, from the
// imported files or else from other holders.
func (a *Archive) Place(ctx context.Context, copies int, how Copying) (*Copied, error) {
	if err := checkCopies(copies); err != nil {
		return nil, err
	}
	if err := a.beginCopying(how); err != nil {
		return nil, err
	}
	todo := newBacklog(a.dir)
	defer todo.close()
	err := a.Version.Items(func(it catalog.Item) error {
		if len(it.Holders) >= copies || sealed.IsNote(it) {
			return nil
		}
		return todo.add(it.ID, rank{})
	})
	if err != nil {
		return nil, err
	}
	return a.work(ctx, todo, how, func(it catalog.Item) task {
		return task{item: it, need: copies - len(it.Holders)}
	})
}

// PlaceWithNames is StoreNames and then Place. The names go first, since placing may
// take days, and trouble with them does not hold up the data.
func (a *Archive) PlaceWithNames(ctx context.Context, copies int, how Copying) (*Copied, error) {
	if how.DryRun {
		return a.Place(ctx, copies, how)
	}
	stored, namesErr := a.StoreNames(ctx, copies, how)
	got, err := a.Place(ctx, copies, how)
	if got != nil && namesErr != nil {
		got.NamesFailed = namesErr.Error()
	} else if got != nil {
		got.NamesStored = stored
	}
	return got, cmp.Or(err, ctx.Err())
}

func checkCopies(copies int) error {
	if copies < 1 || copies > catalog.MaxHolders {
		return fmt.Errorf("an item can have 1 to %d copies, not %d", catalog.MaxHolders, copies)
	}
	return nil
}

// Move copies items from a provider to others, and releases each old copy once
// the new one is stored. With no IDs it moves all that the provider holds.
func (a *Archive) Move(ctx context.Context, from string, ids []mesh.ItemID, how Copying) (*Copied, error) {
	if err := a.beginCopying(how); err != nil {
		return nil, err
	}
	todo := newBacklog(a.dir)
	defer todo.close()
	p, err := a.eachHeld(from, ids, func(it catalog.Item) error { return todo.add(it.ID, rank{}) })
	if err != nil {
		return nil, err
	}
	return a.work(ctx, todo, how, func(it catalog.Item) task {
		// The provider that is leaving is the likeliest to be down, so it is asked last.
		return task{item: it, need: 1, doubtful: []mesh.ProviderID{p}, replace: []mesh.ProviderID{p}}
	})
}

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
	now := a.Epoch()
	return a.editItems(0, items, func(it *catalog.Item) bool {
		h := &it.Holders[slices.Index(holderIDs(*it), p)]
		pending := h.Due > now
		h.Due = 0
		return pending
	})
}

// Release frees a provider of items, or of all that it holds if there are no
// IDs. Unless forced, it refuses to give up an item's last finished copy.
func (a *Archive) Release(provider string, ids []mesh.ItemID, force bool) error {
	p, items, err := a.heldBy(provider, ids)
	if err != nil {
		return err
	}
	now := a.Epoch()
	for _, it := range items {
		own, _ := it.Holder(p)
		other := func(h catalog.Holder) bool { return h.Provider != p && h.Due <= now }
		if !force && own.Due <= now && !slices.ContainsFunc(it.Holders, other) {
			return fmt.Errorf("%q has the only finished copy of item %s; move it, or release it with --force", provider, it.ID)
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
