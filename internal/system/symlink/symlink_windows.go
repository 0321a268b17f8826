package symlink

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// maxBytes is the size of the largest link. A larger file is not opened to find out.
const maxBytes = 4096

func heading(path string) string { return "auditmesh link 1\n" + filepath.Base(path) + "\n" }

func makeLink(target, path string) error {
	if _, err := os.Lstat(path); err == nil { // which saves a sync
		return &fs.PathError{Op: "link", Path: path, Err: fs.ErrExist}
	}
	dir, err := os.OpenRoot(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer dir.Close()
	return write(target, path, func(from, to string) error { return durable.RenameNew(dir, filepath.Base(from), filepath.Base(to)) })
}

func replace(target, path string) error { return write(target, path, osfile.Rename) }

// write syncs a link before it names it. One that a power cut had emptied would look like a damaged copy.
func write(target, path string, rename func(from, to string) error) error {
	text := heading(path) + target
	if len(text) > maxBytes {
		return &fs.PathError{Op: "link to", Path: target, Err: syscall.ENAMETOOLONG}
	}
	draft, err := osfile.CreateUnique(osfile.Hidden(path), "", 0o644)
	if err != nil {
		return err
	}
	_, err = draft.WriteString(text)
	if err = errors.Join(err, draft.Sync(), draft.Close()); err == nil {
		err = rename(draft.Name(), path)
	}
	if err != nil {
		_ = osfile.Remove(draft.Name()) // it costs only space
	}
	return err
}

func follow(path string) (string, error) {
	info, err := os.Lstat(path)
	if err != nil {
		return "", err
	} else if !info.Mode().IsRegular() || info.Size() > maxBytes {
		return path, nil
	}
	text, err := osfile.ReadFile(path)
	if err != nil {
		return "", err
	}
	if target, isLink := strings.CutPrefix(string(text), heading(path)); isLink {
		return target, nil
	}
	return path, nil
}
