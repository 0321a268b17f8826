package folderstore

import (
	"context"
	"path/filepath"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

// A hashedFile is a file in which hashing has found an item, with the stamp that its folder had then.
// The stamp is empty if none was noted.
type hashedFile struct{ name, stamp string }

// originals returns the files in which hashing has found an item. It may lack the linked one.
func (f *Folder) originals(id mesh.ItemID) (files []hashedFile, _ error) {
	text, err := f.readMark(originalMark, id)
	for _, entry := range storage.ParseNames(text) {
		file := hashedFile{name: entry}
		if !filepath.IsAbs(entry) {
			file.stamp, file.name, _ = strings.Cut(entry, " ")
		}
		files = append(files, file)
	}
	return files, err
}

func (f *Folder) setOriginals(id mesh.ItemID, files []hashedFile) error {
	var entries storage.Names
	for _, file := range files {
		entries = append(entries, file.stamp+" "+file.name)
	}
	return f.setMark(originalMark, id, entries.String())
}

func named(name string) func(hashedFile) bool {
	return func(file hashedFile) bool { return file.name == name }
}

// noteOriginal adds to an item's originals the linked file, or one that has just been found right. It must run within alone.
func (f *Folder) noteOriginal(id mesh.ItemID, name string) error {
	files, err := f.originals(id)
	if err != nil {
		return err
	}
	file := hashedFile{name: name}
	if name != linkTarget(f.path(content.ItemPath(id))) {
		file.stamp = f.stampAbove(name)
		err = f.noteParents(filepath.Dir(name), file.stamp)
	} else {
		file.stamp, err = f.readSource(id)
	}
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(files, named(name)); i >= 0 {
		files[i] = file
	} else {
		files = append(files, file)
	}
	return f.setOriginals(id, files)
}

func (f *Folder) forgetOriginal(id mesh.ItemID, name string) error {
	return f.locked(func() error {
		files, err := f.originals(id)
		if err != nil {
			return err
		}
		return f.setOriginals(id, slices.DeleteFunc(files, named(name)))
	})
}

func (f *Folder) AddSpare(_ context.Context, id mesh.ItemID, o storage.Original) error {
	files, err := f.originals(id)
	if err != nil || len(files) >= storage.MaxSpares && !slices.ContainsFunc(files, named(o.Name)) {
		return err
	}
	return f.alone(func() error { return f.noteOriginal(id, o.Name) })
}

// sources returns the hashed files whose folders must prove themselves before an item is lost: first the linked
// one, and then the spares in other folders. A folder is known by its stamp, since it may have been renamed.
// An item that is no link has none.
func (f *Folder) sources(ctx context.Context, id mesh.ItemID) (files []hashedFile, _ error) {
	path := f.path(content.ItemPath(id))
	err := f.disks.do(ctx, filepath.Dir(path), func() (err error) {
		linked := hashedFile{name: linkTarget(path)}
		if linked.name == "" {
			return nil
		} else if linked.stamp, err = f.readSource(id); err != nil {
			return err
		}
		spares, err := f.originals(id)
		files = append([]hashedFile{linked}, slices.DeleteFunc(spares, func(spare hashedFile) bool {
			return spare.name == linked.name || spare.stamp == linked.stamp && spare.stamp != "" && spare.stamp != noStamp
		})...)
		return err
	})
	return files, err
}
