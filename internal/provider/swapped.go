package provider

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// mountOf returns the mount point of a path that has no links. It asks no disk.
func (d *disks) mountOf(path string) string {
	d.mu.Lock()
	defer d.mu.Unlock()
	for d.mounts[path] == "" && path != filepath.Dir(path) {
		path = filepath.Dir(path)
	}
	return path
}

// isOnAnotherDisk reports whether an item's file is where it would be if its disk
// had come up in the place of another hashed one, and is not where it belongs.
// A disk that lacks one of the neighbours that are in their place only has a backup.
func (f *Folder) isOnAnotherDisk(ctx context.Context, id mesh.ItemID, target string, group neighbours) (bool, error) {
	s, err := f.recentSurvey(ctx)
	if err != nil {
		return false, err
	}
	own := f.disks.mountOf(target)
	within, err := filepath.Rel(own, target)
	for mount := range s.disks {
		there := filepath.Join(mount, within)
		if mount != own && err == nil && f.beginsAs(ctx, id, there) && !f.lacksNeighbour(ctx, s, group, filepath.Dir(there)) {
			return !f.beginsAs(ctx, id, target), nil
		}
	}
	return false, err
}

// lacksNeighbour reports whether a file of the group is in its place, and absent from another folder.
func (f *Folder) lacksNeighbour(ctx context.Context, s *survey, group neighbours, other string) bool {
	key := sighting{group, "and not in " + other}
	if lacks, known := s.found.Load(key); known {
		return lacks.(bool)
	}
	lacks := slices.ContainsFunc(s.links[group], func(id mesh.ItemID) bool {
		var target string
		path := f.path(content.ItemPath(id))
		if id == content.ID(nil) || f.disks.do(ctx, filepath.Dir(path), func() error { target = linkTarget(path); return nil }) != nil || target == "" {
			return false
		}
		absent := f.disks.do(ctx, other, func() error { _, err := os.Lstat(filepath.Join(other, filepath.Base(target))); return err })
		return isMissing(absent) && f.beginsAs(ctx, id, target)
	})
	if ctx.Err() == nil {
		s.found.Store(key, lacks)
	}
	return lacks
}

// beginsAs reports whether a file has the size and the first bytes of an item.
func (f *Folder) beginsAs(ctx context.Context, id mesh.ItemID, path string) bool {
	on, err := f.disks.holding(ctx, path)
	if err != nil || on.hung() != nil {
		return false
	}
	return on.small.do(ctx, func() error {
		files := closedItem
		defer files.close()
		err := files.openData(path, false)
		if err == nil && files.needsTree() {
			err = files.openTree(f.path(content.TreePath(id)), id, f.trees)
		}
		if err != nil {
			return err
		}
		return content.Item{Size: files.size, Data: files.data, Tree: files.tree, Top: files.top}.Copy(io.Discard, id, content.Range{Length: min(files.size, 1)})
	}) == nil
}
