package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive/guard"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
)

func realPath(path string) string {
	resolved, _ := filepath.EvalSymlinks(path)
	return cmp.Or(resolved, path)
}

// An importGuard keeps an import in the clear out of private folders.
type importGuard struct {
	// marked knows none if the user has asked to make such folders public.
	marked *guard.Guard
	// inUse has the group of each private folder in the archive's names. Nothing else is ever imported there.
	inUse map[string]string
}

func newGuard(edit *names.Edit, public bool) (_ *importGuard, err error) {
	g := &importGuard{marked: new(guard.Guard), inUse: map[string]string{}}
	for folder, m := range edit.PrivateMarks() {
		if private, err := edit.View().PrivateFolderOf(folder); err != nil {
			return nil, err
		} else if private == folder {
			g.inUse[folder] = m.Group
		}
	}
	if !public {
		g.marked, err = edit.Guard()
	}
	return g, err
}

// keepsOut returns why something may not be imported in the clear under a name, or nothing. The folders above it may be.
func (g *importGuard) keepsOut(name, resolved string, isFolder bool) string {
	group := g.marked.GroupAt(resolved, isFolder)
	if !isFolder {
		return whyPrivate(group)
	}
	if group, found := g.inUse[name]; found {
		return fmt.Sprintf("it is a private folder; import it with --private %s", group)
	}
	if group != "" {
		return g.whyMarked(resolved, group)
	}
	return whyPrivate(g.marked.GroupOfName(name))
}

func (g *importGuard) whyMarked(resolved, group string) string {
	if other := g.marked.MountedIn(resolved); other != "" {
		return fmt.Sprintf("a mount makes it the same folder as %q, which is private for group %s; unmount that, or import this folder alone with --public if anyone may read it", other, group)
	}
	return whyPrivate(group)
}

func whyPrivate(group string) string {
	if group == "" {
		return ""
	}
	return fmt.Sprintf("it has been imported with --private %s; give that again, or --public if anyone may read it", group)
}

// checkRoot fails if what is to be imported under a name is a private folder, or lies in one.
func (g *importGuard) checkRoot(v names.View, name, root string) error {
	private, err := v.PrivateFolderOf(name)
	if err != nil {
		return err
	} else if private != "" {
		return fmt.Errorf("nothing is imported, since %q is private; import that folder with --private %s", private, cmp.Or(g.inUse[private], "GROUP"))
	}
	for above := name; above != "/"; above = filepath.Dir(above) {
		if group := g.marked.GroupOfName(above); group != "" {
			return fmt.Errorf("nothing is imported from %q: %s", above, whyPrivate(group))
		}
	}
	if folder, group := g.marked.Around(root); group != "" {
		return fmt.Errorf("nothing is imported from %q: %s", folder, g.whyMarked(folder, group))
	}
	return nil
}

// checkNothingPlainWaits fails if an import in the clear has listed a file of a folder that is to become private, and the
// file is not stored yet. It reads all names, so it is for a folder's first import. Those under its own name stop that anyway.
// It only spares the user a surprise: place.Originals refuses such files too, whatever path they came by.
func (im *importer) checkNothingPlainWaits(ctx context.Context, v names.View, root string) error {
	resolved, version := guard.Resolve(root), im.archive.Version
	isIn := func(path, folder string) bool { return strings.HasPrefix(path, strings.TrimSuffix(folder, "/")+"/") }
	err := v.Under("/", func(f names.File) error {
		if !f.IsRegular() || f.Private || f.Dropped || f.Size == 0 || isIn(f.Path, im.name) {
			return ctx.Err()
		}
		path := f.LocalPath(im.archive)
		if !isIn(path, root) && !isIn(path, resolved) && (f.Through == 0 || !isIn(guard.Resolve(path), resolved)) {
			return ctx.Err()
		}
		item, listed, err := version.Item(f.ID)
		if err != nil || !listed || len(item.Holders) > 0 {
			return err
		}
		if layouts, err := stripe.Layouts(version, f.ID, f.Size); err != nil || len(layouts) > 0 {
			return err
		}
		return fmt.Errorf("nothing is imported, since the archive has %q in the clear, and it waits to be uploaded for anyone to read; first drop that import with 'auditmesh archive drop'", f.Path)
	})
	if errors.Is(err, nametree.ErrDamaged) { // place cannot find the files of those names either
		return nil
	}
	return err
}
