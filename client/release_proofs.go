package client

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// This file proves what a Release rests on, without the catalog.

const (
	// proofsAtOnce is how many items are asked about at a time.
	proofsAtOnce = 8
	// listingsPerProof is about how many entries of a provider's listing are as large as the answer about one item.
	listingsPerProof = 3
	// requestBytes is what a request counts as, in a search that has a limit on its bytes.
	requestBytes = 2 << 10
)

// items returns the verdict on each item, or nil for one that the catalog does not list.
func (v *Verdict) items(ctx context.Context, ids []ItemID) ([]*Item, error) {
	items := make([]*Item, len(ids))
	askers, ctx := errgroup.WithContext(ctx)
	askers.SetLimit(proofsAtOnce)
	for i, id := range ids {
		askers.Go(func() error {
			answer, err := v.Ask(ctx, Question{Kind: AskItem, Item: id})
			if err == nil {
				items[i] = answer.Item
			}
			return err
		})
	}
	return items, askers.Wait()
}

// holder returns nil if the item is nil or not placed on the provider.
func holder(item *Item, p ProviderID) *Holder {
	for i := 0; item != nil && i < len(item.Holders); i++ {
		if item.Holders[i].Provider.ID == p {
			return &item.Holders[i]
		}
	}
	return nil
}

// Placed reports, for each of some items, whether the verdict's newest catalog places it on a
// provider, due or not. It downloads a proof for each, or the provider's listing if that is smaller.
func (v *Verdict) Placed(ctx context.Context, p ProviderID, ids []ItemID) (map[ItemID]bool, error) {
	placed := map[ItemID]bool{}
	if len(ids) > proofsAtOnce {
		account, err := v.Account(ctx, p)
		if err != nil {
			return nil, err
		}
		if account != nil && account.Copies < listingsPerProof*uint64(len(ids)) {
			listing, err := v.client.pool.Holdings(ctx, v.head.After.Catalog, p, account.Copies)
			if err == nil {
				ids = []ItemID{catalog.EmptyItem} // no listing has it
			} else if !errors.Is(err, fs.ErrNotExist) { // a static mirror has no listings
				return nil, err
			}
			for _, placement := range listing {
				placed[placement.Item] = true
			}
		}
	}
	items, err := v.items(ctx, ids)
	if err != nil {
		return nil, err
	}
	for i, item := range items {
		placed[ids[i]] = holder(item, p) != nil
	}
	return placed, nil
}

// heldInputs returns the inputs of the jobs whose pay is held.
func (v *Verdict) heldInputs(ctx context.Context) (map[ItemID]bool, error) {
	if v.head.Commitment(verdict.JobHolds).Count == 0 {
		return nil, nil
	}
	table, err := v.client.sections(ctx, &v.head.Header, verdict.JobHolds)
	if err != nil {
		return nil, err
	}
	state, err := docket.Load(table)
	if err != nil {
		return nil, err
	}
	inputs := map[ItemID]bool{}
	for _, hold := range state.Holds {
		inputs[hold.Record.Input] = true
	}
	return inputs, nil
}

// proversInForce returns, newest first, a verdict for each catalog that is in force in v's epoch or the next two.
// The last is for the one that was audited. A verdict proves items under the catalog of two epochs later, so those
// are v and up to two before it. It returns nil if they cannot show what was audited: just after the founding, or after a late verdict.
func (v *Verdict) proversInForce(ctx context.Context) (provers []*Verdict, err error) {
	refs := []mesh.CatalogRef{v.head.After.Catalog, v.head.Next.Catalog, v.head.Terms.Catalog}
	if v.head.Plan != v.head.Terms.Catalog.Seq {
		return nil, nil
	}
	for back, ref := range refs {
		prover := v
		switch {
		case back == 0:
		case ref == refs[back-1]:
			continue
		case v.Epoch < v.client.genesis.Schedule.First+Epoch(back):
			return nil, nil
		default:
			if prover, err = v.client.At(ctx, v.Epoch-Epoch(back)); err != nil {
				return nil, err
			}
		}
		provers = append(provers, prover)
	}
	return provers, nil
}

// isSound reports whether a copy passes, and was audited in v's epoch. audited is its item under that epoch's catalog, or nil.
func (v *Verdict) isSound(h Holder, audited *Item) bool {
	then := holder(audited, h.Provider.ID)
	return then != nil && then.Due <= v.Epoch && h.Status == CopyPassing && !h.Provider.Unverified
}

// spare sorts the copies that a provider need not hold into those with a sound copy or
// layout elsewhere and those whose item the catalog does not list. It leaves out the rest.
func (v *Verdict) spare(ctx context.Context, p ProviderID, copies []StoredCopy) (spare, unlisted []StoredCopy, err error) {
	provers, err := v.proversInForce(ctx)
	if provers == nil {
		return nil, nil, err
	}
	versions := make([][]*Item, len(provers))
	for i, prover := range provers {
		if versions[i], err = prover.items(ctx, itemsOf(copies)); err != nil {
			return nil, nil, err
		}
	}
	for i, stored := range copies {
		newest, audited := versions[0][i], versions[len(versions)-1][i]
		switch {
		case slices.ContainsFunc(versions, func(items []*Item) bool { return holder(items[i], p) != nil }):
		case newest == nil:
			unlisted = append(unlisted, stored)
		case slices.ContainsFunc(newest.Holders, func(h Holder) bool { return v.isSound(h, audited) }):
			spare = append(spare, stored)
		default:
			if coded, err := v.hasSoundLayout(ctx, stored.Item); err != nil {
				return nil, nil, err
			} else if coded {
				spare = append(spare, stored)
			}
		}
	}
	return spare, unlisted, nil
}

// findDrops sets r.since for those of some unlisted items that the archive dropped after their upload.
// An item that was never listed looks the same in the newest catalog, and must stay.
func (r *Release) findDrops(ctx context.Context, v *Verdict, unlisted []StoredCopy, searchBytes uint64) error {
	hinted := map[Epoch][]ItemID{}
	for _, stored := range unlisted {
		if stored.ListedIn != 0 && stored.ListedIn < v.Epoch {
			hinted[stored.ListedIn] = append(hinted[stored.ListedIn], stored.Item)
		}
	}
	for epoch, ids := range hinted {
		if earlier, err := r.client.At(ctx, epoch); err == nil { // if it is gone, the search takes over
			items, _ := earlier.items(ctx, ids) // likewise
			for i, item := range items {
				if item != nil {
					r.since[ids[i]] = earlier.CatalogVersion() + 1
				}
			}
		}
	}
	sought := map[ItemID]uint64{}
	for _, stored := range unlisted {
		if uploaded := r.uploadedAfter(stored.Basis); r.since[stored.Item] <= uploaded {
			sought[stored.Item] = uploaded
		}
	}
	return r.searchChanges(ctx, v.head.After.Catalog, sought, searchBytes)
}

// searchChanges reads back from a version, and sets r.since to the last change that drops
// each sought item. sought has the change before the oldest that matters to the item.
func (r *Release) searchChanges(ctx context.Context, ref mesh.CatalogRef, sought map[ItemID]uint64, budget uint64) error {
	matters := func() bool {
		for id, uploaded := range sought {
			if ref.Seq > max(uploaded, r.since[id]) {
				return true
			}
		}
		return false
	}
	for budget >= requestBytes && matters() {
		h, err := r.client.pool.ChangeHeader(ctx, ref)
		if err != nil {
			return err
		}
		budget -= requestBytes
		if size := h.CharterBytes + h.ProviderBytes + h.ItemBytes; h.ItemBytes > 0 && size <= budget {
			budget -= size
			dropped, err := r.client.pool.Drops(ctx, ref, func(id ItemID) bool { _, is := sought[id]; return is })
			if err != nil {
				return err
			}
			for _, id := range dropped {
				r.since[id] = max(r.since[id], ref.Seq)
			}
		}
		ref = mesh.CatalogRef{Seq: ref.Seq - 1, Root: h.Prev}
	}
	return nil
}
