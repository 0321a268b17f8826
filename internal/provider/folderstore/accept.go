package folderstore

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

// AcceptLoss records that a disk of the store is gone for good, so that the store takes uploads again.
// It deletes no data, and returns how many links it removed.
//
// An operator may have linked v1/items, v1/trees or their fans to other disks. Each of gone is a folder whose
// links are removed if they lead nowhere. The store's own folder stands for a store that takes the place of another.
// With none it does both, but refuses if several disks are absent, since some may only be unmounted.
//
// Links to hashed files stay. They block nothing, and are served again if their files return.
func (f *Folder) AcceptLoss(ctx context.Context, gone ...string) (links int, err error) {
	dead, err := f.deadLinks()
	if err != nil {
		return 0, err
	}
	replaced := len(gone) == 0
	if absent := absentFolders(dead); replaced && len(absent) > 1 {
		return 0, fmt.Errorf("several folders are absent, and some may only be unmounted; name each that is gone for good, or a folder above it: %q", absent)
	}
	if len(gone) > 0 {
		if dead, replaced, err = f.named(dead, gone); err != nil {
			return 0, err
		}
	}
	for i, link := range dead {
		replaced = replaced || link == f.path(storage.ItemsDir) || link == f.path(storage.TreesDir)
		if err := f.removeLink(link); err != nil {
			return i, err
		}
	}
	if replaced {
		err = f.markAccepted(ctx)
	}
	return len(dead), err
}

// deadLinks returns the store's own folders that are links and lead nowhere.
func (f *Folder) deadLinks() (dead []string, _ error) {
	for _, dir := range []string{storage.ItemsDir, storage.TreesDir} {
		fans, err := f.fans(dir)
		if err != nil {
			return nil, err
		}
		dead = append(append(dead, fans...), f.path(dir))
	}
	return slices.DeleteFunc(dead, func(path string) bool { return !leadsNowhere(path) }), nil
}

// absentFolders returns, sorted, the folders that links lead into and that lack their targets.
func absentFolders(links []string) (folders []string) {
	for _, link := range links {
		folders = append(folders, filepath.Dir(linkTarget(link)))
	}
	slices.Sort(folders)
	return slices.Compact(folders)
}

// named returns the links that lead into some folders, and whether one of those is the store's own.
func (f *Folder) named(links, folders []string) (chosen []string, store bool, _ error) {
	var paths []string
	for _, name := range folders {
		path, err := resolveExisting(name)
		if err != nil {
			return nil, false, err
		}
		paths, store = append(paths, path), store || path == f.root || within(path, f.path("v1"))
	}
	return slices.DeleteFunc(links, func(link string) bool {
		return !slices.ContainsFunc(paths, func(path string) bool { return within(linkTarget(link), path) })
	}), store, nil
}

// markAccepted tells the daemon to take the store for its own.
func (f *Folder) markAccepted(ctx context.Context) error {
	ofItems, _ := f.readIdentity(storage.ItemsDir) // one that cannot be read is replaced
	ofTrees, _ := f.readIdentity(storage.TreesDir)
	accepted := cmp.Or(ofItems, ofTrees, storage.NewIdentity(false))
	accepted.Accepted = true
	if err := f.Mark(ctx, accepted, true); err != nil || ofTrees.ID == accepted.ID {
		return err
	}
	return fault.IgnoreMissing(f.writeIdentity(storage.TreesDir, accepted))
}
