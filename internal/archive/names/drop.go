package names

import (
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Dropped says what Drop did.
type Dropped struct {
	Items int                     `json:"items"` // taken out of the catalog
	Names archive.Listing[string] `json:"names"` // taken out of the manifest
	// Kept are the other names of those paths' bytes, and the earlier versions of
	// those paths. Their items stay.
	Kept archive.Listing[File] `json:"kept"`
	// Inventoried are the items that lost their last name and stay, since an inventory listed them.
	Inventoried archive.Listing[mesh.ItemID] `json:"inventoried"`
	NamesKept
}

// Drop gives up items and files. An ID takes the item out of the catalog, with all its
// names. A path takes that name away. Its item goes too, unless it has another name or
// an inventory listed it.
// Drop refuses while the mesh has names that the folder lacks; see CatchUp.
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
	d := newDrop(files)
	if err := lines(a, d.consider); err != nil {
		return nil, err
	}
	ids, err := d.itemsThatGo(a)
	if err != nil {
		return nil, err
	}
	// The catalog goes first. If a crash leaves the names, the same command removes them.
	if d.report.Items = len(ids); len(ids) > 0 {
		if err := a.Commit(catalog.Draft{Drop: ids}); err != nil {
			return nil, err
		}
	}
	if d.report.Names.Count == 0 {
		return &d.report, nil
	}
	return &d.report, MarkDropped(a, d.takes, true)
}

// A drop works out what one call of Drop takes away.
type drop struct {
	paths  map[string]bool
	items  map[mesh.ItemID]*candidate
	report Dropped
}

// A candidate is an item that a drop names, by its ID or by a path.
type candidate struct {
	byID        bool
	losesName   bool
	keepsName   bool
	inventoried uint64 // the highest File.Inventoried of its lines
}

func newDrop(files []File) *drop {
	d := &drop{paths: map[string]bool{}, items: map[mesh.ItemID]*candidate{}}
	for _, f := range files {
		if f.IsRegular() && d.items[f.ID] == nil {
			d.items[f.ID] = new(candidate)
		}
		if f.Path != "" {
			d.paths[f.Path] = true
		} else {
			d.items[f.ID].byID = true
		}
	}
	return d
}

// takes reports whether the drop takes an entry out of the manifest.
func (d *drop) takes(f File) bool {
	c := d.items[f.ID]
	return f.IsRegular() && c != nil && c.byID || d.paths[f.Path] && !f.Earlier
}

// consider takes in one line of the manifest.
func (d *drop) consider(f File) error {
	c, concerned := d.items[f.ID]
	if !concerned || !f.IsRegular() {
		c = new(candidate)
	}
	c.inventoried = max(c.inventoried, f.Inventoried)
	switch {
	case f.Dropped:
	case d.takes(f):
		d.report.Names.Add(f.Path)
		c.losesName = true
	case f.IsRegular() && (concerned || d.paths[f.Path]):
		d.report.Kept.Add(f)
		c.keepsName = true
	}
	return nil
}

// itemsThatGo returns the items to take out of the catalog, once every line has been considered.
func (d *drop) itemsThatGo(a *archive.Archive) (ids []mesh.ItemID, err error) {
	var nameless []mesh.ItemID
	for _, id := range slices.SortedFunc(maps.Keys(d.items), catalog.CompareIDs) {
		_, listed, err := a.Version.Item(id)
		switch c := d.items[id]; {
		case err != nil:
			return nil, err
		case !listed && !c.losesName:
			_, err := a.Listed(id) // which words the error
			return nil, err
		case !listed, c.keepsName:
		case c.byID:
			ids = append(ids, id)
		default:
			nameless = append(nameless, id)
		}
	}
	arrivals, err := a.Store.Arrivals(a.Version.Ref().Seq, nameless)
	if err != nil {
		return nil, err
	}
	for _, id := range nameless {
		if inventoried(arrivals[id], d.items[id].inventoried) {
			d.report.Inventoried.Add(id)
		} else {
			ids = append(ids, id)
		}
	}
	return ids, nil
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
				f = File{Path: f.Path, ID: f.ID, Link: f.Link, Inventoried: f.Inventoried, Revision: revision, Dropped: true, Last: fresh && f.IsCurrent()}
			}
			return write(f)
		})
	})
}
