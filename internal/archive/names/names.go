package names

import (
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// lookUp returns what each name stands for: an ID as a File with no path, and a
// path as the newest file or link that was imported there.
func lookUp(a *archive.Archive, names []string) ([]File, error) {
	files, wanted := make([]File, len(names)), map[string][]int{}
	for i, name := range names {
		var notID error
		if files[i].ID, notID = mesh.ParseItemID(name); notID != nil {
			path, err := Absolute(name)
			if err != nil {
				return nil, err
			}
			files[i].ID, wanted[path] = mesh.ItemID{}, append(wanted[path], i)
		}
	}
	if len(wanted) == 0 {
		return files, nil
	}
	err := Entries(a, func(f File) error {
		if indexes := wanted[f.Path]; indexes != nil && !f.Earlier {
			for _, i := range indexes {
				files[i] = f
			}
			delete(wanted, f.Path)
		}
		return nil
	})
	for _, missing := range wanted {
		if err == nil {
			err = fmt.Errorf("%q is neither an item ID nor the path of an imported file; 'auditmesh archive files --all' lists them", names[missing[0]])
		}
	}
	return files, err
}

// Resolve turns item IDs, and paths of imported files, into distinct IDs.
func Resolve(a *archive.Archive, names ...string) (ids []mesh.ItemID, err error) {
	files, err := lookUp(a, names)
	if err != nil {
		return nil, err
	}
	seen := map[mesh.ItemID]bool{}
	for _, f := range files {
		if !f.IsRegular() {
			return nil, fmt.Errorf("%q is a link to %q, and no item", f.Path, f.Link)
		}
		if !seen[f.ID] {
			ids, seen[f.ID] = append(ids, f.ID), true
		}
	}
	return ids, nil
}

// Dropped says what Drop did.
type Dropped struct {
	Items int                     `json:"items"` // taken out of the catalog
	Names archive.Listing[string] `json:"names"` // taken out of the manifest
	// Kept are the other names of those paths' bytes, and the earlier versions of
	// those paths. Their items stay.
	Kept archive.Listing[File] `json:"kept"`
	NamesKept
}

// Drop gives up items and files. An ID takes the item out of the catalog, with all
// its names. A path takes that name away, and the item only if it has no other.
// It refuses while the mesh has names that the folder lacks; see CatchUp.
func Drop(a *archive.Archive, names ...string) (*Dropped, error) {
	lock, err := a.LockManifest()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if err := a.Begin(); err != nil {
		return nil, err
	}
	files, err := lookUp(a, names)
	if err == nil {
		err = KnowsAllNames(a, files)
	}
	if err != nil {
		return nil, err
	}
	paths, byID, items := map[string]bool{}, map[mesh.ItemID]bool{}, map[mesh.ItemID]bool{}
	for _, f := range files {
		if items[f.ID] = f.IsRegular(); f.Path != "" {
			paths[f.Path] = true
		} else {
			byID[f.ID] = true
		}
	}
	goes := func(f File) bool { return f.IsRegular() && byID[f.ID] || paths[f.Path] && !f.Earlier }
	report, named := new(Dropped), map[mesh.ItemID]bool{}
	err = Entries(a, func(f File) error {
		if _, shared := items[f.ID]; goes(f) {
			report.Names.Add(f.Path)
			named[f.ID] = true
		} else if f.IsRegular() && (shared || paths[f.Path]) {
			report.Kept.Add(f)
			items[f.ID] = false
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	// The catalog goes first. If a crash leaves the names, the same command removes them.
	var ids []mesh.ItemID
	for id, unnamed := range items {
		if _, err := a.Listed(id); unnamed && err == nil {
			ids = append(ids, id)
		} else if unnamed && !named[id] {
			return nil, err
		}
	}
	if report.Items = len(ids); len(ids) > 0 {
		if err := a.Commit(catalog.Draft{Drop: ids}); err != nil {
			return nil, err
		}
	}
	if report.Names.Count == 0 {
		return report, nil
	}
	return report, MarkDropped(a, goes, true)
}

// KnowsAllNames fails if a drop of files could take an item from a name that only
// the mesh has. The stored names that are out of reach may themselves be given up.
func KnowsAllNames(a *archive.Archive, files []File) error {
	unmerged, err := UnmergedHeads(a)
	other := func(f File) bool { return f.Path != "" || !slices.Contains(unmerged, f.ID) }
	if len(unmerged) > 0 && slices.ContainsFunc(files, other) {
		return UnreadError(archive.Problem{What: unmerged[0].String(), Why: "they have not been fetched"})
	}
	return err
}

// MarkDropped leaves a record of the drop in place of each entry that goes. fresh is false
// for a drop by an earlier release, since the path may have been imported again after that.
func MarkDropped(a *archive.Archive, goes func(File) bool, fresh bool) error {
	revision, err := NextRevision(a)
	if err != nil {
		return err
	}
	return ReplaceManifest(a, revision, func(write func(File) error) error {
		return lines(a, func(f File) error {
			if !f.Dropped && goes(f) {
				f = File{Path: f.Path, ID: f.ID, Link: f.Link, Revision: revision, Dropped: true, Last: fresh && f.IsCurrent()}
			}
			return write(f)
		})
	})
}
