// Package spool keeps encrypted items in the archive's folder.
//
// Encryption is randomized, so a private file's item cannot be made again from the file. It waits
// here until providers hold it safely. The items with a private folder's names stay, as a cache.
package spool

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"

	"filippo.io/age"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/encrypted"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// Dir is the spool's folder in the archive's. It may be a link to a larger disk.
const Dir = "encrypted"

const (
	filesDir = "files"
	namesDir = "names"
	partsDir = "parts"
)

// Path returns where an item of a file, or one of names, is kept.
func Path(a *archive.Archive, id mesh.ItemID, ofNames bool) string {
	name := id.String()
	if ofNames {
		return filepath.Join(a.Path(Dir), namesDir, name)
	}
	return filepath.Join(a.Path(Dir), filesDir, name[:2], name)
}

// Has reports whether the spool has the item of a file, intact. It deletes a damaged one, which is of no use.
func Has(a *archive.Archive, ref encrypted.Ref) bool {
	file, err := os.Open(Path(a, ref.Item, false))
	if err != nil {
		return false
	}
	defer file.Close()
	id, err := content.Hash(file, ref.Size, nil)
	if err == nil && id != ref.Item || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) {
		_ = os.Remove(file.Name()) // if it stays, place reports it
	}
	return err == nil && id == ref.Item
}

// SaveNames keeps an item of names.
func SaveNames(a *archive.Archive, data []byte) (mesh.ItemID, error) {
	id := content.ID(data)
	return id, durable.WriteFile(Path(a, id, true), data)
}

// ReadNames returns an item of names, or nil if the spool does not have it intact.
func ReadNames(a *archive.Archive, id mesh.ItemID) []byte {
	data, err := os.ReadFile(Path(a, id, true))
	if err != nil || content.ID(data) != id {
		return nil
	}
	return data
}

// A Part is a file that is being encrypted. Its user holds the names' lock, and closes it.
type Part struct {
	*encrypted.Writer
	archive *archive.Archive
	file    *os.File
}

// NewPart begins the item for a file of some size.
func NewPart(a *archive.Archive, to *age.HybridRecipient, size uint64) (*Part, error) {
	dir := filepath.Join(a.Path(Dir), partsDir)
	if err := durable.MkdirAll(dir); err != nil {
		return nil, err
	}
	file, err := osfile.OpenFile(filepath.Join(dir, rand.Text()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	p := &Part{archive: a, file: file}
	if p.Writer, err = encrypted.NewWriter(file, to, size); err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

// Keep finishes the item, and gives it its place. That is durable after Sync.
func (p *Part) Keep() (encrypted.Ref, error) {
	ref, err := p.Finish()
	if err := errors.Join(err, syncItem(p.file), p.file.Close()); err != nil {
		return ref, err
	}
	path := Path(p.archive, ref.Item, false)
	if err := durable.MkdirAll(filepath.Dir(path)); err != nil {
		return ref, err
	}
	return ref, osfile.Rename(p.file.Name(), path)
}

// Close deletes the part, unless it was kept.
func (p *Part) Close() {
	p.file.Close()
	_ = os.Remove(p.file.Name()) // RemoveUnlisted gets what stays
}

// Sync makes the kept items durable.
func Sync(a *archive.Archive) error {
	folders, err := fileFolders(a)
	return errors.Join(err, syncFolders(folders))
}

func fileFolders(a *archive.Archive) (paths []string, err error) {
	top := filepath.Join(a.Path(Dir), filesDir)
	folders, err := os.ReadDir(top)
	for _, folder := range folders {
		paths = append(paths, filepath.Join(top, folder.Name()))
	}
	return paths, archive.IgnoreAbsent(err)
}
