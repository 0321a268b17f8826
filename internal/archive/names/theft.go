package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/publication"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// The history only grows, so a theft is undone by one more snapshot. That begins with the paths as they were before
// the theft. Of each later edit by another key it takes what that changed, and of a stolen key's edit only what that adds.

// A Theft says which changes stolen keys have signed. All come after change After.
type Theft struct {
	After  uint64
	Signed func(seq uint64) bool
}

// Leftovers are what an undo does not mend, for the operator to look at.
type Leftovers struct {
	// Skipped has the changes whose edits of the names are left out, since they cannot be read.
	Skipped archive.Listing[archive.Problem] `json:"names_left_out"`
	// Added has the new paths of files that the stolen keys imported, and Published the public names that they began to publish.
	Added     archive.Listing[string] `json:"added_paths"`
	Published archive.Listing[string] `json:"published_names"`
	// Doubts has the paths of which the undo cannot tell what the archive wants. It keeps their bytes, and does not publish them.
	Doubts archive.Listing[archive.Problem] `json:"doubts"`
	// NeedsPlace says that readers lack some paths which the thief withdrew, until providers hold the new published names.
	NeedsPlace bool `json:"needs_place"`
	// Unlisted has the items that the names need, and that another key dropped while the thief had taken a name away.
	// The caller lists them again, and repeats the undo.
	Unlisted []mesh.ItemID `json:"-"`
}

// A laterHead is one that a change has written since the theft began, and that continues the history before it.
type laterHead struct {
	*head
	seq    uint64
	stolen bool
}

// An undoing is one call of Undo.
type undoing struct {
	fetching
	theft   Theft
	records soundRecords
	// base is the head as of change After, and later has the sound heads since.
	base  *head
	later []laterHead
	lost  map[mesh.ItemID]bool // packs that cannot be fetched
	// robbed has the paths that stolen keys have edited, and drops what other keys have given up.
	robbed map[string]bool
	drops  ownDrops
	// trusted are the published names that readers may be pointed at until providers hold the new ones.
	trusted publication.State
	// republished says that the undo publishes some paths again, and trustedIsCut that trusted was built on a thief's edit.
	republished, trustedIsCut bool
	Leftovers
}

// Undo adds to a draft what gives the archive back the names that a theft took.
// The newest version must list the items that the thief dropped again.
// The caller holds the names' lock and the folder, and calls ForgetDrafts once the draft is signed.
func Undo(ctx context.Context, a *archive.Archive, fetcher *fetch.Fetcher, theft Theft, d *catalog.Draft) (Leftovers, error) {
	u := &undoing{theft: theft, records: newSoundRecords(), lost: map[mesh.ItemID]bool{}, robbed: map[string]bool{}}
	reader, err := transfer.NewReader(a, fetcher, nil)
	if err != nil {
		return u.Leftovers, err
	}
	u.fetching = fetching{archive: a, reader: reader}
	if err := u.readHeads(ctx); err != nil {
		return u.Leftovers, err
	}
	newest := u.newest()
	u.drops, u.trusted = newOwnDrops(u.base), newest.public
	if err := u.records.mend(d, a.Version, newest); err != nil {
		return u.Leftovers, err
	}
	if slices.ContainsFunc(u.later, func(h laterHead) bool { return h.stolen }) {
		if newest, err = u.edit(ctx); err != nil {
			return u.Leftovers, err
		}
	}
	err = u.sign(d, newest)
	return u.Leftovers, err
}

func (u *undoing) newest() *head {
	if len(u.later) == 0 {
		return u.base
	}
	return u.later[len(u.later)-1].head
}

func (u *undoing) skip(seq uint64, why error) {
	u.Skipped.Add(archive.Problem{What: fmt.Sprint("change ", seq), Why: why.Error()})
}

func (u *undoing) doubt(path, why string) { u.Doubts.Add(archive.Problem{What: path, Why: why}) }

// readHeads finds the base and the later heads.
func (u *undoing) readHeads(ctx context.Context) error {
	a := u.archive
	var before []byte
	openBase := func() (err error) {
		if u.base != nil {
			return nil
		}
		if u.base = new(head); before == nil {
			return nil
		}
		if u.base, err = openValue(a, before, new(head), u.records.snapshot); err != nil {
			return fmt.Errorf("the names as of change %d %w, so the theft may have begun earlier: %w", u.theft.After, ErrUnreadNames, err)
		}
		_ = u.packs(ctx, lacked(a, u.base.packs())) // a lost pack blocks only its own paths
		return nil
	}
	err := eachWritten(ctx, a.Store, func(w written) error {
		if w.seq <= u.theft.After {
			before = w.head
			return u.records.add(a, w)
		}
		if err := openBase(); err != nil {
			return err
		}
		return u.readLater(ctx, w)
	})
	return cmp.Or(err, openBase())
}

// readLater takes the head that a change has written, if it continues the history and all that it adds can be read.
func (u *undoing) readLater(ctx context.Context, w written) error {
	a, last := u.archive, u.newest()
	h, unsound := openValue(a, w.head, last, func(id mesh.Hash) ([]byte, error) { return w.snapshots[partName(id[:])], nil })
	if unsound == nil && !h.extends(last) {
		unsound = errors.New("it does not continue the history")
	}
	if unsound != nil {
		u.skip(w.seq, unsound)
		return nil
	}
	maps.DeleteFunc(w.snapshots, func(name partName, _ []byte) bool { // a thief may write the place of a later one
		return !slices.ContainsFunc(h.snapshots[len(last.snapshots):], func(s Snapshot) bool { return partName(s.ID[:]) == name })
	})
	if err := u.records.add(a, w); err != nil {
		return err
	}
	added := lacked(a, h.log()[len(last.log()):])
	missing := ErrMissingPack
	if !slices.ContainsFunc(added, func(p nametree.Pack) bool { return u.lost[p.ID] }) {
		missing = u.packs(ctx, added)
	}
	switch {
	case missing == nil:
		u.later = append(u.later, laterHead{h, w.seq, u.theft.Signed(w.seq)})
	case errors.Is(missing, ErrMissingPack):
		for _, p := range lacked(a, added) {
			u.lost[p.ID] = true
		}
		u.skip(w.seq, missing)
	default:
		return missing
	}
	return nil
}

// edit makes the snapshot that undoes the theft, and returns its head.
func (u *undoing) edit(ctx context.Context) (undone *head, err error) {
	a, newest := u.archive, *u.newest()
	newest.top, newest.draft = nil, nil // a thief may have forged the copy of the root
	from := &state{archive: a, base: &newest, current: &newest, paths: openPaths(a, &newest)}
	err = from.withEdit(func(e *Edit) error {
		e.snapshot.paths, e.next.replaces = u.base.newest().paths, slices.Clone(u.base.replaces)
		e.next.copies = map[string]int{}
		maps.Copy(e.next.copies, u.base.copies)
		e.next.codes = u.base.codes
		e.next.fields = u.base.fields
		e.next.revision = max(e.next.revision, u.base.revision+1)
		before := u.base
		for _, h := range u.later {
			if err := u.follow(ctx, e, before, h); errors.Is(err, nametree.ErrDamaged) || errors.Is(err, ErrMissingPack) || errors.Is(err, wire.ErrMalformed) {
				u.skip(h.seq, err)
			} else if err != nil {
				return err
			}
			for i := len(before.snapshots); h.stolen && i < len(h.snapshots); i++ {
				e.snapshot.undone = append(e.snapshot.undone, uint64(i))
			}
			before = h.head
		}
		if err := u.matchItems(e); err != nil {
			return err
		}
		e.snapshot.broughtBack = u.takenDownByThief()
		e.next.public = u.public(ctx, e.View())
		if err := e.finish(fmt.Sprint("undo --after ", u.theft.After)); err != nil {
			return err
		}
		undone = &e.next
		return nil
	})
	return undone, err
}

// takenDownByThief returns the items that were dropped by their IDs, and that the undo has listed again.
func (u *undoing) takenDownByThief() []mesh.ItemID {
	byThief := u.newest().takenDown()
	maps.DeleteFunc(byThief, func(id mesh.ItemID, _ bool) bool {
		_, unlisted := u.archive.Listed(id)
		return unlisted != nil
	})
	return slices.SortedFunc(maps.Keys(byThief), catalog.CompareIDs)
}

// sign makes a draft replace the catalog's head. It points readers at the newest published names that providers hold, and that are not a thief's.
func (u *undoing) sign(d *catalog.Draft, h *head) error {
	a, signed := u.archive, u.newest()
	if h.isEmpty() {
		nametree.Published.Delete(d, catalog.RecordID{})
		return cmp.Or(headRecords.DeleteAll(d, a.Version), putPointers(d, a, h))
	}
	if err := putHead(d, a, h, len(signed.snapshots)); err != nil {
		return err
	}
	unheld := func(p nametree.Pack) bool { return Holders(a, p.ID) == 0 }
	point := func(public publication.State) bool {
		if public.Head() == (mesh.ItemID{}) {
			nametree.Published.Delete(d, catalog.RecordID{})
		} else if slices.ContainsFunc(public.Items(), unheld) {
			return false
		} else {
			nametree.Published.Put(d, catalog.RecordID{}, public.Head())
		}
		return true
	}
	if !point(h.public) {
		u.NeedsPlace = (!point(u.trusted) || u.trustedIsCut) && u.republished
	}
	published := slices.DeleteFunc(h.public.Items(), func(p nametree.Pack) bool { return u.records.carriers[p.ID] != 0 || !unheld(p) || !isCached(a, p) })
	return carry(d, a, slices.Concat(h.log()[len(signed.log()):], published))
}
