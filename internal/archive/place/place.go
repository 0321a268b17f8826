package place

import (
	"cmp"
	"context"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Place uploads items until each has the given number of copies that are not known to be
// gone, from the imported files or else from other holders. If that is more than the
// archive's number of copies, it becomes the number.
func Place(ctx context.Context, a *archive.Archive, copies int, how transfer.Copying) (*Copied, error) {
	return placeAll(ctx, a, copies, how, nil)
}

func placeAll(ctx context.Context, a *archive.Archive, copies int, how transfer.Copying, prepare func() error) (*Copied, error) {
	if err := checkCopies(copies); err != nil {
		return nil, err
	}
	policy, err := beginWithLastPolicy(a, copies, how.DryRun)
	if err != nil {
		return nil, err
	}
	c := newCopier(a, how)
	if err = c.reach(ctx, goal{prepare: prepare, each: eachItem(a), aim: aim{policy: policy, upTo: copies}, mend: true}); err == nil {
		err = c.offerTrials(ctx, policy, func(mesh.ProviderID) bool { return true })
	}
	return &c.report, err
}

// beginWithLastPolicy is beginCopying for a command that has no patience of its own.
func beginWithLastPolicy(a *archive.Archive, asked int, dryRun bool) (policy health.Policy, err error) {
	if policy.Copies, err = beginCopying(a, asked, dryRun); err == nil {
		policy.Patience, err = lastPatience(a)
	}
	return policy, err
}

// PlaceWithNames is Place for all that the manifest has: it first stores the names, and
// lists the files that the catalog lacks. The names go first, since placing may take
// days, and trouble with them does not hold up the data. Both steps are repeated if
// the manifest changes meanwhile.
func PlaceWithNames(ctx context.Context, a *archive.Archive, copies int, how transfer.Copying) (*Copied, error) {
	var (
		stored   bool
		namesErr error
		listed   uint64
		seen     *mesh.ItemID // the hash of the manifest for which both steps are done
	)
	got, err := placeAll(ctx, a, copies, how, func() error {
		hash, _, err := names.IdentifyManifest(a)
		if err != nil || seen != nil && *seen == hash && namesErr == nil {
			return err
		}
		if seen = &hash; !how.DryRun {
			var changed bool
			changed, namesErr = StoreNames(ctx, a, copies, how)
			stored = stored || changed
		}
		n, err := names.ListFiles(ctx, a, how.DryRun)
		listed += n
		return err
	})
	if got == nil {
		return nil, err
	}
	if got.Relisted, got.NamesStored = listed, stored && namesErr == nil; namesErr != nil {
		got.NamesFailed = namesErr.Error()
	}
	return got, cmp.Or(err, ctx.Err())
}

// Move takes items off a provider, or all that it holds if there are no IDs. It adds copies
// until the archive's number stay without the old one, and releases that once they cover it.
// copies is 0, or raises the number as for Place.
func Move(ctx context.Context, a *archive.Archive, from string, ids []mesh.ItemID, copies int, how transfer.Copying) (*Copied, error) {
	policy, err := beginWithLastPolicy(a, copies, how.DryRun)
	if err != nil {
		return nil, err
	}
	p, err := a.Provider(from)
	if err == nil && len(ids) > 0 {
		_, err = a.EachHeld(from, ids, func(catalog.Item) error { return nil })
	}
	if err == nil && !how.DryRun {
		err = beginLeaving(a, p.ID)
	}
	if err != nil {
		return nil, err
	}
	each := func(visit func(catalog.Item) error) error {
		if len(ids) == 0 {
			_, err := a.EachHeld(from, nil, visit)
			return err
		}
		for _, id := range ids {
			it, _, err := a.Version.Item(id)
			if _, holds := it.Holder(p.ID); err == nil && holds {
				err = visit(it)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	g := goal{each: each, aim: aim{policy: policy, leaving: []mesh.ProviderID{p.ID}}}
	if how.Insist {
		g.aim.at = how.Targets
	}
	ids = slices.Compact(slices.SortedFunc(slices.Values(ids), func(x, y mesh.ItemID) int { return slices.Compare(x[:], y[:]) })) // two paths may name one item
	c := newCopier(a, how)
	for {
		if err := c.reach(ctx, g); err != nil || c.awaiting == 0 || how.AwaitVerdict == nil || !how.AwaitVerdict(c.awaiting) {
			return &c.report, cmp.Or(err, ctx.Err())
		}
		c.report.Failed = archive.Listing[archive.Problem]{}
	}
}
