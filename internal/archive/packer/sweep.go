package packer

import (
	"cmp"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// A daemon deletes a file only once the catalog has dropped its item or placed it elsewhere. It would keep the
// shard of a stripe that is never listed for good. So such shards are listed with no holder, and dropped.
// Not every key may drop, so they are first recorded in the catalog as strays.

// ResumeWithin is for how long an unfinished stripe waits for a run that finishes it.
const ResumeWithin = 3 * 24 * time.Hour

// sweep removes the notes that have served, and gives up the stripes that will not be listed.
func sweep(a *archive.Archive, how transfer.Copying) error {
	if err := a.HoldNewest(); err != nil {
		return err
	}
	durable.RemoveStale(a.Dir, "auditmesh-*.part", time.Hour) // a spool has a name for a moment, and so has the draft of a note
	durable.RemoveStale(a.Path(notesDir), ".*", time.Hour)
	var useless []*note
	err := eachNote(a, func(n *note) error {
		if n.stands(a) {
			if a.IsFinal(n.SeenIn) {
				return n.remove(a)
			}
			return nil
		}
		if listed, err := n.isListed(a.Version); err != nil {
			return err
		} else if listed {
			return n.seen(a)
		}
		gone, err := n.isUseless(a)
		if gone {
			n.Entries, useless = nil, append(useless, n)
		}
		return err
	})
	if err != nil {
		return err
	}
	if err := giveUp(a, useless); err != nil {
		return err
	}
	return dropStrays(a, how)
}

// isUseless reports whether an unlisted stripe is given up. One that was once listed is kept for as long as it may be all that is left of an item.
func (n *note) isUseless(a *archive.Archive) (bool, error) {
	var unlisted []mesh.ItemID
	var stranded, outdated bool
	coding := health.CodingOf(a.Version)
	for _, e := range n.Entries {
		it, listed, err := a.Version.Item(e.Item)
		if err != nil {
			return false, err
		} else if !listed {
			unlisted = append(unlisted, e.Item)
			continue
		}
		coded := coding.IsCoded(it)
		stranded, outdated = stranded || len(it.Holders) == 0 && !coded, outdated || coded && !n.Repacks
	}
	dropped, err := a.Store.Dropped(a.Version.Ref().Seq, unlisted)
	stranded = stranded || len(dropped) < len(unlisted) // its import has lost a race too, and will be signed again
	if err != nil || stranded && n.SeenIn.Seq > 0 {
		return false, err
	}
	return outdated || len(dropped) > 0 || a.Now().Sub(n.Saved) > ResumeWithin, nil
}

// giveUp records the shards of some stripes as strays, and then removes their notes.
func giveUp(a *archive.Archive, notes []*note) error {
	if len(notes) == 0 {
		return nil
	}
	strays := settings.Edits{}
	for _, n := range notes {
		for _, id := range n.Stripe.Shards {
			strays.PutStray(id)
		}
	}
	err := place.Signing(a, func() error { return commitEdits(a, strays) })
	for _, n := range notes {
		if err == nil {
			err = n.remove(a)
		}
	}
	return err
}

// dropStrays lists the recorded strays in one change, and drops them in the next, if the key may.
func dropStrays(a *archive.Archive, how transfer.Copying) error {
	if _, records, err := settings.Strays(a.Version); len(records) == 0 || !a.May(mesh.MayDrop) {
		return err
	}
	return place.Signing(a, func() error {
		ids, deletions, err := settings.Strays(a.Version)
		if err != nil || len(deletions) == 0 {
			return err
		}
		var drop catalog.Draft
		var list []catalog.Item
		if drop.Drop, list, err = unneeded(a, ids); names.IsUnread(err) {
			return nil // any of them may be a file, so they stay recorded for a later run
		} else if err != nil {
			return err
		}
		if len(list) > 0 {
			if err := a.Commit(catalog.Draft{Items: catalog.Sorted(list...)}); err != nil {
				return err
			}
		}
		if err := deletions.AddTo(&drop, a.Version); err != nil {
			return err
		}
		return how.Commit(a, drop)
	})
}

// straySize is the size under which a stray is listed. No shard has it.
const straySize = 1

// unneeded returns those of some strays that may be dropped, and of those the ones that must be listed first.
// Any key may record a stray, so it leaves out whatever has a name, and whatever is listed other than as a stray.
func unneeded(a *archive.Archive, strays []mesh.ItemID) (drop []mesh.ItemID, list []catalog.Item, err error) {
	named := map[mesh.ItemID]bool{catalog.EmptyItem: true}
	if err := names.FilesOf(a, strays, func(f names.File) error { named[f.ID] = true; return nil }); err != nil {
		return nil, nil, err
	}
	for _, id := range slices.DeleteFunc(sortedIDs(strays), func(id mesh.ItemID) bool { return named[id] }) {
		it, listed, errItem := a.Version.Item(id)
		layouts, errLayouts := stripe.Layouts(a.Version, id, straySize)
		if err := cmp.Or(errItem, errLayouts); err != nil {
			return nil, nil, err
		}
		if !listed {
			list = append(list, catalog.Item{ID: id, Size: straySize})
		}
		if !listed || it.Size == straySize && len(it.Holders)+len(layouts) == 0 {
			drop = append(drop, id)
		}
	}
	return drop, list, nil
}
