package place

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/recovery"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// SignAgain does again what this folder had signed before another folder's change won: its edits of the names, and
// the copies that it listed. The imported files may be gone by now, so those copies can be the only ones.
// It lists no interrupted import.
func SignAgain(ctx context.Context, a *archive.Archive, fetcher *fetch.Fetcher) error {
	lock, err := a.LockNames()
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := names.Fetch(ctx, a, fetcher); err != nil && !errors.Is(err, names.ErrMissingPack) {
		return err
	}
	_, err = settle(ctx, a, fetcher, true)
	return err
}

// relistCopies lists again the copies of the rivals that were set aside, once their items are listed.
func relistCopies(ctx context.Context, a *archive.Archive, fetcher *fetch.Fetcher) error {
	rivals, err := recovery.Rivals(a)
	for _, r := range rivals {
		if err := relistRival(ctx, a, fetcher, r); err != nil {
			return err
		}
	}
	return err
}

// relistRival lists each of a rival's copies that its provider still serves. A release is not repeated, and a person is told of it.
// If a copy cannot be read now and its item has no other, the rival is kept for a later try.
func relistRival(ctx context.Context, a *archive.Archive, fetcher *fetch.Fetcher, r recovery.Rival) error {
	if r.Shared.Seq == 0 {
		return recovery.Settled(a, r)
	}
	if err := cmp.Or(a.HoldNewest(), leaveOutDecided(a, r, r.Shared.Seq)); err != nil {
		return err
	}
	probedAt := a.Version.Ref().Seq
	served, stranded, err := probeRival(ctx, a, fetcher, r)
	if err != nil {
		return err
	}
	if len(served) > 0 {
		err := a.Begin()
		if err == nil {
			err = cmp.Or(leaveOutDecided(a, r, probedAt), listServed(a, r, served))
		}
		if err := errors.Join(err, a.Close()); err != nil {
			return err
		}
	}
	if stranded {
		return nil
	}
	return recovery.Settled(a, r)
}

// leaveOutDecided takes from a rival the items that a change after seq has dropped or given holders. What that decided stands.
func leaveOutDecided(a *archive.Archive, r recovery.Rival, seq uint64) (err error) {
	for ; seq < a.Version.Ref().Seq && len(r.Items) > 0 && err == nil; seq++ {
		err = a.Store.ItemsEditedBy(seq+1, func(it catalog.Item, dropped bool) {
			if dropped || len(it.Holders) > 0 {
				delete(r.Items, it.ID)
			}
		})
	}
	return err
}

// probeRival returns the holders that a rival added and that serve their copies. It reports whether an item is left with none.
func probeRival(ctx context.Context, a *archive.Archive, fetcher *fetch.Fetcher, r recovery.Rival) (served map[mesh.ItemID][]catalog.Holder, stranded bool, err error) {
	reader, err := transfer.NewReader(a, fetcher, nil)
	if err != nil {
		return nil, false, err
	}
	served, providers := map[mesh.ItemID][]catalog.Holder{}, a.Version.Providers()
	var unheld []mesh.ItemID
	var mu sync.Mutex
	var probes errgroup.Group
	probes.SetLimit(int(transfer.AtOnce(0)))
	for id, had := range r.Items {
		now, unlisted := a.Listed(id)
		if unlisted != nil || now.Size != had.Size {
			continue
		}
		if slices.ContainsFunc(now.Holders, func(h catalog.Holder) bool { return !slices.Contains(had.Holders, h) }) {
			r.LeaveToPerson(id)
		}
		length := min(now.Size, probeLength)
		if r.IsDistrusted(id) {
			length = now.Size
		}
		for _, h := range had.Holders {
			if _, holds := now.Holder(h.Provider); holds || r.IsForeign(id, h.Provider) {
				continue
			} else if h.Due > 0 || int(h.Provider) >= len(providers) || r.Providers[h.Provider] || providers[h.Provider].Retired {
				r.LeaveToPerson(id)
				continue
			}
			if len(now.Holders) == 0 {
				unheld = append(unheld, id)
			}
			probes.Go(func() error {
				if _, err := reader.Verify(ctx, &providers[h.Provider], id, now.Size, 0, length); err == nil {
					mu.Lock()
					defer mu.Unlock()
					served[id] = append(served[id], h)
				}
				return ctx.Err()
			})
		}
	}
	err = probes.Wait()
	return served, slices.ContainsFunc(unheld, func(id mesh.ItemID) bool { return served[id] == nil }), err
}

// listServed signs the change that adds some holders to the rival's items. The caller holds the folder.
// A leaver or a convict is listed only if the item would have no other holder, and repair then moves the copy.
func listServed(a *archive.Archive, r recovery.Rival, served map[mesh.ItemID][]catalog.Holder) error {
	stays, err := Staying(a)
	if err != nil {
		return err
	}
	var items []catalog.Item
	for id, holders := range served {
		it, unlisted := a.Listed(id)
		if fit := slices.DeleteFunc(slices.Clone(holders), func(h catalog.Holder) bool { return !stays(h.Provider) }); len(fit)+len(it.Holders) > 0 {
			holders = fit
		}
		if _, undecided := r.Items[id]; undecided && unlisted == nil && len(holders) > 0 {
			it.Holders = slices.Concat(it.Holders, holders)
			it.Holders = it.Holders[:min(len(it.Holders), catalog.MaxHolders)]
			items = append(items, it)
		}
	}
	if len(items) == 0 {
		return nil
	}
	return a.Commit(catalog.Draft{Items: catalog.Sorted(items...)})
}
