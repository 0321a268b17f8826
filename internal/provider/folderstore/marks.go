package folderstore

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// A mark tells something about a copy that the copy's file cannot. It is text in
// a file of its own, under the store's state.
type mark string

const (
	// basisMark is the upload.Basis of the copy's last upload.
	basisMark mark = "state/bases"
	// originalMark is the storage.Names of hashed files that could be linked in the copy's place.
	originalMark mark = "state/originals"
)

func (f *Folder) markPath(m mark, id mesh.ItemID) string { return f.path(content.Path(string(m), id)) }

func (f *Folder) setMark(m mark, id mesh.ItemID, text string) error {
	if old, _ := f.readMark(m, id); old == text {
		return nil
	}
	path := f.markPath(m, id)
	if err := cmp.Or(makeFolder(f.StateDir()), makeFolder(filepath.Dir(filepath.Dir(path))), makeFolder(filepath.Dir(path))); err != nil {
		return err
	}
	return durable.Replace(path, 0o644, func(file *os.File) error { _, err := file.WriteString(text); return err })
}

// readMark returns "" if there is none.
func (f *Folder) readMark(m mark, id mesh.ItemID) (string, error) {
	text, err := osfile.ReadFile(f.markPath(m, id))
	return string(text), fault.IgnoreMissing(err)
}

// Basis returns what the last upload of an item was based on, if it said.
func (f *Folder) Basis(id mesh.ItemID) (upload.Basis, error) {
	text, err := f.readMark(basisMark, id)
	if text == "" {
		return upload.Basis{}, err
	}
	basis, err := upload.ParseBasis(text)
	if err != nil {
		err = &fs.PathError{Op: "read", Path: f.markPath(basisMark, id), Err: err}
	}
	return basis, err
}

// NoteBasis records an upload's basis. That comes before the copy is installed,
// so prune never judges a new copy by an old basis.
func (f *Folder) NoteBasis(id mesh.ItemID, basis upload.Basis) error {
	return f.beside(func() error { return f.setMark(basisMark, id, basis.String()) })
}

// Renew makes a file of the store's own count as just written, so that pruning waits for the keep time again.
func (f *Folder) Renew(id mesh.ItemID) error {
	return f.alone(func() error {
		if path := f.copyPath(id); linkTarget(path) == "" {
			return os.Chtimes(path, time.Time{}, time.Now())
		}
		return nil
	})
}
