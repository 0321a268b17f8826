package names

import (
	"context"
	"fmt"
	"maps"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
)

// FolderCopies returns the number of copies that is wanted under each folder that has one, by absolute path. The numbers are in the
// catalog's head, so they need no pack. It fails if the folder cannot open that head, and then still gives the numbers that it has read.
func FolderCopies(a *archive.Archive) (byFolder map[string]int, err error) {
	s, unread := loadOpened(a)
	if unread != nil {
		if s, err = load(a); err != nil {
			return nil, err
		}
	} else if s.old != nil {
		unread = s.old.checkRead()
	}
	return s.current.copies, unread
}

// SetFolderCopies signs a snapshot that wants so many copies under a folder. With 0, the folder has no number of its own.
func SetFolderCopies(ctx context.Context, a *archive.Archive, folder string, copies int) error {
	folder, err := Absolute(folder)
	if err != nil {
		return err
	}
	if copies < 0 || copies > plan.MaxCopies {
		return fmt.Errorf("an item can have 1 to %d copies, not %d", plan.MaxCopies, copies)
	}
	return Change(ctx, a, func(e *Edit) error {
		e.setCopies(folder, copies)
		_, err := e.Commit(ctx, fmt.Sprintf("keep %d copies of %s", copies, folder))
		return err
	})
}

func (e *Edit) setCopies(folder string, copies int) {
	byFolder := map[string]int{}
	maps.Copy(byFolder, e.next.copies)
	e.changed = byFolder[folder] != copies
	byFolder[folder] = copies
	if copies == 0 {
		delete(byFolder, folder)
	}
	e.next.copies, e.next.draft.kind, e.next.draft.names = byFolder, kindCopies, []string{folder}
}
