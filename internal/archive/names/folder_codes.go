package names

import (
	"context"
	"fmt"
	"maps"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
)

// FolderCodes returns how new items are stored under each folder that has a code of its own, by absolute path.
func FolderCodes(a *archive.Archive) (map[string]settings.Coding, error) {
	s, err := loadOpened(a)
	if err != nil {
		return nil, err
	}
	return s.current.codes, nil
}

// SetFolderCode signs a snapshot that gives a folder a code of its own, or takes that back if the code is not stated.
func SetFolderCode(ctx context.Context, a *archive.Archive, folder string, code settings.Coding) error {
	folder, err := Absolute(folder)
	if err != nil {
		return err
	}
	return Change(ctx, a, func(e *Edit) error {
		e.setCode(folder, code)
		_, err := e.Commit(ctx, fmt.Sprintf("use code %s for %s", code, folder))
		return err
	})
}

func (e *Edit) setCode(folder string, code settings.Coding) {
	byFolder := map[string]settings.Coding{}
	maps.Copy(byFolder, e.next.codes)
	e.changed = byFolder[folder] != code
	byFolder[folder] = code
	if !code.Stated {
		delete(byFolder, folder)
	}
	e.next.codes, e.next.draft.kind, e.next.draft.names = byFolder, kindCode, []string{folder}
}
