package folderstore

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/aside"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
	"github.com/auditmesh/auditmesh/internal/system/symlink"
)

// An item has two places in a folder. Uploads go to aside.OwnPath, which no reader of a stock server asks for, and
// only those are pruned. content.ItemPath has the links to hashed files, and what earlier releases stored. A web
// server may be serving those for a mesh that the daemon cannot see. If both places have an entry, the upload counts.
// See journal/decisions/uploads-apart.md.

// CopyPath returns where the store in a folder has an item's file or link, or else where an upload of it would go.
func CopyPath(store string, id mesh.ItemID) string {
	own, exposed := filepath.Join(store, aside.OwnPath(id)), filepath.Join(store, content.ItemPath(id))
	if _, err := os.Lstat(own); fault.IsMissing(err) {
		if _, err := os.Lstat(exposed); err == nil {
			return exposed
		}
	}
	return own
}

func (f *Folder) copyPath(id mesh.ItemID) string { return CopyPath(f.root, id) }

// openCopy is openOnItsDisk for an item's data. It looks among the uploads a second time, since
// HideUploads or a prune may have moved the file there meanwhile.
func (f *Folder) openCopy(ctx context.Context, id mesh.ItemID, r content.Range, open func(path string) error) (holder *disk, err error) {
	for _, name := range []string{aside.OwnPath(id), content.ItemPath(id), aside.OwnPath(id)} {
		if holder, err = f.openOnItsDisk(ctx, id, r, name, open); !fault.IsMissing(err) {
			break
		}
	}
	return holder, err
}

func ownFolder(fan string) string { return filepath.Join(fan, aside.OwnDir) }

// copiesIn is itemsIn for both places of a fan. It may name an item twice.
func copiesIn(fan string, limit int) ([]mesh.ItemID, error) {
	exposed, errExposed := itemsIn(fan, limit)
	own, errOwn := itemsIn(ownFolder(fan), limit)
	return append(own, exposed...), cmp.Or(errExposed, errOwn)
}

// HideUploads moves the files that earlier releases stored to where uploads go now, and returns how many it moved.
// Web servers then no longer serve them, and they can be pruned. It is safe beside a daemon of this release.
func (f *Folder) HideUploads(ctx context.Context) (moved int, err error) {
	users, err := UsersOf(f.root)
	if err != nil {
		return 0, err
	}
	if err := users.onlyOneDaemon(); err != nil { // the other may be of an earlier release
		return 0, err
	}
	return f.moveFiles(ctx, func(fan string) (from, to string) { return fan, ownFolder(fan) })
}

// ExposeUploads undoes HideUploads for every upload, so that a web server or an earlier release can serve it.
func (f *Folder) ExposeUploads(ctx context.Context) (moved int, err error) {
	pruner, err := f.Pruner(ctx) // it puts back what is set aside
	if err != nil {
		return 0, err
	}
	moved, err = f.moveFiles(ctx, func(fan string) (from, to string) { return ownFolder(fan), fan })
	return moved, errors.Join(err, pruner.Close())
}

// moveFiles moves the plain files of each fan from one of its places to the other.
func (f *Folder) moveFiles(ctx context.Context, places func(fan string) (from, to string)) (moved int, err error) {
	fans, err := f.fans(storage.ItemsDir)
	for i := 0; i < len(fans) && err == nil; i++ {
		from, to := places(fans[i])
		if err = cmp.Or(ctx.Err(), checkLeads(fans[i])); err != nil {
			break
		}
		err = f.alone(func() error {
			ids, err := itemsIn(from, -1)
			before := moved
			for _, id := range ids {
				source := filepath.Join(from, id.String())
				if _, plain := symlink.Plain(source); plain && err == nil {
					if err = cmp.Or(makeFolder(to), f.moveFile(ctx, id, source, filepath.Join(to, id.String()))); err == nil {
						moved++
					}
				}
			}
			if moved == before {
				return err
			}
			return cmp.Or(err, durable.SyncDir(to), durable.SyncDir(from))
		})
	}
	return moved, err
}

// moveFile renames a copy, unless an intact file has the new name. It must run within alone.
func (f *Folder) moveFile(ctx context.Context, id mesh.ItemID, from, to string) error {
	if original := linkTarget(to); original != "" {
		if err := f.noteOriginal(id, original); err != nil {
			return err
		}
	} else if _, plain := symlink.Plain(to); plain {
		if err := f.verify(ctx, id, to); err == nil {
			return aside.RemoveReplaced(from, to)
		} else if !errors.Is(err, content.ErrMismatch) {
			return err
		}
	}
	return osfile.Rename(from, to)
}
