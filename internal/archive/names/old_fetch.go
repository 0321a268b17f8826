package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// oldWithLock is old for a caller that does not hold the names' lock. It waits for that only if there is something to fetch.
func (f *fetching) oldWithLock(ctx context.Context, o *oldNames) error {
	a := f.archive
	unread, err := o.unread()
	if err != nil || (len(unread) == 0 || notedBeforeVersion3(a, unread)) && (o.signed == nil || len(lacked(a, o.signed.items())) == 0) {
		return err
	}
	lock, err := a.LockNames()
	if err != nil {
		return err
	}
	defer lock.Close()
	return f.old(ctx, o)
}

// old fetches the heads and manifests of earlier releases, and the packs of the newest head.
func (f *fetching) old(ctx context.Context, o *oldNames) error {
	a := f.archive
	var unread error
	for _, m := range o.markers {
		if o.signed.accountsFor(m.Head) {
			continue
		}
		switch err := f.oldHead(ctx, m.Head); {
		case errors.Is(err, errCacheWrite): // no holder is to blame
			return err
		case errors.Is(err, sealed.ErrNotOurs):
			unread = cmp.Or(unread, WrongKeyError(a))
		case err != nil:
			unread = cmp.Or(unread, unreadError(m.Head, fmt.Errorf("they are those of change %d, and %w", m.Seq, err)))
		default:
			if o, err = loadOld(a, a.Version); err != nil {
				return err
			}
		}
	}
	var missing error
	if o.signed != nil {
		missing = f.packs(ctx, lacked(a, o.signed.items()))
	}
	if err := f.mergeManifests(ctx, o); err != nil {
		return cmp.Or(unread, err)
	}
	if left := o.checkRead(); left != nil {
		return cmp.Or(unread, left)
	}
	return missing
}

func (f *fetching) oldHead(ctx context.Context, id mesh.ItemID) error {
	data, err := f.item(ctx, id)
	if err != nil {
		return err
	}
	return withKeys(f.archive, func(key sealed.Key) error {
		plain, err := key.OpenSnapshot(data)
		if err != nil {
			return err
		}
		return saveOldHead(f.archive, nametree.Pack{ID: id, Size: uint64(len(data))}, plain)
	})
}

// unmergedManifests returns the items that may be heads of stored manifests, and whose names the folder lacks.
func (o *oldNames) unmergedManifests() (heads []mesh.ItemID, notes *stored, err error) {
	a := o.archive
	found, err := archive.FindHeads(a.Version)
	for _, it := range found {
		isCached := slices.ContainsFunc(o.heads, func(h *oldHead) bool { return h.item.ID == it.ID })
		if !o.isMarked(it.ID) && !o.signed.accountsFor(it.ID) && !isCached {
			heads = append(heads, it.ID)
		}
	}
	if err != nil || len(heads) == 0 {
		return nil, nil, err
	}
	if notes, err = loadStored(a); err != nil {
		return nil, nil, err
	}
	heads = slices.DeleteFunc(heads, notes.knows)
	err = KnownFilesOf(a, slices.Clone(heads), func(f File) error { // an imported file may look like a head
		heads = slices.DeleteFunc(heads, func(id mesh.ItemID) bool { return id == f.ID })
		return nil
	})
	return heads, notes, err
}

// mergeManifests takes into the local manifest each one in the mesh whose names the folder lacks, and notes that it has.
func (f *fetching) mergeManifests(ctx context.Context, o *oldNames) error {
	a := f.archive
	heads, notes, err := o.unmergedManifests()
	if err != nil || len(heads) == 0 {
		return err
	}
	var unread error
	for _, id := range heads {
		switch parts, err := f.mergeHead(ctx, id, notes); {
		case err == nil:
			notes.Merged[id] = parts
		case errors.Is(err, errHeadUnread):
			if isFile, err := cameByInventory(a, id); err != nil {
				return err
			} else if isFile {
				notes.Foreign = append(notes.Foreign, id)
				continue
			}
			unread = cmp.Or(unread, unreadError(id, err))
		case !errors.Is(err, sealed.ErrNotOurs):
			unread = cmp.Or(unread, unreadError(id, err))
		case a.Secret.Public().Sign == a.Version.Charter().Archive:
			notes.Foreign = append(notes.Foreign, id)
		default: // a retired key cannot tell
			unread = cmp.Or(unread, WrongKeyError(a))
		}
	}
	return cmp.Or(saveStored(a, notes), ctx.Err(), unread)
}

var errHeadUnread = errors.New("only its ID and size suggest names of an earlier release, so it may be a file that an inventory listed")

// cameByInventory reports whether the chain proves that an item which looks like a head is an ordinary file.
// A manifest was listed in a change of its own, which had nothing but its head and parts.
func cameByInventory(a *archive.Archive, id mesh.ItemID) (bool, error) {
	arrivals, errArrivals := a.Store.Arrivals(a.Version.Ref().Seq, []mesh.ItemID{id})
	marked, errMarked := settings.Inventories(a.Version)
	arrival := arrivals[id]
	if err := cmp.Or(errArrivals, errMarked); err != nil || marked[arrival.Seq] {
		return err == nil, err
	}
	others, mostParts := 0, sealed.MostParts(arrival.Size)
	err := a.Store.EditedBy(arrival.Seq, func(other mesh.ItemID) {
		if others <= mostParts && other != id && Holders(a, other) > 0 { // so the change did not drop it
			others++
		}
	})
	return others > mostParts, err
}

// mergeHead merges the manifest that a head lists, and returns its parts. If some
// cannot be read it fails, but merges the others first.
func (f *fetching) mergeHead(ctx context.Context, id mesh.ItemID, s *stored) (ids []mesh.ItemID, err error) {
	a, r := f.archive, f.reader
	item, err := r.Whole(ctx, id)
	if err != nil {
		return nil, cmp.Or(ctx.Err(), fmt.Errorf("%w: %w", errHeadUnread, err))
	}
	var parts []sealed.Part
	if err := withKeys(a, func(key sealed.Key) (err error) { parts, err = key.OpenHead(item); return err }); err != nil {
		return nil, err
	}
	text, err := durable.Nameless(a.Dir)
	if err != nil {
		return nil, err
	}
	defer text.Close()
	var missing error
	included, whole := s.Parts(), true
	for i, part := range parts {
		ids = append(ids, part.ID)
		var lines []byte
		if !included[part.ID] {
			if lines, err = fetchPart(ctx, r, part); err != nil {
				missing = cmp.Or(missing, fmt.Errorf("part %s: %w", part.ID, err))
			}
		}
		whole = whole && lines != nil
		if i == 0 && lines == nil { // every part is whole lines, and the first begins with the head line
			lines = manifestHead{Chain: chainOf(a)}.line()
		}
		if _, err := text.Write(lines); err != nil || ctx.Err() != nil {
			return nil, cmp.Or(err, ctx.Err())
		}
	}
	// An earlier release may have stored lines out of order.
	read, err := ordered(func(visit func(File) error) error {
		return readManifest(a, "the stored manifest", fromStart(text), visit)
	})
	var damaged, dropped map[File]bool
	if err == nil && whole {
		damaged, err = findDamagedLines(allLines(a), read)
	}
	if err == nil && whole {
		dropped, err = findDroppedLines(a, allLines(a), read)
	}
	if err == nil {
		err = mergeManifest(a, read, damaged, dropped)
	}
	return ids, cmp.Or(err, missing)
}

// fetchPart returns all of a part's text, or none.
func fetchPart(ctx context.Context, r *transfer.Reader, part sealed.Part) ([]byte, error) {
	item, err := r.Whole(ctx, part.ID)
	if err != nil {
		return nil, err
	}
	text, err := part.Open(item)
	if err != nil {
		return nil, err
	}
	lines, err := io.ReadAll(text)
	if err != nil {
		return nil, err
	}
	return lines, nil
}

// mergeManifest adds the lines of another manifest to the local one, less its damaged lines. Where the two differ, the later revision counts.
func mergeManifest(a *archive.Archive, other func(visit func(File) error) error, damaged, dropped map[File]bool) error {
	if len(damaged) > 0 {
		kept, err := keepDamagedManifest(a)
		if err != nil {
			return err
		}
		a.Warn(fmt.Sprintf("the names in the mesh show that %d lines of the manifest are damaged, so those are left out; %s has them", len(damaged), kept))
	}
	local := func(visit func([]File) error) error { return byPath(allLines(a), visit) }
	fetched := func(visit func([]File) error) error { return byPath(other, visit) }
	return replaceManifest(a, func(write func(File) error) error {
		return PairPaths(local, fetched, func(ours, others []File) error {
			ours = slices.DeleteFunc(ours, func(f File) bool { return damaged[f] })
			// Lines without revisions can tie. The local manifest does not descend from
			// the other, so it is the likelier to be old.
			for _, f := range MergeVersions(append(others, endDropped(ours, dropped)...)) {
				if err := write(f); err != nil {
					return err
				}
			}
			return nil
		})
	})
}
