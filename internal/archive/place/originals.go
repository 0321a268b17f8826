package place

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/files"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// maxPaths is how many local files are tried for one item. Past half of
// these, only files that look unchanged are.
const maxPaths = 8

// Originals says which local files may have the bytes of some items.
type Originals struct {
	Paths map[mesh.ItemID][]string
	// local has the place on disk of each of those paths that is only a name.
	local map[string]string
	// permit refuses the files in private folders, except for the items in exempt: those that are encrypted, or were imported with --public.
	permit func(path string) error
	exempt map[mesh.ItemID]bool
	// Searched has the items that need no search for secret keys, and OfNames those that are packs of the names.
	Searched, OfNames map[mesh.ItemID]bool
	// outdated has those that are earlier or deleted versions, and elsewhere those that Copied.Elsewhere counts unless they have a source.
	outdated, elsewhere map[mesh.ItemID]bool
}

// FindOriginals looks some items up in the names. how says whether other folders answer for their own files.
func FindOriginals(ctx context.Context, a *archive.Archive, ids []mesh.ItemID, how transfer.Copying) (Originals, error) {
	o := Originals{
		Paths: make(map[mesh.ItemID][]string, len(ids)), Searched: map[mesh.ItemID]bool{}, OfNames: map[mesh.ItemID]bool{},
		local: map[string]string{}, exempt: map[mesh.ItemID]bool{}, outdated: map[mesh.ItemID]bool{}, elsewhere: map[mesh.ItemID]bool{},
	}
	cached, err := names.Cached(a)
	if err != nil {
		return o, err
	}
	o.permit = outsidePrivateFolders(a)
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
		if f.Private || f.Public {
			o.exempt[f.ID] = true
		}
		if paths := o.Paths[f.ID]; f.Earlier || f.Deleted != 0 && !looksUnchanged(ctx, a, f) {
			o.outdated[f.ID] = true
		} else if (how.Deposit && isOthers(f) || how.Unattended && !isOwn(f)) && !looksUnchanged(ctx, a, f) {
			o.elsewhere[f.ID] = true
		} else if len(paths) < maxPaths/2 || len(paths) < maxPaths && looksUnchanged(ctx, a, f) {
			o.Paths[f.ID] = append(paths, f.Path)
			if local := f.LocalPath(a); local != f.Path {
				o.local[f.Path] = local
			}
		}
		return nil
	})
}

// IsOutdated reports whether an item is only an earlier or deleted version of a file.
func (o Originals) IsOutdated(id mesh.ItemID) bool { return o.outdated[id] && len(o.Paths[id]) == 0 }

// At returns the file at one of an item's Paths. It cannot be read if its folder has become private since its import in the clear.
func (o Originals) At(path string, item catalog.Item, patience time.Duration) transfer.Original {
	original := transfer.Original{Path: cmp.Or(o.local[path], path), Item: item, Patience: patience, Searched: o.Searched[item.ID]}
	if !o.exempt[item.ID] && !o.OfNames[item.ID] {
		original.Permit = o.permit
	}
	return original
}

// outsidePrivateFolders returns a transfer.Original.Permit. If the marks cannot be read, it permits nothing, and holders still serve a repair.
func outsidePrivateFolders(a *archive.Archive) func(path string) error {
	first, err := names.GuardOf(a)
	if err != nil {
		return func(string) error { return err }
	}
	current := first.Follow(a.Dir)
	return func(path string) error {
		private, err := current()
		if err != nil {
			return err
		}
		if folder, group := private.Around(path); group != "" {
			return fmt.Errorf("it was imported in the clear, and %q is now private for group %s; drop that import, or repeat it with --public if anyone may read it", folder, group)
		}
		return nil
	}
}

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
