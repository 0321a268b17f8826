package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/publish/explain"
)

// CheckedCopy is the verdict on one copy, with the challenges that last asked for it.
type CheckedCopy = explain.Copy

// LastChecks says when auditors last read each copy of an item, and each shard of its stripes. No verdict records that, so it draws
// the challenges again from the published batches, going back at most so many epochs.
// Subject gives the cost of that, and explains fetchCatalog.
func (v *Verdict) LastChecks(ctx context.Context, id ItemID, epochs int, fetchCatalog bool) ([]*CheckedCopy, error) {
	item, err := v.Item(ctx, id)
	if err != nil {
		return nil, err
	}
	stored, copies := []Item{*item}, []*CheckedCopy{}
	for _, s := range item.Stripes {
		stored = append(stored, s.Shards...)
	}
	for _, each := range stored {
		for _, h := range each.Holders {
			copies = append(copies, &CheckedCopy{Item: each.ID, Listed: true, Holder: &h})
		}
	}
	epoch, err := v.withInputs(ctx)
	if err != nil {
		return nil, err
	}
	return copies, v.findChecks(ctx, copies, epoch, epochs, fetchCatalog)
}

// findChecks fills in the checks of copies, or marks them as needing a catalog that is too large to fetch unasked.
func (v *Verdict) findChecks(ctx context.Context, copies []*CheckedCopy, epoch explain.Epoch, limit int, fetchCatalog bool) error {
	if limit <= 0 {
		return nil
	}
	if !fetchCatalog && !v.client.hasCatalog() {
		totals, err := v.Totals(ctx)
		if err != nil {
			return err
		}
		if totals.Copies > smallCatalog {
			for _, held := range copies {
				held.NeedsCatalog = true
			}
			return nil
		}
	}
	return v.client.withCatalog(ctx, v.head.Next.Catalog, func(store *catalog.Store) error {
		return v.client.searchChecks(ctx, slices.Clone(copies), epoch, limit, store)
	})
}

// searchChecks goes back from epoch until it has found a check of each copy, or the
// end of the history that servers keep.
func (c *Client) searchChecks(ctx context.Context, copies []*CheckedCopy, epoch explain.Epoch, limit int, store *catalog.Store) error {
	catalogAt := func(seq uint64) (challenge.Catalog, error) { return store.At(seq) }
	for {
		for _, held := range copies {
			if err := held.Search(epoch, catalogAt); err != nil {
				return err
			}
		}
		copies = slices.DeleteFunc(copies, func(held *CheckedCopy) bool { return len(held.Checks) > 0 })
		limit--
		if limit == 0 || len(copies) == 0 || epoch.Header.Epoch == c.genesis.Schedule.First {
			return nil
		}
		next := lastDrawnBefore(epoch, copies)
		c.options.Progress(fmt.Sprint("searching epoch ", next))
		earlier, err := c.At(ctx, next)
		if err == nil {
			epoch, err = earlier.withInputs(ctx)
		}
		if remote.Absent(err) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// lastDrawnBefore returns the latest earlier epoch in which a challenge can have asked for one of the copies.
func lastDrawnBefore(epoch explain.Epoch, copies []*CheckedCopy) (latest Epoch) {
	for _, held := range copies {
		last := epoch.Header.Epoch - 1
		if f := held.Holder.Finding; f != nil && f.Fails() && batch.VersionUnder(epoch.Charter) >= batch.V2 {
			last = min(last, f.Since+1) // it has not been drawn since auditors learnt of that verdict
		}
		latest = max(latest, last)
	}
	return latest
}
