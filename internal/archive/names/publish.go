package names

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A publication is the part of a head that describes the published names. They are a tree in
// a log of their own, which has nothing of any other name.
type publication struct {
	revision uint64 // of the last edit to it
	// folders has the imported folder behind each public name.
	folders map[string]string
	nametree.PublicHead
}

// items returns the packs of the published names, and then their head.
func (p publication) items() nametree.Packs {
	if len(p.folders) == 0 {
		return nil
	}
	item := p.Encode()
	return slices.Concat(p.Packs, nametree.Packs{{ID: content.ID(item), Size: uint64(len(item))}})
}

// Published says what Publish did.
type Published struct {
	Name    string `json:"name"`
	Files   uint64 `json:"files"`
	Changed uint64 `json:"changed"` // paths that were added, replaced or removed
	NamesKept
}

// Publish makes public the files that restore would give for a folder, under a name, or the folder's own
// if that is empty. Later imports change nothing until it is called again. A drop takes its names out.
func Publish(ctx context.Context, a *archive.Archive, folder, name string) (*Published, error) {
	folder, err := Absolute(folder)
	if err != nil {
		return nil, err
	}
	got := &Published{Name: cmp.Or(name, filepath.Base(folder))}
	if strings.Contains(got.Name, "/") || got.Name == "." || got.Name == ".." {
		return nil, fmt.Errorf("%q cannot be a public name, which must be like that of one folder; give another with --as", got.Name)
	}
	return got, Change(ctx, a, func(e *Edit) error {
		if err := e.publish(ctx, folder, got); err != nil {
			return err
		}
		_, err := e.Commit(ctx, "publish "+folder)
		return err
	})
}

func (e *Edit) publish(ctx context.Context, folder string, got *Published) (err error) {
	if other, taken := e.next.public.folders[got.Name]; taken && other != folder {
		return fmt.Errorf("%q is published as %q already; unpublish that, or give another name with --as", other, got.Name)
	}
	files := func(visit func([]File) error) error { return e.publicFiles(ctx, folder, got, visit) }
	got.Changed, err = e.setPublic(got.Name, folder, files)
	return err
}

// publicFiles visits the files to publish, by their public paths, and counts them.
func (e *Edit) publicFiles(ctx context.Context, folder string, got *Published, visit func([]File) error) error {
	prefix := strings.TrimSuffix(folder, "/") + "/"
	err := e.View().publishable(folder, func(f File) error {
		if Holders(e.archive, f.ID) == 0 {
			return fmt.Errorf("no provider holds %q yet, so nobody could read it; run 'auditmesh archive place' first", f.Path)
		}
		got.Files++
		e.archive.Progress(got.Files, 0)
		f.Path = got.Name + "/" + f.Path[len(prefix):]
		return cmp.Or(ctx.Err(), visit([]File{f}))
	})
	if err == nil && got.Files == 0 {
		err = fmt.Errorf("no file was imported inside %s; 'auditmesh archive files' lists what was", folder)
	}
	return err
}

// Unpublish takes a public name away. Whoever has read its paths still knows them.
// It may be repeated, so that the caller can finish storing the edit.
func Unpublish(ctx context.Context, a *archive.Archive, name string) (*Published, error) {
	got := &Published{Name: name}
	return got, Change(ctx, a, func(e *Edit) (err error) {
		if _, published := e.next.public.folders[name]; !published {
			if repeats, err := e.repeatsUnpublish(name); repeats || err != nil {
				return err
			}
			return fmt.Errorf("nothing is published as %q; 'auditmesh archive published' lists what is", name)
		}
		if got.Changed, err = e.setPublic(name, "", func(func([]File) error) error { return nil }); err != nil {
			return err
		}
		if len(e.next.public.folders) == 0 { // readers need nothing uploaded for that
			pointers, err := e.from.pointAt(e.next.public)
			if e.drop = pointers.Drop; err != nil {
				return err
			}
		}
		_, err = e.Commit(ctx, "unpublish "+name)
		return err
	})
}

// publishNothing is for an edit that lacks the newest published names. Older ones may have paths that were taken back since.
func (e *Edit) publishNothing() {
	e.next.public = publication{revision: e.Revision()}
	e.archive.Warn("the newest published names are lost, so nothing is published now; run 'archive publish' for each folder that should be")
}

// setPublic makes a public name stand for a folder and its files, or for nothing. It counts the paths that change.
func (e *Edit) setPublic(name, folder string, files func(visit func([]File) error) error) (changed uint64, err error) {
	if err := knowsAllNames(e.archive); err != nil {
		return 0, err
	}
	folders := map[string]string{}
	maps.Copy(folders, e.next.public.folders)
	if folders[name] = folder; folder == "" {
		delete(folders, name)
	}
	err = e.editPublic(folders, func(old nametree.Tree, put func(string, []byte) error) error {
		published := func(visit func([]File) error) error {
			return old.ScanPrefix(name+"/", func(path string, value []byte) error {
				p, err := nametree.DecodePublicFile(value)
				return cmp.Or(err, visit([]File{{Path: path, ID: p.ID, Size: p.Size, ModifiedSeconds: p.Modified.Unix()}}))
			})
		}
		return PairPaths(published, files, func(was, is []File) error {
			if bytes.Equal(publicValue(was), publicValue(is)) {
				return nil
			}
			changed++
			return put(append(was, is...)[0].Path, publicValue(is))
		})
	})
	return changed, err
}

func publicValue(versions []File) []byte {
	if versions == nil {
		return nil
	}
	return nametree.PublicFile{ID: versions[0].ID, Size: versions[0].Size, Modified: versions[0].ModTime()}.Encode()
}

// editPublic changes the public tree and its list of folders, and writes their items to the cache.
func (e *Edit) editPublic(folders map[string]string, fill func(old nametree.Tree, put func(string, []byte) error) error) error {
	a, p := e.archive, &e.next.public
	read, closeLog := cachedLog(a, p.Packs)
	defer closeLog()
	log, err := newTail(a, p.Packs, read)
	if err != nil {
		return err
	}
	defer log.file.Close()
	old := nametree.Tree{Root: p.Root, Read: log.read, Cache: new(nametree.Cache)}
	root, err := old.Edit(log.append, func(put func(string, []byte) error) error { return fill(old, put) })
	if err != nil || root == p.Root && maps.Equal(folders, p.folders) {
		return err
	}
	e.changed = true
	if *p = (publication{revision: e.Revision(), folders: folders}); len(folders) == 0 {
		return nil
	}
	p.Root = root
	if p.Packs, err = log.save(a); err == nil {
		_, err = cacheNewItem(a, p.Encode())
	}
	return err
}

// withdraw takes dropped versions out of the published names. A path goes with
// its current version, or with the one that was published.
func (e *Edit) withdraw(dropped []File) error {
	byPublicPath := map[string][]File{}
	for name, folder := range e.next.public.folders {
		for _, f := range dropped {
			if rest, inside := strings.CutPrefix(f.Path, strings.TrimSuffix(folder, "/")+"/"); inside {
				byPublicPath[name+"/"+rest] = append(byPublicPath[name+"/"+rest], f)
			}
		}
	}
	if len(byPublicPath) == 0 {
		return nil
	}
	return e.editPublic(e.next.public.folders, func(old nametree.Tree, put func(string, []byte) error) error {
		for _, path := range slices.Sorted(maps.Keys(byPublicPath)) {
			value, err := old.Get(path)
			published, absent := nametree.DecodePublicFile(value)
			if err == nil && absent == nil && slices.ContainsFunc(byPublicPath[path], func(f File) bool { return f.IsCurrent() || f.ID == published.ID }) {
				err = put(path, nil)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// pointAt returns the change that points the catalog at some published names. It may be empty.
func (s *state) pointAt(public publication) (d catalog.Draft, err error) {
	var want mesh.ItemID
	if items := public.items(); len(items) > 0 {
		want = items[len(items)-1].ID
	}
	free := 0
	for set := range nametree.PointerSets {
		var sizes [nametree.PointerWords]uint64
		for word := range sizes {
			it, listed, err := s.archive.Version.Item(nametree.PointerID(set, word))
			if err != nil {
				return d, err
			} else if listed {
				sizes[word], d.Drop, free = it.Size, append(d.Drop, it.ID), 1-set
			}
		}
		if sizes[0] > 0 && nametree.PointedAt(sizes) == want {
			return catalog.Draft{}, nil
		}
	}
	if want != (mesh.ItemID{}) {
		d.Items = catalog.Sorted(nametree.PointerTo(free, want)...)
	}
	return d, nil
}
