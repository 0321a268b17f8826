package folderstore

import (
	"cmp"
	"context"
	"path/filepath"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/aside"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/symlink"
)

// Usage leaves out links, whose files are the operator's own.
func (f *Folder) Usage(ctx context.Context) (total uint64, err error) {
	items, err := f.fans(storage.ItemsDir)
	if err != nil {
		return 0, err
	}
	trees, err := f.fans(storage.TreesDir)
	folders := append(trees, f.path(aside.Dir))
	for _, fan := range items {
		folders = append(folders, fan, ownFolder(fan))
	}
	for _, fan := range folders {
		var ids []mesh.ItemID
		if err == nil {
			err = f.disks.do(ctx, fan, func() (err error) { ids, err = itemsIn(fan, -1); return err })
		}
		for _, id := range ids {
			total += f.regularSize(ctx, fan, fan+"/"+id.String())
		}
	}
	return total, err
}

func (f *Folder) OwnSize(ctx context.Context, id mesh.ItemID) uint64 {
	path := f.path(content.ItemPath(id))
	return cmp.Or(f.regularSize(ctx, filepath.Dir(path), f.path(aside.OwnPath(id))), f.regularSize(ctx, filepath.Dir(path), path))
}

// regularSize returns the size of a file in dir, or 0 if it is no regular file.
func (f *Folder) regularSize(ctx context.Context, dir, path string) (size uint64) {
	_ = f.disks.do(ctx, dir, func() error { // it fails only if the disk hangs, which then takes no upload either
		if info, plain := symlink.Plain(path); plain {
			size = uint64(info.Size())
		}
		return nil
	})
	return size
}

func (f *Folder) Fan(ctx context.Context, first byte) (ids []mesh.ItemID, err error) {
	dir := filepath.Dir(f.path(content.ItemPath(mesh.ItemID{first})))
	err = f.disks.do(ctx, dir, func() (err error) {
		if err = checkLeads(dir); err == nil {
			ids, err = copiesIn(dir, -1)
		}
		return err
	})
	return ids, err
}

func (f *Folder) Linked(ctx context.Context, ids []mesh.ItemID) (linked []mesh.ItemID, err error) {
	for i := 0; i < len(ids) && err == nil; i++ {
		fan := filepath.Dir(f.path(content.ItemPath(ids[i])))
		err = f.disks.do(ctx, fan, func() error {
			if linkTarget(f.copyPath(ids[i])) != "" {
				linked = append(linked, ids[i])
				return nil
			}
			return checkLeads(fan)
		})
	}
	return linked, err
}
