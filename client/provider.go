package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// What a provider needs to know.
type (
	// Charter lists the auditors, the parameters and the authorized clients.
	Charter = mesh.Charter
	// Placement is an item that a provider is to hold, from epoch Due.
	Placement = catalog.Placement
)

// Allowed returns the loopback and private networks that the client lets the
// mesh's lists lead to.
func (c *Client) Allowed() []netip.Prefix { return c.options.Allow }

// Genesis returns the genesis that the client trusts. It must not be changed.
func (c *Client) Genesis() *Genesis { return c.genesis }

// Charter returns the charter of the verdict's epoch. It must not be changed.
func (v *Verdict) Charter() *Charter { return v.charter }

// Placements calls visit with each item that the verdict's newest catalog
// gives a provider, until it returns an error. It downloads about 1 kB for each.
// Under rules 1 and 2, or from static mirrors alone, it downloads the whole catalog.
func (v *Verdict) Placements(ctx context.Context, id ProviderID, visit func(Placement) error) error {
	if int(id) >= v.ProviderCount {
		return v.notFound(fmt.Sprint("provider ", id))
	}
	account, err := v.Account(ctx, id)
	if err != nil {
		return err
	} else if account == nil {
		return v.placementsInCatalog(ctx, id, visit)
	}
	placements, err := v.client.pool.Holdings(ctx, v.head.After.Catalog, id, account.Copies)
	if errors.Is(err, fs.ErrNotExist) {
		return v.placementsInCatalog(ctx, id, visit)
	} else if err != nil {
		return err
	}
	empty, err := v.Ask(ctx, Question{Kind: AskItem, Item: catalog.EmptyItem}) // no listing has it
	if err != nil {
		return err
	}
	if empty.Item != nil {
		for _, h := range empty.Item.Holders {
			if h.Provider.ID == id {
				placements = append(placements, Placement{Item: catalog.EmptyItem, Due: h.Due})
			}
		}
	}
	for _, placement := range placements {
		if err := visit(placement); err != nil {
			return err
		}
	}
	return nil
}

func (v *Verdict) placementsInCatalog(ctx context.Context, id ProviderID, visit func(Placement) error) error {
	newest := v.head.After.Catalog
	return v.client.withCatalog(ctx, newest, func(store *catalog.Store) error {
		version, err := store.At(newest.Seq)
		if err != nil {
			return err
		}
		return version.HeldBy(id, visit)
	})
}

// Released returns those of a provider's stored items that the mesh no longer
// needs from it: the catalog does not place them on it, in the verdict's epoch or
// the next two, and each has a passing copy elsewhere or has been dropped.
// It refuses a verdict that may not be the latest, and downloads the catalog.
//
// A passing copy may never have been read, and its holder may be deleting it
// too. So before deleting its own, a provider must stop serving it and then
// read the whole item from another, as `auditmesh provider prune` does.
func (v *Verdict) Released(ctx context.Context, id ProviderID, stored []ItemID) (released []ItemID, err error) {
	if v.Unconfirmed != nil || v.Late() {
		return nil, fmt.Errorf("verdict %d may not be the latest, so it cannot say what is released", v.Epoch)
	}
	table, err := v.Table(ctx)
	if err != nil {
		return nil, err
	}
	if int(id) >= len(table.Providers) {
		return nil, v.notFound(fmt.Sprint("provider ", id))
	}
	err = v.client.withCatalog(ctx, v.head.After.Catalog, func(store *catalog.Store) error {
		spare, unlisted, err := v.spare(store, table, id, stored)
		if err == nil {
			unlisted, err = store.Dropped(v.head.After.Catalog.Seq, unlisted)
		}
		released = append(spare, unlisted...)
		return err
	})
	return released, err
}

// spare sorts the items that p need not hold into those with a passing copy
// elsewhere and those that the catalog does not list. It leaves out the rest.
func (v *Verdict) spare(store *catalog.Store, table *Table, p ProviderID, items []ItemID) (spare, unlisted []ItemID, err error) {
	h := v.head
	for _, seq := range []uint64{h.Plan, h.Terms.Catalog.Seq, h.Next.Catalog.Seq, h.After.Catalog.Seq} {
		version, err := store.At(seq)
		if err == nil {
			items, err = notHeld(version, p, items)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	newest, err := store.At(h.After.Catalog.Seq)
	if err != nil {
		return nil, nil, err
	}
	audited, err := store.At(h.Plan) // older than the epoch's own after a late verdict
	if err != nil {
		return nil, nil, err
	}
	doubted := map[ItemID][]ProviderID{}
	for _, f := range table.Findings {
		doubted[f.Item] = append(doubted[f.Item], f.Provider)
	}
	for _, id := range items {
		item, listed, err := newest.Item(id)
		if err != nil {
			return nil, nil, err
		}
		sound := func(other catalog.Holder) bool {
			checked, _ := audited.Holds(other.Provider, id, v.Epoch) // false on an error
			row := &table.Providers[other.Provider]
			return checked && row.Standing.Passes() && !row.Unverified && !slices.Contains(doubted[id], other.Provider)
		}
		if !listed {
			unlisted = append(unlisted, id)
		} else if slices.ContainsFunc(item.Holders, sound) {
			spare = append(spare, id)
		}
	}
	return spare, unlisted, nil
}

// notHeld returns the items that a version does not place on p, due or not.
func notHeld(version *catalog.Version, p ProviderID, items []ItemID) (others []ItemID, err error) {
	for _, id := range items {
		if holds, err := version.Holds(p, id, catalog.Eventually); err != nil {
			return nil, err
		} else if !holds {
			others = append(others, id)
		}
	}
	return others, nil
}
