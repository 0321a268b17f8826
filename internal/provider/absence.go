package provider

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// A file that is not there may be lost, or its disk may not be mounted. An
// unmounted disk leaves an empty folder or none. So a file counts as gone only
// if its neighbours are still there, or once the operator has said so.

// acceptHint ends each message about a disk that may not be mounted.
const acceptHint = "mount the disk, or if it is gone for good run `auditmesh provider accept-loss`"

// sampledFolders is how many of the store's 256 folders a health check looks into.
const sampledFolders = 16

// someNames returns up to limit names in a folder, and none if it is missing.
func someNames(dir string, limit int) ([]string, error) {
	f, err := os.Open(dir)
	if err != nil {
		return nil, ignoreMissing(err)
	}
	defer f.Close()
	names, err := f.Readdirnames(limit)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return names, err
}

// itemFolders returns the folders under v1/items. They are never deleted.
func (f *Folder) itemFolders() ([]string, error) {
	names, err := someNames(f.path(itemsDir), -1)
	return slices.DeleteFunc(names, func(name string) bool { return len(name) != 2 }), err // such as lost+found
}

func (f *Folder) used(ctx context.Context) (used bool, err error) {
	err = f.disks.do(ctx, f.path(itemsDir), func() error {
		folders, err := f.itemFolders()
		used = len(folders) > 0
		return err
	})
	return used, err
}

// unmounted returns an error if path is a link into a folder that is missing or empty.
func unmounted(path string) error {
	target, err := os.Readlink(path)
	if err != nil {
		return nil // it is no link
	}
	if _, err := os.Stat(path); !isMissing(err) {
		return nil // reading it will show any other trouble
	}
	if !filepath.IsAbs(target) {
		target = filepath.Join(filepath.Dir(path), target)
	}
	if beside, err := someNames(filepath.Dir(target), 1); err != nil || len(beside) > 0 {
		return err
	}
	return unavailable("%s leads into %s, which is missing or empty: %s", path, filepath.Dir(target), acceptHint)
}

// checkMounted is unmounted for a file of the store and the two folders above
// it, which an operator may have linked to other disks.
func (f *Folder) checkMounted(path string) error {
	for _, step := range []string{path, filepath.Dir(path), filepath.Dir(filepath.Dir(path))} {
		if err := unmounted(step); err != nil {
			f.away.Store(&step)
			return err
		}
	}
	return nil
}

// explainAbsence returns err, from opening an item, unless the file that it
// names as missing may only be out of reach.
func (f *Folder) explainAbsence(id mesh.ItemID, err error) error {
	absent, ok := errors.AsType[*fs.PathError](err)
	if !ok || !isMissing(err) {
		return err
	}
	if _, err := os.Lstat(f.asidePath(id)); err == nil {
		return unavailable("prune has set item %v aside", id)
	}
	if away := f.checkMounted(absent.Path); away != nil {
		return away
	}
	return err
}

// health also returns to service what a prune that crashed has left aside.
func (f *Folder) health(ctx context.Context) error {
	f.disks.refresh()
	err := f.visit(ctx, f.scratch(), func() error {
		if _, err := os.Stat(f.scratch()); err != nil {
			return unavailable("the store has vanished: %v", err)
		}
		if err := f.recoverPrune(); err != nil {
			return unavailable("cannot put back the copies that prune left in %s: %v", f.path(asideDir), err)
		}
		return nil
	})
	if err = cmp.Or(f.disks.hung(), err); err != nil {
		return err
	}
	return f.checkLinks(ctx)
}

// visit is disks.do that returns when ctx ends, even if the call hangs.
func (f *Folder) visit(ctx context.Context, path string, call func() error) error {
	_, err := orGiveUp(ctx, func() (any, error) { return nil, f.disks.do(ctx, path, call) })
	return err
}

// checkLinks looks at the link that last led nowhere, and at a few others.
func (f *Folder) checkLinks(ctx context.Context) error {
	if away := f.away.Load(); away != nil {
		if err := f.visit(ctx, *away, func() error { return unmounted(*away) }); err != nil {
			return err
		}
		f.away.CompareAndSwap(away, nil)
	}
	var folders []string
	if err := f.visit(ctx, f.path(itemsDir), func() (err error) { folders, err = f.itemFolders(); return err }); err != nil {
		return err
	}
	rand.Shuffle(len(folders), func(i, j int) { folders[i], folders[j] = folders[j], folders[i] })
	for _, name := range folders[:min(len(folders), sampledFolders)] {
		dir, sample := f.path(itemsDir+"/"+name), ""
		err := f.visit(ctx, dir, func() error {
			items, _ := someNames(dir, 1) // a read will show any trouble with one folder
			sample = filepath.Join(dir, append(items, "none")[0])
			return nil
		})
		if err == nil {
			err = f.visit(ctx, sample, func() error { return f.checkMounted(sample) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// AcceptLoss records that what the store cannot reach is gone for good. From
// then on an empty store counts as the real one, and the links that lead
// nowhere are removed. It returns how many those were, and deletes no data.
func (f *Folder) AcceptLoss() (links int, err error) {
	var visit func(path string, depth int) error
	visit = func(path string, depth int) error {
		if _, err := os.Stat(path); isMissing(err) {
			if _, err := os.Readlink(path); err != nil {
				return nil
			}
			links++
			return os.Remove(path)
		} else if err != nil || depth == 0 {
			return err
		}
		names, err := someNames(path, -1)
		for _, name := range names {
			if err == nil && name != "lost+found" {
				err = visit(filepath.Join(path, name), depth-1)
			}
		}
		return err
	}
	if err := errors.Join(visit(f.path(itemsDir), 2), visit(f.path(treesDir), 1)); err != nil {
		return links, err
	}
	return links, durable.MkdirAll(filepath.Dir(f.path(content.ItemPath(mesh.ItemID{}))))
}
