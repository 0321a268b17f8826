package files

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/guard"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/spool"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/group"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// runPrivate imports into the folder's own names. The archive's get only the encrypted items.
func (im *importer) runPrivate(ctx context.Context, outer *names.Edit, root string) error {
	a, how := im.archive, im.how
	keys, err := keysOf(a, how)
	if err != nil {
		return err
	}
	if !how.DryRun {
		if err := outer.TidySpool(); err != nil {
			return err
		}
	}
	if how.Lost != nil {
		if im.isLost, err = how.Lost(); err != nil {
			return err
		}
	}
	if err := im.noteUnsigned(ctx, outer, root); err != nil {
		return err
	}
	marks, known := guard.Marks(root), outer.PrivateMarks()[im.name].Sources
	if slices.ContainsFunc(marks, func(mark string) bool { return !slices.Contains(known, mark) }) {
		if err := im.checkNothingPlainWaits(ctx, outer.View(), root); err != nil {
			return err
		}
	}
	opener := names.NewOpener(ctx, a, func() ([]group.Keys, error) { return []group.Keys{keys}, nil })
	return outer.EditPrivate(opener, im.name, keys, marks, how.Anew, func(p *names.PrivateEdit) error {
		im.private, im.keys = p, keys
		if how.EncryptAgain {
			if im.published, err = p.PublishedItems(); err != nil {
				return err
			}
		}
		interrupted, err := im.scan(ctx, p.Edit, root)
		if err != nil || how.DryRun {
			return err
		}
		if err := p.Finish(im.began, func(id mesh.ItemID) error { return im.toConfirm.Add(a, id) }); err != nil {
			return err
		}
		im.report.Superseded = p.Superseded
		if err := im.toConfirm.Save(a); err != nil {
			return err
		}
		if interrupted {
			return errors.Join(outer.SaveUnsigned(im.name), ctx.Err())
		}
		if err := outer.SettleClashes(im.name, im.report.Displaced.Add); err != nil {
			return err
		}
		im.found[im.began] = true
		// The paths that it could not read are private, and the folder's own names keep them as they were.
		return im.commit(ctx, outer, nil)
	})
}

// keysOf returns the keys of the group that an import is for. Only the root can have written them, so no thief has chosen them.
func keysOf(a *archive.Archive, how Importing) (group.Keys, error) {
	all, err := a.GroupKeys(how.Member)
	if errors.Is(err, archive.ErrNeedsRoot) {
		return group.Keys{}, fmt.Errorf("an import for group %q needs the key of one of its members; give --member-key", how.Private)
	} else if err != nil {
		return group.Keys{}, err
	}
	i := slices.IndexFunc(all, func(k group.Keys) bool { return k.Name == how.Private })
	switch {
	case i >= 0:
		return all[i], nil
	case how.Member == nil:
		return group.Keys{}, fmt.Errorf("the archive has no group %q; 'auditmesh archive group create' makes one", how.Private)
	}
	return group.Keys{}, fmt.Errorf("the key of --member-key is in no group named %q; 'auditmesh archive group' lists the groups and their members", how.Private)
}

// readPrivate gives a file of a private folder its ID and its encrypted item. It keeps the item of a version with the same bytes.
func (im *importer) readPrivate(ctx context.Context, e *entry) error {
	f := e.found
	hashed := im.manifest == nil && recall(e.old, f)
	if sameSize := func(old names.File) bool { return old.IsRegular() && old.Size == f.Size }; !hashed && slices.ContainsFunc(e.old, sameSize) {
		if err := im.hash(ctx, f); err != nil {
			return err
		}
		hashed = true
	}
	for _, old := range e.old {
		if !hashed || !old.IsRegular() || old.ID != f.ID {
			continue
		}
		if kept, err := im.keepItem(e, old); kept || err != nil {
			return err
		}
	}
	if e.encrypted = true; im.how.DryRun {
		return im.hash(ctx, f)
	}
	encrypting := &encryptingTap{importer: im}
	defer encrypting.close()
	return im.hash(ctx, f, encrypting)
}

// keepItem gives a file the item of a version with the same bytes, or leaves it out as dropped. It reports false if the file needs a new item.
func (im *importer) keepItem(e *entry, old names.File) (bool, error) {
	if err := im.edit.CheckNotWithdrawn(old.Encrypted.Item); err != nil {
		return false, err
	}
	if dropped, err := im.private.WasDropped(old); dropped || err != nil {
		e.dropped = !im.how.BringBack
		return e.dropped, err
	}
	if im.how.EncryptAgain && !im.published[old.Encrypted.Item] { // anyone has the key of a published one
		return false, nil
	}
	lost := !im.private.IsStored(old)
	if !lost && im.isLost != nil {
		var err error
		if lost, err = im.isLost(old.Encrypted.Item); err != nil {
			return false, err
		}
	}
	if lost && !spool.Has(im.archive, old.Encrypted) {
		return false, nil
	}
	e.found.Encrypted = old.Encrypted
	return true, nil
}

// checkNotWithdrawn fails if the root has taken down the bytes of a file, in the clear or in the group that the import is for.
func (im *importer) checkNotWithdrawn(f names.File) error {
	err := im.edit.CheckNotWithdrawn(f.ID)
	if err == nil && im.private != nil && f.IsRegular() {
		return im.edit.CheckNotWithdrawn(im.keys.Tombstone(f.ID))
	}
	return err
}

// Unjoined returns the private folders that lack the files of an import by this folder of the archive, since another machine's was signed first.
func Unjoined(a *archive.Archive) (folders []string, err error) {
	s := loadSeen(a)
	err = names.Unjoined(a, func(folder string, index names.File) {
		if s.has(index) && !slices.Contains(folders, folder) {
			folders = append(folders, folder)
		}
	})
	return folders, err
}

// An encryptingTap writes a file's encrypted item to the spool.
type encryptingTap struct {
	importer *importer
	part     *spool.Part
}

func (t *encryptingTap) begin(f *names.File) (_ io.Writer, err error) {
	t.close()
	t.part, err = spool.NewPart(t.importer.archive, t.importer.keys.Recipient(), f.Size)
	return t.part, err
}

func (t *encryptingTap) end(f *names.File) (err error) {
	if f.Encrypted, err = t.part.Keep(); err != nil {
		return err
	}
	return catalog.CheckSize(f.Encrypted.Size)
}

func (t *encryptingTap) close() {
	if t.part != nil {
		t.part.Close()
	}
}
