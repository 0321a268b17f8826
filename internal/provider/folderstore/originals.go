package folderstore

import (
	"context"
	"path/filepath"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

// originals returns the files in which hashing has found an item. It may lack the linked one.
func (f *Folder) originals(id mesh.ItemID) (storage.Names, error) {
	text, err := f.readMark(originalMark, id)
	names := storage.ParseNames(text)
	for i, entry := range names {
		if !filepath.IsAbs(entry) { // some releases put a word before the path
			_, names[i], _ = strings.Cut(entry, " ")
		}
	}
	return names, err
}

// noteOriginal adds to an item's originals the linked file, or one that has just been found right. It must run within alone.
func (f *Folder) noteOriginal(id mesh.ItemID, name string) error {
	names, err := f.originals(id)
	if err != nil || slices.Contains(names, name) {
		return err
	}
	return f.setMark(originalMark, id, append(names, name).String())
}

func (f *Folder) AddSpare(_ context.Context, id mesh.ItemID, o storage.Original) error {
	names, err := f.originals(id)
	if err != nil || len(names) >= storage.MaxSpares {
		return err
	}
	return f.alone(func() error { return f.noteOriginal(id, o.Name) })
}
