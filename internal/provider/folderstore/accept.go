package folderstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// AcceptLoss records that a disk is gone for good, so that its copies count as lost. It
// deletes no data, and returns how many links it removed.
//
// Each of gone is a folder that the store links into, or one above it: the links into it
// are removed if their disk is absent, unless their files are there and right. The store's own folder stands for a store that
// takes the place of another. With none it does both, but refuses if several disks are
// absent, since some may only be unmounted.
func (f *Folder) AcceptLoss(ctx context.Context, gone ...string) (links int, err error) {
	absent, err := f.absentDisks(ctx)
	if err != nil {
		return 0, err
	}
	if len(gone) == 0 {
		if gone = outermost(slices.Collect(maps.Keys(absent))); len(gone) > 1 {
			return 0, fmt.Errorf("several folders are absent, and some may only be unmounted; name each that is gone for good, or a folder above it: %q", gone)
		}
		return f.forget(ctx, slices.Concat(slices.Collect(maps.Values(absent))...), true)
	}
	var dead []string
	replaced := false
	for _, name := range gone {
		path, err := resolveExisting(name)
		if err != nil {
			return 0, err
		}
		_, unproved := absent[f.root]
		found := path == f.root || unproved && within(path, f.path("v1"))
		replaced = replaced || found
		for folder, paths := range absent {
			for _, link := range paths {
				if within(folder, path) || within(linkTarget(link), path) {
					found, dead = true, append(dead, link)
				}
			}
		}
		if !found {
			return 0, fmt.Errorf("the store links into no absent folder at or under %s", path)
		}
	}
	slices.Sort(dead)
	return f.forget(ctx, slices.Compact(dead), replaced)
}

// absentDisks returns the store's links by the absent folder that they lead into. It
// lists the store's own folder too, if that has items and fails to prove itself.
func (f *Folder) absentDisks(ctx context.Context) (map[string][]string, error) {
	absent := map[string][]string{}
	note := func(link string, err error) error {
		if disk, ok := errors.AsType[AbsentDiskError](err); ok {
			absent[disk.folder] = append(absent[disk.folder], link)
			return nil
		}
		return err
	}
	for _, dir := range []string{storage.ItemsDir, storage.TreesDir} {
		fans, err := f.fans(dir)
		for _, path := range append(fans, f.path(dir)) {
			err = errors.Join(err, note(path, f.checkLink(ctx, path)))
		}
		if err != nil {
			return nil, err
		}
	}
	fans, err := f.fans(storage.ItemsDir)
	for i := 0; i < len(fans) && err == nil; i++ {
		var ids []mesh.ItemID
		ids, err = itemsIn(fans[i], -1)
		err = cmp.Or(err, note(f.mountNote(fans[i]), f.checkMounted(ctx, fans[i])))
		for _, id := range ids {
			if link := f.path(content.ItemPath(id)); err == nil && errors.As(f.proveSource(ctx, id), new(AbsentDiskError)) {
				err = note(link, f.checkReach(ctx, id))
			}
		}
	}
	if err != nil {
		return nil, err
	}
	if _, err := f.Identity(ctx); err != nil && !fault.IsMissing(err) && !leadsNowhere(f.path(storage.ItemsDir)) && !leadsNowhere(f.path(storage.TreesDir)) {
		absent[f.root] = nil
	}
	return absent, nil
}

// forget removes links, and notes of mount points. If the store was replaced, it tells the daemon to take it for its own.
func (f *Folder) forget(ctx context.Context, links []string, replaced bool) (int, error) {
	links = slices.DeleteFunc(links, func(link string) bool { // an item that has a spare is not lost
		id, err := mesh.ParseItemID(filepath.Base(link))
		if err != nil {
			return false
		}
		linked, err := f.linkSpare(ctx, id)
		return linked && err == nil
	})
	if err := ctx.Err(); err != nil {
		return 0, err
	}
	for i, link := range links {
		replaced = replaced || link == f.path(storage.ItemsDir) || link == f.path(storage.TreesDir)
		remove := f.removeLink
		if within(link, f.path(mountsDir)) {
			remove = osfile.Remove
		}
		if err := remove(link); err != nil {
			return i, err
		}
	}
	if !replaced {
		return len(links), nil
	}
	ofItems, _ := f.readIdentity(storage.ItemsDir) // one that cannot be read is replaced
	ofTrees, _ := f.readIdentity(storage.TreesDir)
	accepted := cmp.Or(ofItems, ofTrees, storage.NewIdentity(false))
	accepted.Accepted = true
	if err := f.Mark(ctx, accepted, true); err != nil || ofTrees.ID == accepted.ID {
		return len(links), err
	}
	return len(links), fault.IgnoreMissing(f.writeIdentity(storage.TreesDir, accepted))
}

// within reports whether a path is dir or lies under it.
func within(path, dir string) bool {
	path, dir = osfile.Fold(path), osfile.Fold(dir)
	return path == dir || strings.HasPrefix(path, asFolder(dir))
}

// outermost returns the folders that lie under no other, sorted.
func outermost(folders []string) (outer []string) {
	slices.Sort(folders)
	for _, folder := range folders {
		if !slices.ContainsFunc(outer, func(dir string) bool { return within(folder, dir) }) {
			outer = append(outer, folder)
		}
	}
	return outer
}

// resolveExisting is RealPath for a path whose end may be missing.
func resolveExisting(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	if resolved, err := RealPath(path); !isGone(err) {
		return resolved, err
	}
	if osfile.IsRoot(path) {
		return path, nil
	}
	if leadsNowhere(path) {
		return resolveExisting(linkTarget(path))
	}
	parent, err := resolveExisting(filepath.Dir(path))
	return filepath.Join(parent, filepath.Base(path)), err
}
