package spool

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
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

// A Prover returns those of some listed items that are at health.Proved now.
type Prover func([]catalog.Item) ([]mesh.ItemID, error)

// Sweep deletes the items that are proved or withdrawn. A rival could undo the change that says so,
// so an item goes only once a verdict has adopted that, which may take a later call.
func Sweep(a *archive.Archive, proved Prover) error {
	ids, err := items(a)
	if err != nil || len(ids) == 0 {
		return err
	}
	safe, err := safeAmong(a, ids, proved)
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

// safeAmong returns, by rising ID, those of some items that are proved, or that the newest version has withdrawn.
func safeAmong(a *archive.Archive, ids []mesh.ItemID, proved Prover) ([]mesh.ItemID, error) {
	var listed []catalog.Item
	var withdrawn []mesh.ItemID
	for _, id := range ids {
		if it, is, err := a.Version.Item(id); err != nil {
			return nil, err
		} else if is {
			listed = append(listed, it)
		} else if gone, _ := withdrawal.Has(a.Version, id); gone { // if that cannot be read, the item stays
			withdrawn = append(withdrawn, id)
		}
	}
	safe, err := proved(listed)
	return slices.SortedFunc(slices.Values(append(safe, withdrawn...)), catalog.CompareIDs), err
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
