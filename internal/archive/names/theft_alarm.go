package names

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// ReplacedAt returns those of the items that a change drops which were parts of the names, and which later ones had replaced.
//
// It goes by the chain alone. A thief can call any item replaced, so the head that goes with the item's arrival must have it too.
func ReplacedAt(a *archive.Archive, seq uint64, dropped []mesh.ItemID) (replaced []mesh.ItemID, err error) {
	heads := &chainHeads{archive: a, opened: map[uint64]*head{}}
	last, err := heads.inForce(seq)
	if last == nil || err != nil {
		return nil, err
	}
	candidates := slices.DeleteFunc(slices.Clone(last.replaces), func(id mesh.ItemID) bool {
		_, isDropped := slices.BinarySearchFunc(dropped, id, catalog.CompareIDs)
		return !isDropped || hasPack(last.public.Items(), id)
	})
	arrivals, err := a.Store.Arrivals(seq-1, candidates)
	if err != nil {
		return nil, err
	}
	inventories, err := settings.Inventories(a.Version)
	if err != nil {
		return nil, err
	}
	for id, arrival := range arrivals {
		theirs, err := heads.around(arrival.Seq, seq)
		if err != nil {
			return nil, err
		}
		has := func(h *head) bool {
			return h != nil && (hasPack(h.public.Items(), id) || slices.Contains(h.replaces, id))
		}
		if !inventories[arrival.Seq] && slices.ContainsFunc(theirs, has) {
			replaced = append(replaced, id)
		}
	}
	return replaced, nil
}

func hasPack(packs nametree.Packs, id mesh.ItemID) bool {
	return slices.ContainsFunc(packs, func(p nametree.Pack) bool { return p.ID == id })
}

// chainHeads opens the heads that changes have written, without their histories.
type chainHeads struct {
	archive *archive.Archive
	// opened has them by their changes, with nil for a change that writes none.
	opened map[uint64]*head
}

func (c *chainHeads) writtenBy(seq uint64) (h *head, err error) {
	if h, seen := c.opened[seq]; seen {
		return h, nil
	}
	w, err := readWritten(c.archive.Store, seq)
	if err == nil && w.head != nil {
		h, _, err = openBareHead(c.archive, w.head)
	}
	c.opened[seq] = h
	return h, err
}

// inForce returns the head as of a change, or nil if there is none.
func (c *chainHeads) inForce(seq uint64) (h *head, err error) {
	for ; seq > 0 && h == nil && err == nil; seq-- {
		h, err = c.writtenBy(seq)
	}
	return h, err
}

// around returns the heads whose items a change may list, of those up to a later change.
//
// That is its own, if it writes one. Otherwise it is the head in force, or the next one by the same key, since
// providers must hold large packs first. The names of an earlier release belong to the first head, whatever key signed that.
func (c *chainHeads) around(seq, upTo uint64) ([]*head, error) {
	if own, err := c.writtenBy(seq); own != nil || err != nil {
		return []*head{own}, err
	}
	store := c.archive.Store
	listing, err := store.Header(seq)
	if err != nil {
		return nil, err
	}
	before, err := c.inForce(seq)
	if err != nil {
		return nil, err
	}
	for next := seq + 1; next <= upTo; next++ {
		header, err := store.Header(next)
		if err != nil {
			return nil, err
		} else if header.Signer != listing.Signer && before != nil {
			continue
		}
		if h, err := c.writtenBy(next); h != nil || err != nil {
			return []*head{before, h}, err
		}
	}
	return []*head{before}, nil
}
