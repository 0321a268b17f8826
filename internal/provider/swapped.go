package provider

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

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

// isOnAnotherDisk reports whether an item's file is not where it belongs, and hashed disks have
// changed places: it is where another should be, or another's files are where it should be.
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
	return err == nil && f.holdsAnothersFile(ctx, s, group, own) && !f.beginsAs(ctx, id, target), err
}

// lacksNeighbour reports whether a file of the group is in its place, and absent from another folder.
func (f *Folder) lacksNeighbour(ctx context.Context, s *survey, group neighbours, other string) bool {
	return s.once(ctx, sighting{group, "and not in " + other}, func() bool {
		return f.anyLink(ctx, s.links[group], func(id mesh.ItemID, target string) bool {
			return f.isAbsent(ctx, other, target) && f.beginsAs(ctx, id, target)
		})
	})
}

// holdsAnothersFile reports whether the group's folder, on the disk at own, has a file that was hashed
// at the same path on another disk, and is absent there, or none of whose files are in their place. That one need not be mounted.
func (f *Folder) holdsAnothersFile(ctx context.Context, s *survey, group neighbours, own string) bool {
	return s.once(ctx, sighting{group, "holds another's"}, func() bool {
		for theirs, links := range s.links {
			displaced := sync.OnceValue(func() bool {
				return !f.anyLink(ctx, links, func(id mesh.ItemID, target string) bool { return f.beginsAs(ctx, id, target) })
			})
			if strings.HasSuffix(theirs.dir, strings.TrimPrefix(group.dir, own)) && f.disks.mountOf(theirs.dir) != own &&
				f.anyLink(ctx, links, func(id mesh.ItemID, target string) bool {
					return f.beginsAs(ctx, id, filepath.Join(group.dir, filepath.Base(target))) && (f.isAbsent(ctx, theirs.dir, target) || displaced())
				}) {
				return true
			}
		}
		return false
	})
}

// isAbsent reports whether a folder has nothing of a path's last name.
func (f *Folder) isAbsent(ctx context.Context, dir, path string) bool {
	return isMissing(f.disks.do(ctx, dir, func() error { _, err := os.Lstat(filepath.Join(dir, filepath.Base(path))); return err }))
}

// anyLink reports whether one of the links passes a test.
func (f *Folder) anyLink(ctx context.Context, links []mesh.ItemID, test func(id mesh.ItemID, target string) bool) bool {
	return slices.ContainsFunc(links, func(id mesh.ItemID) bool {
		var target string
		path := f.path(content.ItemPath(id))
		if id == content.ID(nil) || f.disks.do(ctx, filepath.Dir(path), func() error { target = linkTarget(path); return nil }) != nil || target == "" {
			return false
		}
		return test(id, target)
	})
}

// once keeps the answer of a search with the survey.
func (s *survey) once(ctx context.Context, key sighting, search func() bool) bool {
	if found, known := s.found.Load(key); known {
		return found.(bool)
	}
	found := search()
	if ctx.Err() == nil {
		s.found.Store(key, found)
	}
	return found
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
