package place

import (
	"cmp"
	"context"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// maxPaths is how many local files are tried for one item. Past half of
// these, only files that look unchanged are.
const maxPaths = 8

// Originals says which local files may have the bytes of some items.
type Originals struct {
	Paths map[mesh.ItemID][]string
	// Local has the place on disk of each of those paths that is only a name.
	Local map[string]string
	// Searched has the items that need no search for secret keys, and OfNames those that are packs of the names.
	Searched, OfNames map[mesh.ItemID]bool
	// outdated has those that are earlier or deleted versions, and elsewhere those that Copied.Elsewhere counts unless they have a source.
	outdated, elsewhere map[mesh.ItemID]bool
}

// FindOriginals looks some items up in the names. how says whether other folders answer for their own files.
func FindOriginals(ctx context.Context, a *archive.Archive, ids []mesh.ItemID, how transfer.Copying) (Originals, error) {
	o := Originals{
		Paths: make(map[mesh.ItemID][]string, len(ids)), Searched: map[mesh.ItemID]bool{}, OfNames: map[mesh.ItemID]bool{},
		Local: map[string]string{}, outdated: map[mesh.ItemID]bool{}, elsewhere: map[mesh.ItemID]bool{},
	}
	cached, err := names.Cached(a)
	if err != nil {
		return o, err
	}
	var imported []mesh.ItemID
	for _, id := range ids {
		if path, holdsNames := cached[id]; holdsNames {
			o.Paths[id], o.OfNames[id] = []string{path}, true
		} else {
			imported = append(imported, id)
		}
	}
	isOwn, isOthers := files.ImportedHere(a), files.ImportedElsewhere(a)
	return o, names.KnownFilesOf(a, imported, func(f names.File) error {
		if f.Searched {
			o.Searched[f.ID] = true
		}
		if paths := o.Paths[f.ID]; f.Earlier || f.Deleted != 0 && !looksUnchanged(ctx, a, f) {
			o.outdated[f.ID] = true
		} else if (how.Deposit && isOthers(f) || how.Unattended && !isOwn(f)) && !looksUnchanged(ctx, a, f) {
			o.elsewhere[f.ID] = true
		} else if len(paths) < maxPaths/2 || len(paths) < maxPaths && looksUnchanged(ctx, a, f) {
			o.Paths[f.ID] = append(paths, f.Path)
			if local := f.LocalPath(a); local != f.Path {
				o.Local[f.Path] = local
			}
		}
		return nil
	})
}

// IsOutdated reports whether an item is only an earlier or deleted version of a file.
func (o Originals) IsOutdated(id mesh.ItemID) bool { return o.outdated[id] && len(o.Paths[id]) == 0 }

// OnDisk returns where to open one of the Paths.
func (o Originals) OnDisk(path string) string { return cmp.Or(o.Local[path], path) }

func looksUnchanged(ctx context.Context, a *archive.Archive, f names.File) bool {
	info, err := transfer.StatPatiently(ctx, f.LocalPath(a))
	return err == nil && uint64(info.Size()) == f.Size && (f.Private || info.ModTime().Equal(f.ModTime()))
}

func (c *copier) findFiles(ctx context.Context, tasks []task) (err error) {
	ids := make([]mesh.ItemID, len(tasks))
	for i, t := range tasks {
		ids[i] = t.item.ID
	}
	c.originals, err = FindOriginals(ctx, c.archive, ids, c.Copying)
	return err
}

// awaitsStripe reports whether a task is for a new item that belongs in a stripe, and has none yet. Whoever packs answers for that item.
func (c *copier) awaitsStripe(t task) bool {
	it, paths := t.item, c.originals.Paths[t.item.ID]
	if c.Coded == nil || len(it.Holders) > 0 || it.Size == 0 || len(paths) == 0 || c.originals.OfNames[it.ID] || !c.Coded(it.ID, c.pool.openHomes, paths) {
		return false
	}
	return !t.aim.policy.Coding.IsCoded(it)
}
