package names

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/format/withdrawal"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// This file is the names' part in a takedown; see package takedown.

// EveryVersion returns, by rising ID, the items that some IDs and paths stand for. A path stands for all the bytes that it
// has ever had, dropped ones too, and with recursive for those of every path under it. It leaves out the empty item, which all empty files share.
// o is for paths in private folders, and may be nil.
func EveryVersion(a *archive.Archive, o *Opener, recursive bool, targets ...string) ([]mesh.ItemID, error) {
	all := map[mesh.ItemID]bool{}
	err := with(a, func(s *state) error {
		for _, target := range targets {
			found, err := s.everyVersion(o, recursive, target)
			if err != nil {
				return err
			} else if delete(found, catalog.EmptyItem); len(found) == 0 {
				return fmt.Errorf("%q has no bytes to withdraw; give the path of an imported file that is not empty, a folder with --recursive, or an item's ID", target)
			}
			maps.Copy(all, found)
		}
		return nil
	})
	ids := slices.SortedFunc(maps.Keys(all), catalog.CompareIDs)
	return ids, cmp.Or(err, CheckMayGo(a, ids))
}

func (s *state) everyVersion(o *Opener, recursive bool, target string) (map[mesh.ItemID]bool, error) {
	if id, notID := mesh.ParseItemID(target); notID == nil {
		return map[mesh.ItemID]bool{id: true}, nil
	}
	path, err := Absolute(target)
	if err != nil {
		return nil, err
	}
	if folder, err := (View{paths: s.paths}).PrivateFolderOf(path); err != nil {
		return nil, err
	} else if folder != "" && folder != path && !IsEncryptedEntry(path) {
		return o.everyVersion(View{paths: s.paths}, folder, path, recursive)
	}
	found := map[mesh.ItemID]bool{}
	add := func(versions []File) error {
		for _, f := range versions {
			if f.IsRegular() {
				found[f.ID] = true
			}
		}
		return nil
	}
	// Only a drop takes a version away, so the newest snapshot and those before drops have them all.
	for i, snapshot := range s.current.snapshots {
		v := View{paths: s.paths.At(snapshot.paths)}
		if later := s.current.snapshots[i+1:]; len(later) > 0 {
			if !later[0].isDrop() {
				continue
			}
			v.paths.Damaged = func(*nametree.NodeError) {
				s.archive.Warn(fmt.Sprintf("a part of snapshot %d cannot be read, so versions of %q that were dropped after it may be missed", snapshot.Number, path))
			}
		}
		if recursive {
			err = v.PathsUnder(path, add)
		} else {
			err = v.each([]string{path}, add)
		}
		if err != nil {
			return nil, withAdvice(err)
		}
	}
	return found, nil
}

func (s Snapshot) isDrop() bool {
	return len(s.takenDown) > 0 || slices.ContainsFunc(s.scopes, func(s scope) bool { return s.kind == scopeDrop })
}

// CheckMayGo fails if one of some items is a shard, or a part of the names.
func CheckMayGo(a *archive.Archive, ids []mesh.ItemID) error {
	return with(a, func(s *state) (err error) {
		d := newDrop(false)
		d.Edit, d.coding = &Edit{archive: a, from: s}, health.CodingOf(a.Version)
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
