package names

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/group"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Equal files have different encrypted items, so only the names of the private folders show which items a takedown must take.

// everyVersion returns the items of all the bytes that a path in a private folder has had.
func (o *Opener) everyVersion(outer View, folder, path string, recursive bool) (map[mesh.ItemID]bool, error) {
	inner, err := o.open(outer, folder)
	if err != nil {
		return nil, fmt.Errorf("%q: %w", folder, err)
	}
	items := map[mesh.ItemID]bool{}
	return items, ViewOf(inner.paths).Under(path, func(f File) error {
		if f.IsRegular() && f.Size > 0 && (recursive || f.Path == path) {
			items[f.Item()] = true
		}
		return nil
	})
}

// Twins are what has the same plain bytes as some items, on either side of the encryption.
type Twins struct {
	// Items has those items and their twins, by rising ID.
	Items []mesh.ItemID
	// Files are the private files among them.
	Files []File
	// Tombstones are the IDs to withdraw so that no group which had the bytes imports them again; see group.Keys.Tombstone.
	Tombstones []mesh.ItemID
	// Unsearched are the private folders whose newest names cannot be read.
	Unsearched archive.Listing[archive.Problem]
}

// FindTwins searches every private folder. o may be nil.
func FindTwins(a *archive.Archive, o *Opener, ids []mesh.ItemID) (t Twins, err error) {
	items, tombstones := map[mesh.ItemID]bool{}, map[mesh.ItemID]bool{}
	for _, id := range ids {
		items[id] = true
	}
	plain := maps.Clone(items)
	err = with(a, func(s *state) error {
		each, err := t.openAll(s, o)
		if err != nil {
			return err
		}
		errPlain := each(func(f File, _ group.Keys) {
			if items[f.Item()] {
				plain[f.ID] = true
			}
		})
		return cmp.Or(errPlain, each(func(f File, keys group.Keys) {
			if plain[f.ID] {
				items[f.Item()], tombstones[keys.Tombstone(f.ID)], t.Files = true, true, append(t.Files, f)
			}
		}))
	})
	if err != nil {
		return t, err
	}
	// A plain hash may enter the public record only if the catalog has had it already.
	unknown := slices.DeleteFunc(slices.SortedFunc(maps.Keys(plain), catalog.CompareIDs), func(id mesh.ItemID) bool { return items[id] })
	dropped, errDropped := a.Store.Dropped(a.Version.Ref().Seq, unknown)
	errListed := a.Version.Find(unknown, func(_ int, it catalog.Item) { items[it.ID] = true })
	for id, seq := range dropped {
		if seq > 0 {
			items[id] = true
		}
	}
	t.Items, t.Tombstones = slices.SortedFunc(maps.Keys(items), catalog.CompareIDs), slices.SortedFunc(maps.Keys(tombstones), catalog.CompareIDs)
	return t, cmp.Or(errDropped, errListed)
}

// openAll returns a function that visits every version of every private file that is not empty.
func (t *Twins) openAll(s *state, o *Opener) (each func(visit func(File, group.Keys)) error, err error) {
	outer, all := View{paths: s.paths}, map[string]opened{}
	folders := slices.Sorted(maps.Keys(s.current.marks()))
	for _, folder := range folders {
		if indexes, _, err := outer.indexes(folder); err != nil {
			return nil, err
		} else if len(indexes) == 0 {
			continue
		}
		got, why := o.openIndex(outer, folder)
		if why != nil {
			t.Unsearched.Add(archive.Problem{What: folder, Why: why.Error()})
		}
		all[folder] = got
	}
	return func(visit func(File, group.Keys)) (err error) {
		for _, folder := range folders {
			if got := all[folder]; got.found && err == nil {
				err = ViewOf(o.tree(got.Index)).Under(folder, func(f File) error {
					if f.IsRegular() && f.Size > 0 {
						visit(f, got.keys)
					}
					return nil
				})
			}
		}
		return err
	}, nil
}
