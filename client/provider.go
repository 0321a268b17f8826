package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// What a provider needs to know.
type (
	// Charter lists the auditors, the parameters and the authorized clients.
	Charter = mesh.Charter
	// Placement is an item that a provider is to hold, from epoch Due.
	Placement = catalog.Placement
	// Postponed says when assigned copies are due whose change took force late.
	Postponed = verdict.Postponed
)

// Allowed returns the loopback and private networks that the client lets the
// mesh's lists lead to.
func (c *Client) Allowed() []netip.Prefix { return c.options.Allow }

// Genesis returns the genesis that the client trusts. It must not be changed.
func (c *Client) Genesis() *Genesis { return c.genesis }

// Charter returns the charter of the verdict's epoch. It must not be changed.
func (v *Verdict) Charter() *Charter { return v.charter }

// Postponed returns the verdict's postponements, which Item and Placements have applied.
func (v *Verdict) Postponed(ctx context.Context) (Postponed, error) {
	if v.head.Commitment(verdict.PostponedSection).Count == 0 {
		return nil, nil
	}
	answer, err := v.Ask(ctx, Question{Kind: AskAccount})
	if err != nil {
		return nil, err
	}
	return answer.Postponed, nil
}

// Placements calls visit with each item that the verdict's newest catalog
// gives a provider, until it returns an error. It downloads about 1 kB for each.
// Under rules 1 and 2, or from static mirrors alone, it downloads the whole catalog.
func (v *Verdict) Placements(ctx context.Context, id ProviderID, visit func(Placement) error) error {
	if int(id) >= v.ProviderCount {
		return v.notFound(fmt.Sprint("provider ", id))
	}
	postponed, err := v.Postponed(ctx)
	if err != nil {
		return err
	}
	return v.listedPlacements(ctx, id, func(p Placement) error {
		p.Due = postponed.Due(p.Due)
		return visit(p)
	})
}

// listedPlacements is Placements with the due epochs that the catalog lists.
func (v *Verdict) listedPlacements(ctx context.Context, id ProviderID, visit func(Placement) error) error {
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
