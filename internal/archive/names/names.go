package names

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// lookUp returns what each name stands for: an ID as a File with no path, and a
// path as its current files and links, of which the first is the one to read.
func (v View) lookUp(names []string) ([]File, error) {
	files, wanted := make([][]File, len(names)), map[string][]int{}
	for i, name := range names {
		if id, notID := mesh.ParseItemID(name); notID == nil {
			files[i] = []File{{ID: id}}
			continue
		}
		path, err := Absolute(name)
		if err != nil {
			return nil, err
		}
		wanted[path] = append(wanted[path], i)
	}
	err := v.each(slices.Sorted(maps.Keys(wanted)), func(versions []File) error {
		if current := Current(versions); len(current) > 0 && !current[0].IsFolder() {
			for _, i := range wanted[current[0].Path] {
				files[i] = current
			}
			delete(wanted, current[0].Path)
		}
		return nil
	})
	if err != nil || len(wanted) == 0 {
		return slices.Concat(files...), err
	}
	path := slices.Min(slices.Collect(maps.Keys(wanted)))
	advice := "'auditmesh archive files --all' lists them"
	_ = v.each([]string{path + "/"}, func([]File) error {
		advice = "it is a folder, which 'restore' and 'archive drop --recursive' take"
		return nil
	})
	if folder, _ := v.PrivateFolderOf(path); folder != "" && folder != path && v.private == nil {
		return nil, fmt.Errorf("%q lies in a private folder, whose names this command does not read; 'auditmesh archive files --member-key' gives the IDs of its items", path)
	}
	return nil, fmt.Errorf("%q is neither an item ID nor the path of an imported file; %s", names[wanted[path][0]], advice)
}

// lookUpFolders visits what each name stands for: an ID as a File with no path, and a path as every version at and under it.
func (v View) lookUpFolders(names []string, visit func(File) error) error {
	for _, name := range names {
		id, notID := mesh.ParseItemID(name)
		path, err := Absolute(name)
		found := notID == nil
		switch {
		case found:
			err = visit(File{ID: id})
		case err == nil:
			err = v.Under(path, func(f File) error { found = true; return visit(f) })
		}
		if err != nil {
			return err
		} else if !found {
			return fmt.Errorf("nothing was imported under %q; 'auditmesh archive files --all' lists what was", name)
		}
	}
	return nil
}

// FileAt returns the file at a path, which may lie in a private folder.
func FileAt(a *archive.Archive, o *Opener, path string) (f File, err error) {
	err = Read(a, Newest, func(v View) error {
		var closed error
		files, err := v.WithPrivate(o, func(folder string, why error) { closed = fmt.Errorf("%q: %w", folder, why) }).lookUp([]string{path})
		if err := cmp.Or(closed, err); err != nil {
			return err
		}
		if f = files[0]; !f.IsRegular() {
			return errLink(f)
		}
		return nil
	})
	return f, err
}

func errLink(f File) error { return fmt.Errorf("%q is a link to %q, and no item", f.Path, f.Link) }

// Resolve turns item IDs, and paths of imported files, into distinct IDs.
func Resolve(a *archive.Archive, names ...string) (ids []mesh.ItemID, err error) {
	err = Read(a, Newest, func(v View) (err error) { ids, err = v.Resolve(names...); return err })
	return ids, err
}

// Resolve is the function of that name for one snapshot.
func (v View) Resolve(names ...string) (ids []mesh.ItemID, err error) {
	files, err := v.lookUp(names)
	if err != nil {
		return nil, err
	}
	seen, resolved := map[mesh.ItemID]bool{}, map[string]bool{}
	for _, f := range files {
		if resolved[f.Path] {
			continue
		}
		if resolved[f.Path] = f.Path != ""; !f.IsRegular() {
			return nil, errLink(f)
		}
		if !seen[f.ID] {
			ids, seen[f.ID] = append(ids, f.ID), true
		}
	}
	return ids, nil
}
