package names

import (
	"context"
	"fmt"
	"maps"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

// folderCopies is the part of a head that has the wanted numbers of copies by folder.
type folderCopies struct {
	revision uint64 // of the last edit to it
	byFolder map[string]int
}

// takeCopies takes the numbers of a head that the mesh has or had, if they are newer than the edit's.
func (e *Edit) takeCopies(h *head) {
	if h.copies.revision > e.next.copies.revision {
		e.next.copies, e.changed = h.copies, true
	}
}

// FolderCopies returns the number of copies that is wanted under each folder that has one, by absolute path.
// It fails while the catalog lists a head that the folder lacks, since that may want more. It then still gives the numbers that it has read.
func FolderCopies(a *archive.Archive) (byFolder map[string]int, err error) {
	err = with(a, func(s *state) error {
		if byFolder = s.current.copies.byFolder; len(s.unread) > 0 {
			return unreadError(s.unread[0].Head, errNotFetched)
		}
		return nil
	})
	return byFolder, err
}

// SetFolderCopies signs a snapshot that wants so many copies under a folder. With 0, the folder has no number of its own.
func SetFolderCopies(ctx context.Context, a *archive.Archive, folder string, copies int) error {
	folder, err := Absolute(folder)
	if err != nil {
		return err
	}
	if copies < 0 || copies > catalog.MaxHolders {
		return fmt.Errorf("an item can have 1 to %d copies, not %d", catalog.MaxHolders, copies)
	}
	return Change(ctx, a, func(e *Edit) error {
		if err := knowsAllNames(a); err != nil {
			return err
		}
		byFolder := map[string]int{}
		maps.Copy(byFolder, e.next.copies.byFolder)
		e.changed = e.changed || byFolder[folder] != copies
		if byFolder[folder] = copies; copies == 0 {
			delete(byFolder, folder)
		}
		e.next.copies = folderCopies{e.Revision(), byFolder}
		_, err := e.Commit(ctx, fmt.Sprintf("keep %d copies of %s", copies, folder))
		return err
	})
}
