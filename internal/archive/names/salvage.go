package names

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// salvage takes in what can be read of a head that lacks some pack, and counts the
// stretches of paths that it had to take from an older snapshot, or to leave out.
func (e *Edit) salvage(ctx context.Context, h *head) (gaps int, err error) {
	theirs, closeLog := openPaths(e.archive, h)
	defer closeLog()
	_, earlier := h.earlierRoots()
	e.taken = append(e.taken, h.key())
	e.replace(h)
	renumber := renumbering(isOtherChain(e.archive, h.chain))
	var unread []stretch
	err = e.replay(ctx, false, func(visit func(string, []File, []File) error) (err error) {
		unread, err = scanReadable(withEarlier(theirs, earlier, h.paths), "", afterAllKeys, decoded(func(versions []File) error {
			return cmp.Or(e.noteSalvaged(h, versions), visit(versions[0].Path, nil, renumber(versions)))
		}))
		return err
	})
	if e.from.lists(h) { // otherwise no user was told that the mesh has those names
		e.noteGaps(h.key(), unread)
	}
	return len(unread), cmp.Or(err, e.takeGaps(e.historiesOf(h, theirs)...))
}

// noteSalvaged adds the unlisted items of some versions to e.salvaged, if their head is a listed one.
// Its change listed all its files then, so any other has been dropped since, or comes from a fallback.
func (e *Edit) noteSalvaged(h *head, versions []File) error {
	if !e.from.isUnread(h) {
		return nil
	}
	for _, f := range versions {
		if !f.IsRegular() {
			continue
		}
		if _, listed, err := e.archive.Version.Item(f.ID); err != nil {
			return err
		} else if !listed {
			e.salvaged[f.ID] = true
		}
	}
	return nil
}

// giveUp stops waiting for a listed head that cannot be read in full. It keeps the names that can be.
func (e *Edit) giveUp(ctx context.Context, m archive.Marker) (gaps int, err error) {
	e.changed = true
	h := e.from.cached(m.Head)
	if err := e.salvagePublication(h); err != nil {
		return 0, err
	}
	if h == nil {
		if !slices.Contains(e.next.replaces, m.Head) { // or a later head has its names
			e.doubtAll(m.Head)
			err = e.noteSkipped(m)
			e.archive.Warn("if the lost names changed a folder's number of copies, set it again with 'archive place --copies N --folder'")
		}
		e.next.replaces = append(e.next.replaces, m.Head)
		return 1, cmp.Or(err, e.findOrphans(m.Seq))
	}
	e.takeCopies(h)
	return e.takeReadable(ctx, h)
}

// salvagePublication takes the published names of a head that is given up, which is nil if it cannot be read.
func (e *Edit) salvagePublication(h *head) error {
	if h == nil {
		if seen, err := e.from.pointsAt(e.next.public); seen || err != nil {
			return err // readers see the older snapshot's already
		}
		return e.publishNothing(nil)
	} else if h.public.revision <= e.next.public.revision {
		return nil
	} else if allCached(e.archive, h.public.Items()) {
		e.next.public = h.public
		return nil
	}
	return e.publishNothing(h.public.Folders)
}

// findOrphans notes the items without a copy that a head's change listed. Those without a name can never get one.
// That change dropped the head before if it had no copy either, so the search goes on with the change of that one.
func (e *Edit) findOrphans(seq uint64) error {
	var earlier []uint64
	err := e.archive.Store.EditedBy(seq, func(id mesh.ItemID) {
		if it, err := e.archive.Listed(id); err == nil && len(it.Holders) == 0 && !sealed.IsNote(it) && !settings.Is(it) {
			e.orphans = append(e.orphans, id)
		} else if before, _ := sealed.ReadMarker(id); bytes.HasPrefix(id[:], []byte(sealed.MarkerPrefix)) && before < seq {
			earlier = append(earlier, before)
		}
	})
	for _, before := range earlier {
		err = cmp.Or(err, e.findOrphans(before))
	}
	return err
}
