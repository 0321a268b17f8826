package client

import (
	"context"
	"fmt"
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

// Charter returns the charter of the verdict's epoch. It must not be changed.
func (v *Verdict) Charter() *Charter { return v.charter }

// Placements calls visit with each item that the verdict's newest catalog
// gives a provider, until it returns an error. It downloads the catalog.
func (v *Verdict) Placements(ctx context.Context, id ProviderID, visit func(Placement) error) error {
	newest := v.head.After.Catalog
	return v.client.withCatalog(ctx, newest, func(store *catalog.Store) error {
		version, err := store.At(newest.Seq)
		if err != nil {
			return err
		}
		if int(id) >= len(version.Providers()) {
			return v.notFound(fmt.Sprint("provider ", id))
		}
		return version.HeldBy(id, visit)
	})
}

// Released returns those of a provider's stored items that it can safely
// delete: the catalog placed them on it and no longer does, in the verdict's epoch
// or the next two, and each has a passing copy elsewhere or has been dropped.
// It refuses a verdict that may not be the latest, and downloads the catalog.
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
		spare, err := v.spare(store, table, id, stored)
		if err == nil {
			released, err = onceHeld(store, v.head.After.Catalog.Seq, id, spare)
		}
		return err
	})
	return released, err
}

// spare returns the items that p need not hold, and whose safety does not rest on it.
func (v *Verdict) spare(store *catalog.Store, table *Table, p ProviderID, items []ItemID) ([]ItemID, error) {
	h := v.head
	for _, ref := range []mesh.CatalogRef{h.Terms.Catalog, h.Next.Catalog, h.After.Catalog} {
		version, err := store.At(ref.Seq)
		if err == nil {
			_, items, err = splitHeld(version, p, items)
		}
		if err != nil {
			return nil, err
		}
	}
	newest, err := store.At(h.After.Catalog.Seq)
	if err != nil {
		return nil, err
	}
	audited, err := store.At(h.Plan) // older than the epoch's own after a late verdict
	if err != nil {
		return nil, err
	}
	doubted := map[ItemID][]ProviderID{}
	for _, f := range table.Findings {
		doubted[f.Item] = append(doubted[f.Item], f.Provider)
	}
	var spare []ItemID
	for _, id := range items {
		item, listed, err := newest.Item(id)
		if err != nil {
			return nil, err
		}
		sound := func(other catalog.Holder) bool {
			checked, _ := audited.Holds(other.Provider, id, v.Epoch) // false on an error
			row := &table.Providers[other.Provider]
			return checked && row.Standing.Passes() && !row.Unverified && !slices.Contains(doubted[id], other.Provider)
		}
		if !listed || slices.ContainsFunc(item.Holders, sound) {
			spare = append(spare, id)
		}
	}
	return spare, nil
}

// onceHeld returns the items that p held before some release, up to change seq.
func onceHeld(store *catalog.Store, seq uint64, p ProviderID, items []ItemID) (found []ItemID, err error) {
	for seq > 0 && len(items) > 0 {
		version, err := store.At(seq)
		if err != nil {
			return nil, err
		}
		var held []ItemID
		if held, items, err = splitHeld(version, p, items); err != nil {
			return nil, err
		}
		if found, seq = append(found, held...), 0; int(p) < len(version.Providers()) {
			seq = max(version.LastRelease(p), 1) - 1
		}
	}
	return found, nil
}

// splitHeld divides items by whether a version places them on p, due or not.
func splitHeld(version *catalog.Version, p ProviderID, items []ItemID) (held, others []ItemID, err error) {
	for _, id := range items {
		switch holds, err := version.Holds(p, id, catalog.Eventually); {
		case err != nil:
			return nil, nil, err
		case holds:
			held = append(held, id)
		default:
			others = append(others, id)
		}
	}
	return held, others, nil
}
