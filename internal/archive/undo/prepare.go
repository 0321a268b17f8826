package undo

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// prepare works out the repair, and returns what is left of it for the change that takes the keys away.
//
// Some parts must be signed before that. No one change can correct an item's size. The names can be read only once their
// packs are listed again, and a change drawn up only once a thief's garbage is gone from the records that each reads.
// Those first changes are never due, so a verdict adopts them only together with the last.
func (r *run) prepare(ctx context.Context) (*repair, error) {
	a := r.archive
	if head := a.Store.Head().Seq; r.After > head {
		return nil, fmt.Errorf("the keys are revoked, but there is no change %d to go back to; the newest is %d", r.After, head)
	}
	authority, _ := a.Version.Charter().Authority()
	r.theft.Earlier = authority.Undone
	fix, err := r.repairCatalog(ctx, nil)
	if err != nil {
		return nil, err
	}
	_, errOwed := a.Owed()
	_, errNetworks := a.Networks()
	if fix.ofNames || errOwed != nil || errNetworks != nil || len(authority.Planned) > 0 {
		if err := r.signFirst(fix); err != nil {
			return nil, err
		}
	}
	if err := keepSchedule(a); err != nil || !fix.ofNames {
		return fix, err
	}
	if err := r.repairNames(ctx, fix); err != nil || len(fix.Unlisted) == 0 {
		return fix, err
	}
	// Only the names show which of the items that other keys dropped are needed after all.
	more, err := r.repairCatalog(ctx, fix.Unlisted)
	if err != nil || more.Restored.Items == 0 {
		return fix, err
	}
	if err := r.signFirst(more); err != nil {
		return nil, err
	}
	fix.NotBefore = max(fix.NotBefore, more.NotBefore)
	fix.Restored.add(more.Restored)
	return fix, r.repairNames(ctx, fix)
}

// repairCatalog returns the repair of all but the names. It also lists again some items that other keys have dropped.
func (r *run) repairCatalog(ctx context.Context, needed []mesh.ItemID) (*repair, error) {
	a := r.archive
	past, err := trace(ctx, a.Store, a.Version, r.theft, needed)
	if err != nil {
		return nil, err
	}
	fix, err := past.repair(a.Version, a.Earliest())
	if err != nil || len(fix.misListed) == 0 {
		return fix, err
	}
	return fix, a.Sign(catalog.Draft{NotBefore: catalog.Eventually, Drop: fix.misListed})
}

// signFirst signs a repair's draft as a change that is never due, and empties it.
func (r *run) signFirst(fix *repair) error {
	first := fix.Draft
	first.NotBefore, fix.Draft = catalog.Eventually, catalog.Draft{NotBefore: fix.NotBefore}
	if err := r.archive.Sign(first); !errors.Is(err, archive.ErrNoChange) {
		return err
	}
	return nil
}

// repairNames makes the repair's draft that of the names.
func (r *run) repairNames(ctx context.Context, fix *repair) (err error) {
	a := r.archive
	fix.Draft = catalog.Draft{NotBefore: fix.NotBefore}
	fix.Leftovers, err = names.Undo(ctx, a, r.Fetcher, r.theft.ofNames(a.Store, fix.first), &fix.Draft)
	return err
}

// NeedsPerson reports whether the undo has left something that only the operator can decide or finish. r may be nil.
func (r *Restored) NeedsPerson() bool {
	return r != nil && (r.Doubts.Count+r.Skipped.Count+r.WithdrawnShards > 0 || r.NeedsPlace)
}

// add counts in a second repair, which repeats what the first has marked or named.
func (r *Restored) add(more Restored) {
	r.Items += more.Items
	r.Copies += more.Copies
	r.Providers += more.Providers
	r.Records += more.Records
	r.WithdrawnShards += more.WithdrawnShards
	r.Unproved, r.Recalled = more.Unproved, slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Recalled, more.Recalled))))
}
