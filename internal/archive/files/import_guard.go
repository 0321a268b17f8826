package files

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/auditmesh/auditmesh/internal/archive/guard"
	"github.com/auditmesh/auditmesh/internal/archive/names"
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
	return whyPrivate(cmp.Or(group, g.marked.GroupOfName(name)))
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
		return fmt.Errorf("nothing is imported from %q: %s", folder, whyPrivate(group))
	}
	return nil
}
