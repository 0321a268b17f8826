package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/withdrawal"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// This file is the names' part in a takedown; see package takedown.

// Versions is all that the names have ever had of some bytes, on either side of the encryption.
type Versions struct {
	// Items is by rising ID.
	Items []mesh.ItemID
	// Private are the files of private folders among them. Only those that members can read now are current.
	Private []File
	// Tombstones are the IDs to withdraw so that no group which had the bytes imports them again; see group.Keys.Tombstone.
	Tombstones []mesh.ItemID
	// WerePresent has the bytes that a named path had when an earlier takedown took them.
	WerePresent map[mesh.ItemID]bool
	// Unsearched are the parts of the history that may have more, and cannot be read.
	Unsearched archive.Listing[archive.Problem]
	// HasGaps means that some names are lost for good, so an item may belong to a file that cannot be named.
	HasGaps bool
}

// A search finds Versions.
type search struct {
	*state
	opener *Opener
	Versions
	// items has those that were found so far, and sizes the sizes of their files.
	items map[mesh.ItemID]bool
	sizes map[uint64]bool
	// private has the private folders that it has opened.
	private map[string]*privateHistory
}

// EveryVersion returns what some IDs and paths stand for. A path stands for all the bytes that it has ever had, dropped ones too,
// and with recursive for those of every path under it. Each brings along its twins in all private folders, which o opens unless it is nil.
// The empty item, which all empty files share, is left out.
func EveryVersion(a *archive.Archive, o *Opener, recursive bool, targets ...string) (*Versions, error) {
	s := &search{opener: o, items: map[mesh.ItemID]bool{}, sizes: map[uint64]bool{}, private: map[string]*privateHistory{}}
	s.WerePresent = map[mesh.ItemID]bool{}
	err := with(a, func(now *state) error {
		s.state = now
		for _, target := range targets {
			if err := s.addTarget(target, recursive); err != nil {
				return err
			}
		}
		err := now.read(Newest, func(v View) error { return v.CheckWhole("/") })
		if s.HasGaps = errors.Is(err, ErrNamesLost); err != nil && !s.HasGaps && !IsUnread(err) {
			return err
		}
		return s.addTwins()
	})
	if err != nil {
		return nil, err
	}
	s.Items = slices.SortedFunc(maps.Keys(s.items), catalog.CompareIDs)
	return &s.Versions, CheckMayGo(a, s.Items)
}

func (s *search) addTarget(target string, recursive bool) (err error) {
	found := false
	add := func(f File) {
		if f.IsRegular() && f.ID != catalog.EmptyItem {
			found, s.items[f.Item()], s.sizes[f.Size] = true, true, true
		}
	}
	if id, notID := mesh.ParseItemID(target); notID == nil {
		err = s.addID(id, add)
	} else if target, err = Absolute(target); err == nil {
		err = cmp.Or(s.addPath(target, recursive, add), s.addPrivatePath(target, recursive, add))
	}
	if err != nil || found {
		return err
	} else if s.Unsearched.Count > 0 {
		return fmt.Errorf("%q was not found, but %s cannot be searched: %s", target, s.Unsearched.First[0].What, s.Unsearched.First[0].Why)
	}
	return fmt.Errorf("%q has no bytes to withdraw; give the path of an imported file that is not empty, a folder with --recursive, or an item's ID", target)
}

// addID refuses an ID that the archive has never listed, since that is most likely a slip.
func (s *search) addID(id mesh.ItemID, add func(File)) error {
	known, err := s.everListed([]mesh.ItemID{id})
	if err != nil {
		return err
	} else if !known[id] {
		return fmt.Errorf("the archive has never had an item %s", id)
	}
	size := uint64(anySize)
	if it, unlisted := s.archive.Listed(id); unlisted == nil {
		size = it.Size
	}
	add(File{ID: id, Size: size})
	return nil
}

// addPath adds the versions that the archive's own tree has had for a path.
func (s *search) addPath(path string, recursive bool, add func(File)) error {
	return s.eachFullest(path, func(v View, takenDown []mesh.ItemID) error {
		visit := func(versions []File) error {
			for _, f := range versions {
				if add(f); f.IsCurrent() && slices.Contains(takenDown, f.ID) && isWithdrawn(s.archive, f.ID) {
					s.WerePresent[f.ID] = true
				}
			}
			return nil
		}
		if recursive {
			return v.PathsUnder(path, visit)
		}
		return v.each([]string{path}, visit)
	})
}

// eachFullest visits the newest snapshot, and each whose successor may have taken versions away, with the items that this has taken down.
// Together they have every version. A part of an older one that cannot be read leaves some path unsearched.
func (s *search) eachFullest(path string, visit func(v View, takenDown []mesh.ItemID) error) error {
	history := s.current.snapshots
	for i, snapshot := range slices.Backward(history) {
		v, next := View{paths: s.paths.At(snapshot.paths)}, Snapshot{}
		var damaged atomic.Bool
		if i+1 < len(history) {
			if next = history[i+1]; !next.takesAway() {
				continue
			}
			v.paths.Damaged = func(*nametree.NodeError) { damaged.Store(true) }
		}
		if err := visit(v, next.takenDown); err != nil {
			return err
		} else if damaged.Load() {
			s.Unsearched.Add(archive.Problem{What: path, Why: fmt.Sprintf("a part of snapshot %d cannot be read; 'auditmesh archive recover' fetches it again", snapshot.Number)})
		}
	}
	return nil
}

// takesAway reports whether a snapshot may lack versions that the one before had.
func (s Snapshot) takesAway() bool {
	return len(s.takenDown)+len(s.undone)+len(s.gaps) > 0 || s.isDrop()
}

func (s Snapshot) isDrop() bool { return strings.HasPrefix(s.Command, dropWord) }

// everListed returns those of some items that the catalog lists or has listed. An archive that has started again lacks the
// changes of the old one, so the traces of a dropped item count too: its layouts, its takedown, and the names' record of the drop.
func (s *state) everListed(ids []mesh.ItemID) (map[mesh.ItemID]bool, error) {
	a, known, takenDown := s.archive, map[mesh.ItemID]bool{}, s.current.takenDown()
	var others []mesh.ItemID
	for _, id := range ids {
		has, err := hasBytes(a.Version, id)
		if err != nil {
			return nil, err
		} else if known[id] = has || takenDown[id] || isWithdrawn(a, id); !known[id] {
			others = append(others, id)
		}
	}
	dropped, err := a.Store.Dropped(a.Version.Ref().Seq, others)
	others = slices.DeleteFunc(others, func(id mesh.ItemID) bool { known[id] = dropped[id] > 0; return known[id] })
	if err != nil {
		return nil, err
	}
	err = pathsOf(a, with, others, func(versions []File) error {
		for _, f := range versions {
			if _, sought := known[f.ID]; sought && f.Dropped {
				known[f.ID] = true
			}
		}
		return nil
	})
	return known, err
}

// hasBytes reports whether an item is listed, or lies in a stripe although it is not.
func hasBytes(v *catalog.Version, id mesh.ItemID) (bool, error) {
	_, has, errItem := v.Item(id)
	err := v.Records(catalog.LayoutKind, stripe.PrefixOf(id), func(catalog.RecordID, []byte) error { has = true; return nil })
	return has, cmp.Or(errItem, err)
}

// CheckMayGo fails if one of some items is a shard, or a part of the names.
func CheckMayGo(a *archive.Archive, ids []mesh.ItemID) error {
	return with(a, func(s *state) (err error) {
		d := newDrop(false)
		d.Edit = &Edit{archive: a, from: s}
		for _, id := range ids {
			err = cmp.Or(err, d.checkMayGo(id))
		}
		return err
	})
}

// Forget takes away every name of some items that have been withdrawn, the published ones too. It needs no right to drop, since they are not listed.
func Forget(ctx context.Context, a *archive.Archive, withdrawn []mesh.ItemID) error {
	d := newDrop(false)
	d.again = true
	var ids []string
	for _, id := range withdrawn {
		ids = append(ids, id.String())
	}
	return Change(ctx, a, func(e *Edit) error {
		if err := d.apply(e, ids); err != nil {
			return err
		}
		if a.May(mesh.MayDrop) { // so that they go with their names, even if the root's change is set aside
			e.next.draft.drop = withdrawn
		}
		_, err := e.Commit(ctx, describe("withdraw ", ids))
		return err
	})
}

// withdrawingFile has the items of the takedowns that this folder has signed, and that no quorum is known to have.
// If another folder's change wins, only the root can sign one again.
const withdrawingFile = "withdrawing.json"

// NoteWithdrawing is called before a takedown is signed.
func NoteWithdrawing(a *archive.Archive, items []mesh.ItemID) error {
	var noted []mesh.ItemID
	if _, err := a.ReadNote(withdrawingFile, &noted); err != nil {
		return err
	}
	return a.WriteNote(withdrawingFile, health.Distinct(append(noted, items...)))
}

// CheckWithdrawals fails for as long as a takedown that this folder has signed is not in its chain. delivered says that a quorum has that chain.
func CheckWithdrawals(a *archive.Archive, delivered bool) error {
	var noted []mesh.ItemID
	if found, err := a.ReadNote(withdrawingFile, &noted); !found {
		return err
	} else if err := a.HoldNewest(); err != nil { // another command in this folder may have signed it
		return err
	}
	if lost := slices.DeleteFunc(noted, func(id mesh.ItemID) bool { return isWithdrawn(a, id) }); len(lost) > 0 {
		return fmt.Errorf("a takedown was interrupted or set aside, and %d items may still be served, such as %s; repeat 'auditmesh archive withdraw', or delete %s if you no longer want that",
			len(lost), lost[0], a.Path(withdrawingFile))
	} else if delivered {
		return archive.IgnoreAbsent(a.RemoveNote(withdrawingFile))
	}
	return nil
}

// CheckNotWithdrawn returns an error that wraps withdrawal.ErrWithdrawn if an item may never be listed again.
func (e *Edit) CheckNotWithdrawn(id mesh.ItemID) error {
	return withdrawal.Check(e.archive.Version, id)
}

// isWithdrawn leaves a catalog that cannot be read for the next step to report.
func isWithdrawn(a *archive.Archive, id mesh.ItemID) bool {
	is, _ := withdrawal.Has(a.Version, id)
	return is
}
