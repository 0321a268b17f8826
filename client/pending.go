package client

import (
	"context"
	"maps"

	"github.com/auditmesh/auditmesh/internal/access/remote"
)

// EditedSince reports whether the archive has listed or dropped every one of some items
// in the changes after the verdict's. It needs answers from a quorum of auditors.
func (v *Verdict) EditedSince(ctx context.Context, items map[ItemID]bool) (bool, error) {
	newest, err := v.announcedCharter(ctx, v.head.After.Charter)
	if err != nil {
		return false, err
	}
	pending := remote.PendingAfterRef(v.head.After.Catalog, newest.Archive)
	pending.Awaited = maps.Clone(items)
	err = v.readPending(ctx, pending, func(ItemID) {})
	return err == nil && len(pending.Awaited) == 0, err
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
