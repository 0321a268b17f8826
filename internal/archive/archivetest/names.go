package archivetest

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/sealed"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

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

// UseManifest makes the folder one of an earlier release, which has a manifest in place of its snapshots.
func (f *Fixture) UseManifest(text []byte) {
	check(f.T, f.Begin())
	var d catalog.Draft
	for kind := uint8(catalog.FirstRecordKind); kind > 0; kind++ {
		check(f.T, f.Version.Records(kind, nil, func(id catalog.RecordID, _ []byte) error {
			if names.IsRecord(kind) {
				d.SetRecord(catalog.RecordKey{Kind: kind, ID: id}, nil)
			}
			return nil
		}))
	}
	if len(d.Records) > 0 {
		check(f.T, f.Commit(d))
	}
	check(f.T, errors.Join(f.Close(), os.RemoveAll(f.Path(names.CacheDir)), os.WriteFile(f.Path(archive.ManifestFile), text, 0o600)))
}

// LargeNames makes every edit too large for a change to carry, and its tree one of many small nodes and packs. The test must not be parallel.
func LargeNames(t *testing.T) {
	carried, node, pack := names.MaxCarried, nametree.NodeSize, nametree.PackSize
	t.Cleanup(func() { names.MaxCarried, nametree.NodeSize, nametree.PackSize = carried, node, pack })
	names.MaxCarried, nametree.NodeSize, nametree.PackSize = 0, 512, 2048
}

// StoredPacks returns the packs of the names that the catalog lists for providers to hold.
func (f *Fixture) StoredPacks() (packs []mesh.ItemID) {
	for _, it := range must(names.Items(f.Archive)) {
		packs = append(packs, it.ID)
	}
	return packs
}

// FileItems counts the items of the catalog, less the packs of the names.
func (f *Fixture) FileItems() int { return int(f.Totals().Items) - len(f.StoredPacks()) }

// Hide takes an item's copies from all providers, until the returned function is called.
func (f *Fixture) Hide(id mesh.ItemID) (putBack func()) {
	var hidden []string
	for p := range f.Hosts {
		if path := f.CopyPath(mesh.ProviderID(p), id); os.Rename(path, path+".hidden") == nil {
			hidden = append(hidden, path)
		}
	}
	return func() {
		for _, path := range hidden {
			check(f.T, os.Rename(path+".hidden", path))
		}
	}
}

// UnderOldRules signs some changes under the last release's rules, and then returns to today's. The archive must not be founded.
func (f *Fixture) UnderOldRules(changes ...catalog.Draft) {
	today, old := f.Version.Charter(), *f.Version.Charter()
	old.Params.Rules, old.Fields = 6, mesh.Charter{}.Fields
	check(f.T, f.Begin())
	for _, d := range slices.Concat([]catalog.Draft{{Charter: &old}}, changes, []catalog.Draft{{Charter: today}}) {
		check(f.T, f.Sign(d))
	}
	check(f.T, f.Close())
}
