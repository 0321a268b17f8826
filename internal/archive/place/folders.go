package place

import (
	"cmp"
	"context"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// FolderCopies gives, by absolute path, the folders whose files are to have more copies than the
// archive's number. An item that is in several gets the highest of their numbers.
type FolderCopies map[string]int

// LoadFolderCopies returns the archive's numbers for folders.
func LoadFolderCopies(a *archive.Archive) (FolderCopies, error) {
	return names.FolderCopies(a)
}

// SetFolderCopies gives a folder its own number of copies, or takes that back if copies is 0.
// It refuses a folder with no imported file, since a mistyped path would protect nothing.
func SetFolderCopies(ctx context.Context, a *archive.Archive, folder string, copies int) error {
	folder, err := names.Absolute(folder)
	if err != nil {
		return err
	}
	if copies != 0 {
		if more, err := (FolderCopies{folder: copies}).Items(a); err != nil {
			return err
		} else if len(more.Copies) == 0 {
			return fmt.Errorf("no imported file is under %q", folder)
		}
	}
	return names.SetFolderCopies(ctx, a, folder, copies)
}

// Items returns the numbers of the items in the folders, earlier versions included, or nil if there are no folders.
func (folders FolderCopies) Items(a *archive.Archive) (*health.Exceptions, error) {
	if len(folders) == 0 {
		return nil, nil
	}
	more := &health.Exceptions{Copies: map[mesh.ItemID]uint8{}}
	var unread error
	for folder, copies := range folders {
		err := names.Under(a, folder, func(f names.File) error {
			if f.IsRegular() {
				more.Copies[f.ID] = max(more.Copies[f.ID], uint8(copies))
			}
			return nil
		})
		unread = cmp.Or(unread, err)
	}
	return more, unread
}

// Exceptions returns the items that do not get the archive's number of copies, or nil if there are none. Those are the files whose folders have a number.
// Names that cannot be read must not stop a repair. If such a folder may have some, they give Unknown, by which nothing is released.
// Copies are added by the names that were read.
func Exceptions(a *archive.Archive) *health.Exceptions {
	folders, errUnread := LoadFolderCopies(a)
	more, err := folders.Items(a)
	if errUnread != nil || err != nil {
		more = cmp.Or(more, new(health.Exceptions))
		more.Unknown = true
	}
	return more
}
