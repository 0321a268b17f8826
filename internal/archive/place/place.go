package place

import (
	"cmp"
	"context"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Place uploads items until each has the given number of copies that are not known
// to be gone, from the imported files or else from other holders.
func Place(ctx context.Context, a *archive.Archive, copies int, how transfer.Copying) (*Copied, error) {
	return placeAll(ctx, a, copies, how, nil)
}

func placeAll(ctx context.Context, a *archive.Archive, copies int, how transfer.Copying, prepare func() error) (*Copied, error) {
	if err := checkCopies(copies); err != nil {
		return nil, err
	}
	if err := beginCopying(a, how); err != nil {
		return nil, err
	}
	patience, err := lastPatience(a)
	if err != nil {
		return nil, err
	}
	return reach(ctx, a, goal{prepare, eachItem(a), func(h *health.Health, it catalog.Item) task {
		need := h.Assess(it, health.Policy{Copies: copies, Patience: patience})
		t := repairTask(h, need, a.Version.Providers())
		t.surplus = max(len(it.Holders)-copies, 0) // more copies than were asked for are left to repair
		t.need -= t.surplus
		// An emptied provider needs copies to pass again, but no item should rest on it until it has.
		t.offerTrial = copies < catalog.MaxHolders && how.MaxBytes == 0
		return t
	}}, how)
}

// eachItem returns a function that visits the items of whichever version is then the newest.
func eachItem(a *archive.Archive) func(visit func(catalog.Item) error) error {
	return func(visit func(catalog.Item) error) error { return a.Version.Items(visit) }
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

func checkCopies(copies int) error {
	if copies < 1 || copies > catalog.MaxHolders {
		return fmt.Errorf("an item can have 1 to %d copies, not %d", catalog.MaxHolders, copies)
	}
	return nil
}

// Move copies items from a provider to others, and releases each old copy once
// the new one is stored, unless the verdict is late. With no IDs it moves all that
// the provider holds.
func Move(ctx context.Context, a *archive.Archive, from string, ids []mesh.ItemID, how transfer.Copying) (*Copied, error) {
	if err := beginCopying(a, how); err != nil {
		return nil, err
	}
	p, err := a.Provider(from)
	if err == nil && len(ids) > 0 {
		_, err = a.EachHeld(from, ids, func(catalog.Item) error { return nil })
	}
	if err != nil {
		return nil, err
	}
	each := func(visit func(catalog.Item) error) error {
		if len(ids) == 0 {
			_, err := a.EachHeld(from, nil, visit)
			return err
		}
		for _, id := range ids { // one that has been dropped since has no holders
			it, _, err := a.Version.Item(id)
			if err == nil {
				err = visit(it)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	return reach(ctx, a, goal{each: each, plan: func(_ *health.Health, it catalog.Item) task {
		if _, holds := it.Holder(p.ID); !holds {
			return task{}
		}
		// The provider that is leaving is the likeliest to be down, so it is asked last.
		return task{item: it, need: 1, doubtful: []mesh.ProviderID{p.ID}, replace: []mesh.ProviderID{p.ID}}
	}}, how)
}
