package place

import (
	"context"
	"maps"
	"path/filepath"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const foldersFile = "folders.json"

// FolderCopies gives, by absolute path, the folders whose files are to have more copies than the
// archive's number. An item that is in several gets the highest of their numbers.
type FolderCopies map[string]int

// LoadFolderCopies returns the archive's numbers for folders.
func LoadFolderCopies(a *archive.Archive) (FolderCopies, error) {
	folders := FolderCopies{}
	_, err := a.ReadNote(foldersFile, &folders)
	return folders, err
}

func saveFolderCopies(a *archive.Archive, folders FolderCopies) error {
	return a.WriteNote(foldersFile, folders)
}

// SetFolderCopies gives a folder its own number of copies, or takes that back if copies is 0.
func SetFolderCopies(_ context.Context, a *archive.Archive, folder string, copies int) error {
	folders, err := LoadFolderCopies(a)
	if err == nil && copies != 0 {
		err = checkCopies(copies)
	}
	if err != nil {
		return err
	}
	if folder, err = filepath.Abs(folder); err != nil {
		return err
	}
	folders[folder] = copies
	maps.DeleteFunc(folders, func(_ string, n int) bool { return n == 0 })
	return saveFolderCopies(a, folders)
}

// Items returns the numbers of the items in the folders, earlier versions included, or nil if there are no folders.
func (folders FolderCopies) Items(a *archive.Archive) (*health.Exceptions, error) {
	if len(folders) == 0 {
		return nil, nil
	}
	more := &health.Exceptions{Copies: map[mesh.ItemID]uint8{}}
	return more, names.Entries(a, func(f names.File) error {
		for path, below := f.Path, ""; f.IsRegular() && path != below; path, below = filepath.Dir(path), path {
			if copies := folders[path]; copies > 0 {
				more.Copies[f.ID] = max(more.Copies[f.ID], uint8(copies))
			}
		}
		return nil
	})
}

// Exceptions returns the items whose folders give them a number of their own, or nil if there are none.
// Names that cannot be read must not stop a repair. They give Unknown, by which nothing is trimmed.
func Exceptions(a *archive.Archive) (more *health.Exceptions) {
	folders, err := LoadFolderCopies(a)
	if err == nil {
		more, err = folders.Items(a)
	}
	if err != nil {
		return &health.Exceptions{Unknown: true}
	}
	return more
}
