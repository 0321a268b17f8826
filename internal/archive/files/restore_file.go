package files

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	slashed "path"
	"path/filepath"
	"slices"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

var (
	errDiffers    = errors.New("something else is there; --overwrite replaces a file or link")
	errOtherOwner = errors.New("it is there, but was imported as a hard link to a file that now has another owner or group; --overwrite links them")
	ErrAlias      = errors.New("this disk takes the name for that of another file, as one does that ignores case")
)

// file restores a file in its folder, as another name of first unless that is
// empty. Where no hard link can be made, the bytes are fetched again.
func (r *Restorer) file(ctx context.Context, dir TargetFolder, w wanted, first string) error {
	if shutsOutUser(w.File) {
		r.unlocking.Lock()
		defer r.unlocking.Unlock()
		defer unlockFile(dir.Root, slashed.Base(w.name), w.File)()
	}
	old, err := occupantOf(dir, slashed.Base(w.name))
	intact := false
	if old != nil {
		intact, err = r.examine(ctx, old, w.File)
	}
	if err != nil {
		return err
	}
	switch {
	case first != "" && intact && !r.Overwrite && !r.sameOwner(first, old):
		err = errOtherOwner
	case first != "" && r.hardLink(w, first, old):
	case intact && hasAttributes(dir.Root, old.FileInfo, w.File):
	case intact && hasOneName(dir.Name(), old.FileInfo):
		if err = old.checkUnchanged(); err == nil {
			err = setAttributes(dir.Root, old.Name(), w.File)
		}
	default: // even if it is intact: its other names may be outside the target
		err = r.fetch(ctx, dir.Root, w, old, intact && !r.Overwrite)
	}
	if err != nil && !errors.As(err, new(incompleteError)) {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.report.Files++; intact {
		r.report.Present++
	}
	if w.Linked {
		r.firsts[inodeOf(w.File)] = w.name
	}
	r.progress(r.report.Files, r.report.Bytes)
	return err
}

// examine reports whether an occupant has the bytes of f. An error means that it must stay as it is.
func (r *Restorer) examine(ctx context.Context, old *occupant, f names.File) (intact bool, err error) {
	switch intact, err = holds(ctx, old.dir.Root, old.FileInfo, f); {
	case err != nil:
	case !intact:
		err = r.checkOverwrite(old)
	case !r.Overwrite && isMorePrivate(filepath.Join(old.dir.Name(), old.Name()), old.FileInfo, f):
		err = errMorePrivate
	}
	return intact, err
}

// sameOwner reports whether a restored file has the owner and group of an occupant.
func (r *Restorer) sameOwner(name string, old *occupant) bool {
	info, err := r.tree.root.Lstat(name)
	if err != nil {
		return false
	}
	user, group := osfile.Owner(info)
	oldUser, oldGroup := osfile.Owner(old.FileInfo)
	return user == oldUser && group == oldGroup
}

func hasOneName(dir string, file fs.FileInfo) bool {
	count, err := osfile.Names(filepath.Join(dir, file.Name()), file)
	return err == nil && count == 1
}

// holds reports whether what is in dir has the bytes of f.
func holds(ctx context.Context, dir *os.Root, old fs.FileInfo, f names.File) (bool, error) {
	if !old.Mode().IsRegular() || uint64(old.Size()) != f.Size {
		return false, nil
	}
	file, _, err := durable.OpenRegular(dir.OpenFile, old.Name())
	if err != nil {
		return false, err
	}
	defer file.Close()
	defer context.AfterFunc(ctx, func() { file.Close() })()
	id, err := content.Hash(io.LimitReader(file, old.Size()), f.Size, nil)
	return err == nil && id == f.ID, err
}

// MayReplace returns the reason, if any, why something that differs must stay.
func (r *Restorer) MayReplace(dir TargetFolder, old fs.FileInfo) error {
	if old.IsDir() {
		return errors.New("a folder is there; move it away")
	}
	if !r.Overwrite {
		return errDiffers
	}
	names, err := dir.Names()
	if _, spelledSo := slices.BinarySearch(names, old.Name()); !spelledSo {
		return cmp.Or(err, ErrAlias) // the other may be one that was just restored
	}
	return nil
}

// hardLink makes w a name of first, in place of old unless that is nil, and reports whether it could.
func (r *Restorer) hardLink(w wanted, first string, old *occupant) bool {
	root := r.tree.root
	if old == nil {
		return root.Link(first, w.name) == nil
	}
	if linked, err := root.Lstat(first); err == nil && os.SameFile(linked, old.FileInfo) {
		return true
	}
	return old.replaceByLink(func(name string) error { return root.Link(first, filepath.Join(slashed.Dir(w.name), name)) }) == nil
}

// link restores a symbolic link.
func (r *Restorer) link(w wanted) error {
	dir, err := r.tree.enter(slashed.Dir(w.name), 0o777)
	if err != nil {
		return err
	}
	name, link := slashed.Base(w.name), func(name string) error { return dir.Symlink(w.Link, name) }
	old, err := occupantOf(dir, name)
	switch to, _ := dir.Readlink(name); {
	case err != nil || to == w.Link:
	case old == nil:
		err = link(name)
	default:
		if err = r.checkOverwrite(old); err == nil {
			err = old.replaceByLink(link)
		}
	}
	if err != nil {
		return err
	}
	r.report.Links++
	return incomplete(setTime(dir.Root, name, w.File))
}

// fetch downloads a file, in place of old unless that is nil. With keepOwner, the new file takes its owner, group and set-ID bits.
func (r *Restorer) fetch(ctx context.Context, dir *os.Root, w wanted, old *occupant, keepOwner bool) error {
	file := durable.Resumable{Dir: dir, Name: slashed.Base(w.name), Version: w.ID[:], Perm: 0o600}
	if old != nil {
		file.Replace, file.BeforeReplacing = true, old.checkUnchanged
	}
	if w.Mode == 0 {
		file.Perm = 0o666 // none was recorded, so the umask decides
	}
	progress := transfer.OnWrite(func(n int) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.report.Bytes += uint64(n)
		r.progress(r.report.Files, r.report.Bytes)
	})
	err := file.Write(func(part *os.File) error {
		err := r.complete(ctx, w.File, part, progress)
		if err == nil && keepOwner && osfile.HasModes {
			if err = part.Chown(osfile.Owner(old.FileInfo)); err == nil && old.Mode()&setID != 0 {
				err = part.Chmod(old.Mode())
			}
		}
		if err == nil {
			openEarly(part, w.File)
		}
		return err
	})
	if errors.Is(err, fs.ErrExist) {
		return errDiffers
	} else if err != nil {
		return err
	}
	return setAttributes(dir, file.Name, w.File)
}

// complete fetches what a part lacks of a file.
func (r *Restorer) complete(ctx context.Context, f names.File, part *os.File, progress io.Writer) error {
	if !f.Encrypted.IsZero() {
		return r.decrypt(ctx, f, part, progress)
	} else if r.reader == nil {
		return errors.New("it is not encrypted, as every file of a private folder is")
	}
	return r.reader.Read(f.ID, nil, func(it download.Item) ([]download.Share, error) {
		return download.Resume(ctx, r.reader.Fetcher, it, part, progress)
	})
}
