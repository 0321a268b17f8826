package names

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// The history says when each item was dropped, and so for how long its bytes may stay with holders.

const (
	// dropWord begins the command of every drop, and dropNowWords that of one whose bytes are to leave their stripes at once.
	dropWord     = "drop "
	dropNowWords = dropWord + "--now "

	// deadFor is how long the bytes of a dropped item may stay in a stripe, however few they are. So drops rewrite a stripe at most that often.
	deadFor = 30 * 24 * time.Hour
	// heldAfterDrop is how long daemons keep the whole copy of a dropped item.
	heldAfterDrop = 8 * 24 * time.Hour
	// mostSkew is how far the date of a snapshot may lie ahead, and still be believed.
	mostSkew = 24 * time.Hour
)

// DroppedAtLeisure returns the items that lost a name by a drop without --now in the last 30 days. Their bytes may wait in their stripes.
func DroppedAtLeisure(a *archive.Archive) (ids map[mesh.ItemID]bool, err error) {
	err = with(a, func(s *state) error {
		since := a.Now().Add(-deadFor)
		if ids, err = s.droppedSince(since, Snapshot.isDrop); err != nil {
			return err
		}
		urgent, err := s.droppedSince(since, func(s Snapshot) bool { return strings.HasPrefix(s.Command, dropNowWords) })
		for id := range urgent {
			delete(ids, id)
		}
		return err
	})
	return ids, err
}

// droppedSince returns the items of the versions that some snapshots have taken away since a time.
func (s *state) droppedSince(since time.Time, counts func(Snapshot) bool) (map[mesh.ItemID]bool, error) {
	ids, history := map[mesh.ItemID]bool{}, s.current.snapshots
	for i, snapshot := range history {
		if i == 0 || !counts(snapshot) || snapshot.Time.Before(since) || snapshot.Time.After(s.archive.Now().Add(mostSkew)) {
			continue
		}
		err := eachTakenAway(s.paths.At(history[i-1].paths), s.paths.At(snapshot.paths), func(id mesh.ItemID) error {
			ids[id] = true
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return ids, nil
}

// DropNow is Drop, or with recursive DropFolders, for bytes that are to leave their stripes at once. The snapshot says so to whoever repacks.
//
// It also takes IDs and paths whose items have all been dropped already. Those whose bytes could still wait are then dropped by their IDs.
func DropNow(ctx context.Context, a *archive.Archive, recursive bool, names ...string) (*Dropped, error) {
	d := newDrop(recursive)
	d.now = true
	gone, err := droppedBefore(a, recursive, names)
	if err != nil {
		return nil, err
	} else if gone == nil {
		return d.run(ctx, a, names)
	}
	waiting, err := DroppedAtLeisure(a)
	d.again, d.recursive, names = true, false, nil
	for _, id := range gone {
		if waiting[id] {
			names = append(names, id.String())
		}
	}
	if len(names) > 0 && err == nil {
		_, err = d.run(ctx, a, names)
	}
	d.report.Coded = gone
	return &d.report, err
}

// droppedBefore returns the items that some IDs and paths have had, or nil unless each has been dropped with its items.
func droppedBefore(a *archive.Archive, recursive bool, names []string) (gone []mesh.ItemID, err error) {
	err = with(a, func(s *state) error {
		var ids []mesh.ItemID
		for _, name := range names {
			of, err := s.droppedAt(name, recursive)
			if len(of) == 0 || err != nil {
				return err
			}
			ids = append(ids, of...)
		}
		isListed := func(id mesh.ItemID) bool { _, listed, err := a.Version.Item(id); return listed || err != nil }
		if slices.ContainsFunc(ids, isListed) {
			return nil
		}
		known, err := s.everListed(ids)
		if !slices.ContainsFunc(ids, func(id mesh.ItemID) bool { return !known[id] }) {
			gone = ids
		}
		return err
	})
	return gone, err
}

// droppedAt returns an ID itself, and for a path that has nothing left to drop the unlisted items of its dropped versions.
func (s *state) droppedAt(name string, recursive bool) (ids []mesh.ItemID, err error) {
	if id, notID := mesh.ParseItemID(name); notID == nil {
		return []mesh.ItemID{id}, nil
	}
	path, err := Absolute(name)
	if err != nil {
		return nil, err
	}
	left := false
	err = s.read(Newest, func(v View) error {
		visit := func(versions []File) error {
			for _, f := range versions {
				left = left || !f.Dropped && (recursive || !f.Earlier)
				if _, unlisted := s.archive.Listed(f.ID); f.Dropped && f.IsRegular() && unlisted != nil {
					ids = append(ids, f.ID)
				}
			}
			return nil
		}
		if recursive {
			return v.PathsUnder(path, visit)
		}
		return v.each([]string{path}, visit)
	})
	if left {
		return nil, err
	}
	return ids, err
}
