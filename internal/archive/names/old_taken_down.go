package names

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// maxOldTakenDown bounds the items that a conversion remembers as dropped, since one record has them all.
const maxOldTakenDown = 10_000

// takenDown returns the items that the drops in an old history have taken away, and that have not come back.
// Those releases kept no record of a dropped path, so each counts as a drop by its ID.
func (h *oldHead) takenDown(a *archive.Archive, all *oldHistory) ([]mesh.ItemID, error) {
	tree := treeIn(a, h.log, h.paths, h.top)
	gone, leftOut := map[mesh.ItemID]bool{}, false
	note := func(id mesh.ItemID) error {
		_, listed, err := a.Version.Item(id)
		if !listed && len(gone) < maxOldTakenDown {
			gone[id] = true
		}
		leftOut = leftOut || !listed && !gone[id]
		return err
	}
	for _, byID := range []bool{true, false} { // takedowns come first
		for i, s := range all.snapshots {
			args, isDrop := strings.CutPrefix(s.Command, "drop ")
			first, _, _ := strings.Cut(args, " ")
			id, notID := mesh.ParseItemID(first)
			if !isDrop || byID != (notID == nil) {
				continue
			}
			var err error
			if byID {
				err = note(id)
			}
			if i > 0 {
				err = cmp.Or(err, eachTakenAway(tree.At(all.snapshots[i-1].paths), tree.At(s.paths), note))
			}
			if err != nil && !errors.Is(err, nametree.ErrDamaged) {
				return nil, err
			}
		}
	}
	if len(gone) == 0 {
		return nil, nil
	} else if leftOut {
		warnOfLeftOut(a)
	}
	tree.Damaged = func(*nametree.NodeError) {}
	err := View{paths: tree}.Under("/", func(f File) error {
		if f.IsCurrent() {
			delete(gone, f.ID)
		}
		return nil
	})
	return slices.SortedFunc(maps.Keys(gone), catalog.CompareIDs), err
}

// droppedUnrecorded returns the items that the releases before snapshots have dropped, and that are neither listed nor named now.
// Their names kept no record of that, so only the chain shows it. It adds them to known, up to the same bound.
func droppedUnrecorded(a *archive.Archive, known []mesh.ItemID, named func(visit func(File) error) error) ([]mesh.ItemID, error) {
	gone := map[mesh.ItemID]bool{}
	for seq, marked := uint64(1), false; seq <= a.Version.Ref().Seq && !marked; seq++ {
		err := a.Store.ItemsEditedBy(seq, func(it catalog.Item, dropped bool) {
			marked = marked || bytes.HasPrefix(it.ID[:], []byte(sealed.MarkerPrefix))
			if delete(gone, it.ID); dropped && it.ID != catalog.EmptyItem && !isFalseID(it.ID) {
				gone[it.ID] = true
			}
		})
		if err != nil {
			return nil, err
		}
	}
	if len(gone) == 0 {
		return known, nil
	}
	for _, id := range known {
		delete(gone, id)
	}
	errNames := named(func(f File) error { delete(gone, f.ID); return nil })
	errListed := a.Version.Find(slices.SortedFunc(maps.Keys(gone), catalog.CompareIDs), func(_ int, it catalog.Item) { delete(gone, it.ID) })
	all := slices.Concat(known, slices.SortedFunc(maps.Keys(gone), catalog.CompareIDs))
	if len(all) > maxOldTakenDown {
		warnOfLeftOut(a)
	}
	return all[:min(len(all), maxOldTakenDown)], cmp.Or(errNames, errListed)
}

// isFalseID reports whether an ID is no hash, but one of those in which earlier releases kept their settings and markers.
func isFalseID(id mesh.ItemID) bool { return [4]byte(id[:]) == [4]byte{} }

func warnOfLeftOut(a *archive.Archive) {
	a.Warn(fmt.Sprintf("only %d of the items that were dropped before the upgrade stay dropped; an import lists the others again, if it finds them", maxOldTakenDown))
}

// eachTakenAway visits the item of each version that one tree has, and the next lacks.
func eachTakenAway(before, after nametree.Tree, visit func(mesh.ItemID) error) error {
	return diffVersions(before, after, func(_ string, was, is []File) (err error) {
		for _, f := range was {
			stays := func(now File) bool { return now.SameContent(f) && !now.Dropped }
			if f.IsRegular() && !f.Dropped && !slices.ContainsFunc(is, stays) {
				err = cmp.Or(err, visit(f.ID))
			}
		}
		return err
	})
}
