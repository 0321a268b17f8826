package spool

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/unconfirmed"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/withdrawal"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// storedFile has the items that the last Sweep found stored.
const storedFile = "encrypted-stored.json"

type stored struct {
	In    mesh.CatalogRef
	Items []mesh.ItemID
}

// items returns the files' items in the spool.
func items(a *archive.Archive) (ids []mesh.ItemID, err error) {
	folders, err := fileFolders(a)
	for _, folder := range folders {
		files, errFolder := os.ReadDir(folder)
		for _, file := range files {
			if id, notID := mesh.ParseItemID(file.Name()); notID == nil {
				ids = append(ids, id)
			}
		}
		err = cmp.Or(err, errFolder)
	}
	return ids, err
}

func remove(a *archive.Archive, ids []mesh.ItemID) (err error) {
	for _, id := range ids {
		err = cmp.Or(err, archive.IgnoreAbsent(os.Remove(Path(a, id, false))))
	}
	return err
}

// Sweep deletes the items that are safe without the spool: they have so many whole copies, or lie in a stripe
// from which this folder has read them, or are withdrawn. A rival could undo the change that says so, so an item goes only
// once a verdict has adopted that, which may take a later call.
func Sweep(a *archive.Archive, copies int) error {
	ids, err := items(a)
	if err != nil || len(ids) == 0 {
		return err
	}
	safe, err := safeAmong(a, ids, copies)
	if err != nil {
		return err
	}
	var last stored
	_, _ = a.ReadNote(storedFile, &last) // a damaged note only delays the sweep
	switch {
	case a.IsFinal(a.Version.Ref()):
		return errors.Join(remove(a, safe), archive.IgnoreAbsent(a.RemoveNote(storedFile)))
	case a.IsFinal(last.In):
		err = remove(a, slices.DeleteFunc(last.Items, func(id mesh.ItemID) bool {
			_, still := slices.BinarySearchFunc(safe, id, catalog.CompareIDs)
			return !still
		}))
	case len(last.Items) > 0 && a.Store.Expect(last.In) == nil:
		return nil
	}
	return errors.Join(err, a.WriteNote(storedFile, stored{a.Version.Ref(), safe}))
}

// safeAmong returns, by rising ID, those of some items that the newest version has safely stored, or withdrawn.
func safeAmong(a *archive.Archive, ids []mesh.ItemID, copies int) (safe []mesh.ItemID, err error) {
	coded := map[unconfirmed.Mark]mesh.ItemID{}
	for _, id := range ids {
		it, listed, err := a.Version.Item(id)
		if err != nil {
			return nil, err
		} else if !listed {
			if withdrawn, _ := withdrawal.Has(a.Version, id); withdrawn { // if that cannot be read, the item stays
				safe = append(safe, id)
			}
			continue
		}
		if made := slices.DeleteFunc(slices.Clone(it.Holders), func(h catalog.Holder) bool { return h.Due > a.Epoch() }); len(made) >= max(copies, 1) {
			safe = append(safe, id)
		}
		layouts, err := stripe.Layouts(a.Version, id, it.Size)
		if err != nil {
			return nil, err
		}
		for _, l := range layouts {
			coded[unconfirmed.MarkOf(id, l)] = id
		}
	}
	err = unconfirmed.EachRead(a, func(m unconfirmed.Mark) {
		if id, ours := coded[m]; ours {
			safe = append(safe, id)
		}
	})
	slices.SortFunc(safe, catalog.CompareIDs)
	return slices.Compact(safe), err
}

// RemoveUnlisted deletes what failed imports and drops have left: parts, and the items that the catalog
// lacks, less those that unnamed does not return. The caller holds the names' lock.
func RemoveUnlisted(a *archive.Archive, unnamed func([]mesh.ItemID) ([]mesh.ItemID, error)) error {
	ids, err := items(a)
	if err != nil {
		return err
	}
	ids, err = unnamed(slices.DeleteFunc(ids, func(id mesh.ItemID) bool {
		_, listed, err := a.Version.Item(id)
		return listed || err != nil
	}))
	if err != nil {
		return err
	}
	return errors.Join(remove(a, ids), os.RemoveAll(filepath.Join(a.Path(Dir), partsDir)))
}
