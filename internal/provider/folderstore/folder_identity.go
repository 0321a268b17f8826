package folderstore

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
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
	"github.com/auditmesh/auditmesh/internal/system/symlink"
)

// A folder keeps its identity in both v1/items and v1/trees, since either may be a
// mount point or a link to another disk. The one in v1/items is written first, and counts.

func (f *Folder) Identity(ctx context.Context) (found storage.Identity, err error) {
	var ofTrees storage.Identity
	var treesErr error
	err = f.disks.do(ctx, f.path(storage.TreesDir), func() error {
		ofTrees, treesErr = f.treesIdentity()
		return nil
	})
	if err == nil {
		err = f.disks.do(ctx, f.path(storage.ItemsDir), func() (err error) { found, err = f.readIdentity(storage.ItemsDir); return err })
	}
	switch {
	case fault.IsMissing(err) && (ofTrees.ID != "" || leadsNowhere(f.path(storage.ItemsDir))):
		return storage.Identity{}, fault.NoStore(f.notOurs(storage.ItemsDir))
	case fault.IsMissing(err) && errors.Is(treesErr, fault.ErrUnavailable): // an empty v1/trees is right if no item needs a tree
		if f.disks.do(ctx, f.path(storage.ItemsDir), f.needsNoTrees) != nil {
			err = treesErr
		}
		return storage.Identity{}, err
	case err != nil:
		return storage.Identity{}, err
	case errors.Is(treesErr, errUnmarkedTrees):
		_ = f.writeIdentity(storage.TreesDir, found) // in a store that cannot be written, the tree files go on proving it
	case treesErr != nil:
		return storage.Identity{}, treesErr
	case ofTrees.ID != "" && ofTrees.ID != found.ID:
		return storage.Identity{}, f.notOurs(storage.TreesDir)
	}
	return found, nil
}

// Expect says which store belongs in the folder.
func (f *Folder) Expect(id string) { f.expected.Store(&id) }

// CheckOwn returns an error if the folder may be a bare mount point, or another store than the one that is expected.
// Nothing is written to it or deleted from it then. It waits for the disk, in no lane.
func (f *Folder) CheckOwn() error {
	expected := f.expected.Load()
	found, err := f.readIdentity(storage.ItemsDir)
	switch {
	case fault.IsMissing(err) && expected == nil: // a new store, or one of an earlier release
		if _, err := os.Stat(f.path("v1")); err != nil {
			return fault.Unavailable("the store has vanished: %v", err)
		}
	case fault.IgnoreMissing(err) != nil:
		return err
	case err != nil || expected != nil && *expected != found.ID && !found.Accepted:
		return f.notOurs(storage.ItemsDir)
	}
	if ofTrees, err := f.treesIdentity(); found.ID != "" && errors.Is(err, fault.ErrUnavailable) || ofTrees.ID != "" && ofTrees.ID != found.ID {
		return f.notOurs(storage.TreesDir)
	}
	return nil
}

var errUnmarkedTrees = errors.New("the tree files are there, with no identity")

// treesIdentity returns the zero value if v1/trees does not exist, so that no disk can belong there.
func (f *Folder) treesIdentity() (storage.Identity, error) {
	if _, err := os.Lstat(f.path(storage.TreesDir)); err != nil {
		return storage.Identity{}, fault.IgnoreMissing(err)
	}
	if found, err := f.readIdentity(storage.TreesDir); !fault.IsMissing(err) {
		return found, err
	}
	if holds, err := f.holdsEntries(storage.TreesDir); err != nil {
		return storage.Identity{}, err
	} else if holds {
		return storage.Identity{}, errUnmarkedTrees
	}
	return storage.Identity{}, f.notOurs(storage.TreesDir)
}

func (f *Folder) notOurs(dir string) error {
	return fault.Unavailable("%s lacks this store's identity: %s", f.path(dir), storage.AcceptHint)
}

func (f *Folder) readIdentity(dir string) (storage.Identity, error) {
	path := f.path(dir + "/" + storage.IdentityFile)
	data, err := readStart(path, storage.MaxIdentity)
	if err != nil {
		return storage.Identity{}, err
	}
	return storage.DecodeIdentity(path, data)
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

func (f *Folder) writeIdentity(dir string, i storage.Identity) error {
	return writeReadable(f.path(dir+"/"+storage.IdentityFile), i.Encode())
}

func writeReadable(path string, data []byte) error {
	return durable.Replace(path, 0o644, func(file *os.File) error {
		_, err := file.Write(data)
		return errors.Join(err, durable.Chmod(file, 0o644)) // whatever the umask of root, the daemon must read it
	})
}

func (f *Folder) Mark(_ context.Context, i storage.Identity, replace bool) error {
	return f.locked(func() error {
		if _, err := f.readIdentity(storage.ItemsDir); !replace && !fault.IsMissing(err) {
			return err
		}
		if err := makeFolder(f.path(storage.ItemsDir)); err != nil {
			return err
		}
		f.prepareAside()
		if err := f.writeIdentity(storage.ItemsDir, i); err != nil || replace || f.needsNoTrees() != nil {
			return err
		}
		return fault.IgnoreMissing(f.writeIdentity(storage.TreesDir, i))
	})
}

// makeTrees makes v1/trees if there is none. It appears with its identity in it,
// since without it would look like a bare mount point.
func (f *Folder) makeTrees() error {
	if _, err := os.Lstat(f.path(storage.TreesDir)); !fault.IsMissing(err) {
		return err
	}
	return f.alone(func() error {
		if _, err := os.Lstat(f.path(storage.TreesDir)); !fault.IsMissing(err) {
			return err
		}
		const draft = "v1/scratch/trees"
		own, err := f.readIdentity(storage.ItemsDir)
		if err == nil {
			err = errors.Join(makeFolder(f.path(draft)), f.writeIdentity(draft, own))
		}
		if err != nil {
			return err
		}
		return errors.Join(osfile.Rename(f.path(draft), f.path(storage.TreesDir)), durable.SyncDir(f.path("v1")))
	})
}

// making keeps an upload from using a folder that another has made and not yet synced.
var making sync.Mutex

// makeFolder makes a folder durably, and never its parent, whose disk may have gone.
// Root gives it to the parent's owner, who is the daemon's user.
func makeFolder(path string) error {
	making.Lock()
	defer making.Unlock()
	if _, err := os.Stat(path); !fault.IsMissing(err) {
		return err
	}
	parent, err := os.Stat(filepath.Dir(path))
	if err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	osfile.GiveToOwnerOf(parent, path)
	return durable.SyncDir(filepath.Dir(path))
}

// someNames returns up to limit names in a folder, and none if it is missing.
func someNames(dir string, limit int) ([]string, error) {
	f, err := osfile.OpenFile(dir, os.O_RDONLY|osfile.OnlyFolder, 0)
	if err != nil {
		return nil, fault.IgnoreMissing(err)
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
		ids, unread := copiesIn(fan, enough)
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
	fans, err := f.fans(storage.ItemsDir)
	for i := 0; i < len(fans) && err == nil; i++ {
		var ids []mesh.ItemID
		ids, err = copiesIn(fans[i], -1)
		for _, id := range ids {
			if info, err := symlink.Stat(f.copyPath(id)); err != nil || info.Size() > content.GroupSize {
				return cmp.Or(err, errors.New("an item needs a tree file"))
			}
		}
	}
	return err
}

func (f *Folder) Used(ctx context.Context) (used bool, err error) {
	err = f.disks.do(ctx, f.path(storage.ItemsDir), func() (err error) { used, err = f.holdsEntries(storage.ItemsDir); return err })
	return used, err
}
