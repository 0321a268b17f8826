package provider

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
	"github.com/auditmesh/auditmesh/internal/system/symlink"
)

// A folder keeps its identity in both v1/items and v1/trees, since either may be a
// mount point or a link to another disk. The one in v1/items is written first, and counts.

func (f *Folder) identity(ctx context.Context) (found identity, err error) {
	var ofTrees identity
	var treesErr error
	err = f.disks.do(ctx, f.path(treesDir), func() error {
		ofTrees, treesErr = f.treesIdentity()
		return nil
	})
	if err == nil {
		err = f.disks.do(ctx, f.path(itemsDir), func() (err error) { found, err = f.readIdentity(itemsDir); return err })
	}
	switch {
	case isMissing(err) && (ofTrees.ID != "" || leadsNowhere(f.path(itemsDir))):
		return identity{}, noStore{f.notOurs(itemsDir)}
	case isMissing(err) && errors.Is(treesErr, errUnavailable): // an empty v1/trees is right if no item needs a tree
		if f.disks.do(ctx, f.path(itemsDir), f.needsNoTrees) != nil {
			err = treesErr
		}
		return identity{}, err
	case err != nil:
		return identity{}, err
	case errors.Is(treesErr, errUnmarkedTrees):
		_ = f.writeIdentity(treesDir, found) // in a store that cannot be written, the tree files go on proving it
	case treesErr != nil:
		return identity{}, treesErr
	case ofTrees.ID != "" && ofTrees.ID != found.ID:
		return identity{}, f.notOurs(treesDir)
	}
	return found, nil
}

var errUnmarkedTrees = errors.New("the tree files are there, with no identity")

// treesIdentity returns the zero value if v1/trees does not exist, so that no disk can belong there.
func (f *Folder) treesIdentity() (identity, error) {
	if _, err := os.Lstat(f.path(treesDir)); err != nil {
		return identity{}, ignoreMissing(err)
	}
	if found, err := f.readIdentity(treesDir); !isMissing(err) {
		return found, err
	}
	if holds, err := f.holdsEntries(treesDir); err != nil {
		return identity{}, err
	} else if holds {
		return identity{}, errUnmarkedTrees
	}
	return identity{}, f.notOurs(treesDir)
}

func (f *Folder) notOurs(dir string) error {
	return unavailable("%s lacks this store's identity: %s", f.path(dir), acceptHint)
}

func (f *Folder) readIdentity(dir string) (identity, error) {
	path := f.path(dir + "/" + identityFile)
	data, err := readStart(path, maxIdentity)
	if err != nil {
		return identity{}, err
	}
	return decodeIdentity(path, data)
}

// readStart returns at most limit bytes of a regular file.
func readStart(path string, limit int64) ([]byte, error) {
	file, _, err := durable.OpenRegular(osfile.OpenFile, path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, limit))
}

func (f *Folder) writeIdentity(dir string, i identity) error {
	return durable.Replace(f.path(dir+"/"+identityFile), 0o644, func(file *os.File) error {
		_, err := file.Write(i.encode())
		return errors.Join(err, durable.Chmod(file, 0o644)) // whatever the umask of root, the daemon must read it
	})
}

func (f *Folder) mark(_ context.Context, i identity, replace bool) error {
	return f.alone(func() error {
		if _, err := f.readIdentity(itemsDir); !replace && !isMissing(err) {
			return err
		}
		if err := makeFolder(f.path(itemsDir)); err != nil {
			return err
		}
		if err := f.writeIdentity(itemsDir, i); err != nil || replace || f.needsNoTrees() != nil {
			return err
		}
		return ignoreMissing(f.writeIdentity(treesDir, i))
	})
}

// makeTrees makes v1/trees if there is none. It appears with its identity in it,
// since without it would look like a bare mount point.
func (f *Folder) makeTrees() error {
	if _, err := os.Lstat(f.path(treesDir)); !isMissing(err) {
		return err
	}
	return f.alone(func() error {
		if _, err := os.Lstat(f.path(treesDir)); !isMissing(err) {
			return err
		}
		const draft = "v1/scratch/trees"
		own, err := f.readIdentity(itemsDir)
		if err == nil {
			err = errors.Join(makeFolder(f.path(draft)), f.writeIdentity(draft, own))
		}
		if err != nil {
			return err
		}
		return errors.Join(osfile.Rename(f.path(draft), f.path(treesDir)), durable.SyncDir(f.path("v1")))
	})
}

// making keeps an upload from using a folder that another has made and not yet synced.
var making sync.Mutex

// makeFolder makes a folder durably, and never its parent, whose disk may have gone.
// Root gives it to the parent's owner, who is the daemon's user.
func makeFolder(path string) error {
	making.Lock()
	defer making.Unlock()
	if _, err := os.Stat(path); !isMissing(err) {
		return err
	}
	parent, err := os.Stat(filepath.Dir(path))
	if err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if user, group := osfile.Owner(parent); os.Geteuid() == 0 && user != 0 {
		_ = os.Lchown(path, user, group) // some file systems have no owners
	}
	return durable.SyncDir(filepath.Dir(path))
}

// someNames returns up to limit names in a folder, and none if it is missing.
func someNames(dir string, limit int) ([]string, error) {
	f, err := osfile.OpenFile(dir, os.O_RDONLY|osfile.OnlyFolder, 0)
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

// fans returns the paths of the folders over which v1/items or v1/trees is spread.
func (f *Folder) fans(dir string) (paths []string, err error) {
	names, err := someNames(f.path(dir), -1)
	for _, name := range names {
		if len(name) == 2 && strings.Trim(name, "0123456789abcdef") == "" { // unlike lost+found
			paths = append(paths, f.path(dir+"/"+name))
		}
	}
	return paths, err
}

// itemsIn returns the items among up to limit names in a fan.
func itemsIn(fan string, limit int) (ids []mesh.ItemID, err error) {
	names, err := someNames(fan, limit)
	for _, name := range names {
		if id, err := mesh.ParseItemID(name); err == nil {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// holdsEntries reports whether v1/items or v1/trees has an entry for any item. An empty
// fan is no proof: earlier releases made them under bare mount points.
func (f *Folder) holdsEntries(dir string) (holds bool, err error) {
	const enough = 16 // names, to get past any strays
	fans, err := f.fans(dir)
	holds = slices.ContainsFunc(fans, func(fan string) bool {
		ids, unread := itemsIn(fan, enough)
		err = errors.Join(err, unread)
		return len(ids) > 0
	})
	if holds {
		return true, nil
	}
	return false, err
}

// needsNoTrees returns nil if every item is known to be too small for a tree file.
func (f *Folder) needsNoTrees() error {
	fans, err := f.fans(itemsDir)
	for i := 0; i < len(fans) && err == nil; i++ {
		var ids []mesh.ItemID
		ids, err = itemsIn(fans[i], -1)
		for _, id := range ids {
			if info, err := symlink.Stat(f.path(content.ItemPath(id))); err != nil || info.Size() > content.GroupSize {
				return cmp.Or(err, errors.New("an item needs a tree file"))
			}
		}
	}
	return err
}

func (f *Folder) used(ctx context.Context) (used bool, err error) {
	err = f.disks.do(ctx, f.path(itemsDir), func() (err error) { used, err = f.holdsEntries(itemsDir); return err })
	return used, err
}
