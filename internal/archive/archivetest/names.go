package archivetest

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// UnlistNames takes the items of the names out of the catalog, unless providers hold some, so that a test
// of copying can count the files' alone. The folder still has the names, and the next edit lists them again.
func (f *Fixture) UnlistNames() {
	if must(names.KeepsNames(f.Archive)) {
		return
	}
	check(f.T, f.Begin())
	var d catalog.Draft
	for _, it := range must(names.Items(f.Archive)) {
		d.Drop = append(d.Drop, it.ID)
	}
	for _, m := range must(archive.FindMarkers(f.Version)) {
		d.Drop = append(d.Drop, m.ID)
	}
	if len(d.Drop) > 0 {
		check(f.T, f.Commit(d))
	}
}

// UseManifest makes the folder one of an earlier release, which has a manifest in place of its snapshots.
func (f *Fixture) UseManifest(text []byte) {
	f.UnlistNames()
	check(f.T, errors.Join(os.RemoveAll(f.Path(names.CacheDir)), os.WriteFile(f.Path(archive.ManifestFile), text, 0o600)))
}

// StoreManifest puts a manifest at two providers as earlier releases did, unknown to the folder, and returns its head.
func (f *Fixture) StoreManifest(texts ...[]byte) mesh.ItemID {
	key := sealed.KeyOf(f.Secret)
	var parts []sealed.Part
	var items []catalog.Item
	store := func(data []byte) mesh.ItemID {
		it := catalog.Item{ID: content.ID(data), Size: uint64(len(data)), Holders: []catalog.Holder{{Provider: 0}, {Provider: 1}}}
		for _, h := range it.Holders {
			path := f.CopyPath(h.Provider, it.ID)
			check(f.T, errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, data, 0o644)))
		}
		items = append(items, it)
		return it.ID
	}
	for _, text := range texts {
		part, item := key.SealPart(text)
		parts = append(parts, part)
		store(item)
	}
	head := store(key.SealHead(parts))
	check(f.T, errors.Join(f.Begin(), f.Commit(catalog.Draft{Items: catalog.Sorted(items...)}), f.Close()))
	return head
}

// KeepNames copies the cache of names, and returns what puts that copy in its place.
func (f *Fixture) KeepNames() (putBack func()) {
	kept := f.T.TempDir()
	check(f.T, os.CopyFS(kept, os.DirFS(f.Path(names.CacheDir))))
	return func() {
		check(f.T, errors.Join(os.RemoveAll(f.Path(names.CacheDir)), os.CopyFS(f.Path(names.CacheDir), os.DirFS(kept))))
	}
}

// StoredNames returns the items of the only snapshot that the catalog lists.
func (f *Fixture) StoredNames() (head mesh.ItemID, packs []mesh.ItemID) {
	f.T.Helper()
	if markers := must(archive.FindMarkers(f.Version)); len(markers) != 1 {
		f.T.Fatalf("%d heads are listed", len(markers))
	}
	for _, it := range must(names.Items(f.Archive)) {
		packs = append(packs, it.ID)
	}
	return packs[len(packs)-1], packs[:len(packs)-1]
}

// FileItems counts the items of the catalog, less those of the signed snapshot.
func (f *Fixture) FileItems() int {
	return int(f.Totals().Items) - len(must(names.Items(f.Archive)))
}

// PutNames signs a snapshot in which each file is the only version of its path. Their paths must rise. It lists no item.
func (f *Fixture) PutNames(files ...names.File) {
	check(f.T, names.Change(f.T.Context(), f.Archive, func(e *names.Edit) error {
		check(f.T, e.Update(func(put func(string, []names.File) error) (err error) {
			for _, file := range files {
				err = errors.Join(err, put(file.Path, []names.File{file}))
			}
			return err
		}))
		_, err := e.Commit(f.T.Context(), "test")
		return err
	}))
}
