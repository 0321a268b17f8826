package names

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Items returns the items of the signed snapshot, as the catalog lists them. Its head comes last.
func Items(a *archive.Archive) (items []catalog.Item, err error) {
	err = with(a, func(s *state) error {
		for _, p := range s.signed.items() {
			it, err := a.Listed(p.ID)
			if err != nil {
				return err
			}
			items = append(items, it)
		}
		return nil
	})
	return items, err
}

// Retire signs the change that ends the storing of a snapshot. It points the catalog at the published names once
// they have a copy. It drops the items that the snapshot replaces once all of its own have as many copies
// as those, or the wanted number. copies counts the copies of an item that are not known to be gone.
// The caller holds the names' lock.
func Retire(a *archive.Archive, wanted int, copies func(catalog.Item) int) error {
	defer tidy(a)
	if idle, err := nothingToRetire(a); idle || err != nil {
		return err
	}
	defer a.Close()
	if err := a.Begin(); err != nil {
		return err
	}
	return with(a, func(s *state) error {
		fewest := func(items nametree.Packs) int {
			n := wanted
			for _, p := range items {
				it, _ := a.Listed(p.ID) // one that is not listed has no copy
				n = min(n, copies(it))
			}
			return n
		}
		if fewest(s.signed.public.Items()) == 0 || len(s.unread) > 0 {
			return nil
		}
		d, err := s.pointAt(s.signed.public)
		if err != nil {
			return err
		}
		enough := 1
		for _, id := range s.signed.replaces {
			enough = max(enough, min(Holders(a, id), wanted))
		}
		covered := fewest(s.signed.items()) >= enough
		if covered && a.May(mesh.MayDrop) {
			replaced, err := s.needless(s.signed, s.signed.replaces)
			if err != nil {
				return err
			}
			d.Drop = append(d.Drop, replaced...)
		}
		if err := a.Commit(d); err != nil && !errors.Is(err, archive.ErrNoChange) {
			return err
		}
		if !covered && slices.ContainsFunc(s.signed.replaces, func(id mesh.ItemID) bool { return isNote(a, id) }) {
			return fmt.Errorf("a retired key still reads the older names, which stay until the new ones have as many copies, %d", enough)
		}
		return nil
	})
}

func nothingToRetire(a *archive.Archive) (idle bool, err error) {
	err = with(a, func(s *state) error {
		seen, err := s.pointsAt(s.signed.public)
		isListed := func(id mesh.ItemID) bool { _, unlisted := a.Listed(id); return unlisted == nil }
		idle = seen && !slices.ContainsFunc(s.signed.replaces, isListed)
		return err
	})
	return idle, err
}

func isNote(a *archive.Archive, id mesh.ItemID) bool {
	it, _ := a.Listed(id)
	return sealed.IsNote(it)
}

// needless returns those of some items that may be dropped in favour of a head, with their markers.
// None may while the catalog lists names that the head lacks, since those may share the items.
func (s *state) needless(h *head, ids []mesh.ItemID) (drop []mesh.ItemID, err error) {
	unread, _, err := s.unmergedManifests()
	for _, m := range s.unread {
		unread = append(unread, m.Head)
	}
	if slices.ContainsFunc(unread, func(id mesh.ItemID) bool { return !slices.Contains(h.replaces, id) }) {
		return nil, err
	}
	goes := map[mesh.ItemID]bool{}
	for _, id := range ids {
		_, listed, errItem := s.archive.Version.Item(id)
		goes[id], err = listed, cmp.Or(err, errItem)
	}
	for _, p := range h.items() {
		goes[p.ID] = false
	}
	// An item of the names may have been imported as a file, from a provider's disk.
	if err := cmp.Or(err, FilesOf(s.archive, ids, func(f File) error { goes[f.ID] = false; return nil })); err != nil {
		return nil, err
	}
	for id, going := range goes {
		if going {
			drop = append(drop, id)
		}
	}
	for _, m := range s.markers {
		if slices.Contains(ids, m.Head) {
			drop = append(drop, m.ID)
		}
	}
	return drop, nil
}
