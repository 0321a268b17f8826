package client

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// EditedSince reports whether the archive has listed or dropped every one of some items
// in the changes after the verdict's. It needs answers from a quorum of auditors.
func (v *Verdict) EditedSince(ctx context.Context, items map[ItemID]bool) (bool, error) {
	pending, err := v.laterChanges(ctx)
	if err != nil {
		return false, err
	}
	pending.Awaited = maps.Clone(items)
	err = v.readPending(ctx, pending, func(ItemID) {})
	return err == nil && len(pending.Awaited) == 0, err
}

// ListedSince reports whether a change after the verdict's has a provider with one of some keys that is
// not retired. It needs answers from a quorum of auditors.
func (v *Verdict) ListedSince(ctx context.Context, providers ...keys.SignKey) (listed bool, err error) {
	pending, err := v.laterChanges(ctx)
	if err != nil {
		return false, err
	}
	pending.Listed = func(p catalog.Provider) { listed = listed || !p.Retired && slices.Contains(providers, p.Key) }
	err = v.readPending(ctx, pending, func(ItemID) {})
	return listed, err
}

// HasChanges reports, for each of some changes, whether the verdict has adopted it. It downloads each header back to the oldest of them.
func (v *Verdict) HasChanges(ctx context.Context, changes ...mesh.CatalogRef) (map[mesh.CatalogRef]bool, error) {
	has, at := map[mesh.CatalogRef]bool{}, v.head.After.Catalog
	for _, change := range slices.SortedFunc(slices.Values(changes), func(x, y mesh.CatalogRef) int { return cmp.Compare(y.Seq, x.Seq) }) {
		for at.Seq > max(change.Seq, 1) {
			h, err := v.client.pool.ChangeHeader(ctx, at)
			if err != nil {
				return nil, err
			}
			at = mesh.CatalogRef{Seq: at.Seq - 1, Root: h.Prev}
		}
		has[change] = at == change
	}
	return has, nil
}

// laterChanges returns a reader of the changes after the newest that v has adopted.
func (v *Verdict) laterChanges(ctx context.Context) (*remote.Pending, error) {
	newest, err := v.announcedCharter(ctx, v.head.After.Charter)
	if err != nil {
		return nil, err
	}
	return remote.PendingAfterRef(v.head.After.Catalog, newest), nil
}

// readPending reads the changes that the auditors of the epoch after v's have taken.
func (v *Verdict) readPending(ctx context.Context, pending *remote.Pending, edited func(ItemID)) error {
	charter, err := v.announcedCharter(ctx, v.head.Next.Charter)
	if err != nil {
		return err
	}
	var auditors []remote.Server
	for _, a := range charter.Roster {
		auditors = append(auditors, remote.NewServer(a.URL, v.client.auditors))
	}
	return pending.Read(ctx, auditors, edited)
}
