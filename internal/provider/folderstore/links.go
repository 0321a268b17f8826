package folderstore

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/aside"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
	"github.com/auditmesh/auditmesh/internal/system/symlink"
)

// An item has one link, and the operator may have several files with its bytes. The others are noted
// as spares, so that deleting or changing the linked one loses nothing.

// Link leaves syncing to SyncLinks. A file of the store's own stays, unless it
// fails to verify and the original has just done so.
func (f *Folder) Link(ctx context.Context, id mesh.ItemID, o storage.Original) error {
	upload := f.path(aside.OwnPath(id))
	if _, err := os.Lstat(upload); fault.IsMissing(err) {
		return f.link(ctx, id, o)
	}
	if f.verify(ctx, id, upload) == nil { // the link is for a web server, and for when the upload is pruned
		if err := f.alone(func() error { return f.noteOriginal(id, o.Name) }); err != nil {
			return err
		}
		return f.link(ctx, id, o)
	}
	if err := f.verify(ctx, id, o.Name); err != nil {
		return err
	}
	if err := f.link(ctx, id, o); err != nil {
		return err
	}
	if err := syncDir(filepath.Dir(f.path(content.ItemPath(id)))); err != nil {
		return err
	}
	return f.alone(func() error { return fault.IgnoreMissing(osfile.Remove(upload)) })
}

// link is Link, whatever is among the uploads.
func (f *Folder) link(ctx context.Context, id mesh.ItemID, o storage.Original) error {
	path := f.path(content.ItemPath(id))
	if err := makeFolder(filepath.Dir(path)); err != nil {
		return err
	}
	err := symlink.Make(o.Name, path)
	if earlier := linkTarget(path); errors.Is(err, fs.ErrExist) {
		switch {
		case earlier == o.Name:
			return nil
		case earlier != "":
			err = f.alone(func() error { return f.noteOriginal(id, earlier) })
		case f.verify(ctx, id, path) == nil:
			return f.alone(func() error { return f.noteOriginal(id, o.Name) })
		default:
			err = f.verify(ctx, id, o.Name)
		}
		if err == nil {
			err = symlink.Replace(o.Name, path)
		}
	}
	return err
}

func describePath(path string) (storage.Original, error) {
	return describe(path, func() (fs.FileInfo, error) { return os.Stat(path) })
}

// verify is storage.Verify for the file at a path.
func (f *Folder) verify(ctx context.Context, id mesh.ItemID, path string) error {
	file, err := describePath(path)
	if err != nil {
		return err
	}
	return storage.Verify(ctx, f, id, file)
}

// Spares returns none for an item whose link has been removed, since the operator may have meant to withdraw it.
func (f *Folder) Spares(ctx context.Context, id mesh.ItemID) (spares []storage.Original, err error) {
	var files storage.Names
	err = f.disks.do(ctx, filepath.Dir(f.path(content.ItemPath(id))), func() (err error) {
		path := f.copyPath(id)
		if _, err := os.Lstat(path); err != nil {
			return fault.IgnoreMissing(err)
		}
		files, err = f.originals(id)
		linked := linkTarget(path)
		files = slices.DeleteFunc(files, func(name string) bool { return name == linked })
		return err
	})
	for _, file := range files {
		_ = f.disks.do(ctx, file, func() error { // one that is out of reach is no help now
			spare, err := describePath(file)
			if err == nil {
				spares = append(spares, spare)
			}
			return err
		})
	}
	return spares, err
}

// MendLinks serves items from their spares, if their links lead under a folder in which they are no longer found.
func (f *Folder) MendLinks(ctx context.Context, under string, found func(mesh.ItemID) bool) error {
	root, err := resolveExisting(under)
	if err != nil {
		return err
	}
	return f.eachItem("v1/"+string(originalMark), func(id mesh.ItemID) (err error) {
		if !found(id) && within(linkTarget(f.path(content.ItemPath(id))), root) {
			_, err = f.linkSpare(ctx, id)
		}
		return err
	})
}

// UnlinkPrivate removes the links to some files, and to those of the store's member. They were made while
// a file had other contents, or by an earlier release. A stock server would follow them, and verify nothing.
func (f *Folder) UnlinkPrivate(names map[string]bool) error {
	return f.eachItem(storage.ItemsDir, func(id mesh.ItemID) error {
		link := f.path(content.ItemPath(id))
		if target := linkTarget(link); names[target] || within(target, f.path(MemberDir)) && f.hasMember() {
			return f.removeLink(link)
		}
		return nil
	})
}

// eachItem visits the items that have an entry in a folder of fans.
func (f *Folder) eachItem(dir string, visit func(mesh.ItemID) error) error {
	fans, err := f.fans(dir)
	for i := 0; i < len(fans) && err == nil; i++ {
		var ids []mesh.ItemID
		ids, err = itemsIn(fans[i], -1)
		for j := 0; j < len(ids) && err == nil; j++ {
			err = visit(ids[j])
		}
	}
	return err
}

// linkSpare links an item to the first of its spares that is intact, and reports whether there was one.
func (f *Folder) linkSpare(ctx context.Context, id mesh.ItemID) (bool, error) {
	spares, err := f.Spares(ctx, id)
	for _, spare := range spares {
		if storage.Verify(ctx, f, id, spare) == nil {
			return true, f.Link(ctx, id, spare)
		}
	}
	return false, cmp.Or(err, ctx.Err())
}

// syncDir is replaced in tests, which cannot cut the power.
var syncDir = durable.SyncDir

// SyncLinks makes durable the links that have been made so far.
func (f *Folder) SyncLinks() (err error) {
	for first := range 256 {
		folder := filepath.Dir(f.path(content.ItemPath(mesh.ItemID{byte(first)})))
		err = errors.Join(err, fault.IgnoreMissing(syncDir(folder)))
	}
	return err
}

func (f *Folder) Unlink(_ context.Context, id mesh.ItemID) error {
	return f.removeLink(f.path(content.ItemPath(id)))
}

// removeLink removes a link, but no upload that has taken its place.
func (f *Folder) removeLink(path string) error {
	return f.locked(func() error {
		if linkTarget(path) == "" {
			return nil
		}
		return osfile.Remove(path)
	})
}
