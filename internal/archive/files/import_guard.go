package files

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/names"
)

// A folder that was ever imported as private is not imported in the clear unasked. It is known by its name in the archive,
// by its path without links, and by its inode, which stays when it is renamed or mounted elsewhere. The archive's names have
// those marks for every machine. This folder of the archive keeps its own too, which no stolen key can take away.

// privateFile is the note with those: the group, by mark.
const privateFile = "private-folders.json"

func realPath(path string) string {
	resolved, _ := filepath.EvalSymlinks(path)
	return cmp.Or(resolved, path)
}

// sourceMarks returns the ways to know a folder on disk.
func sourceMarks(folder string) []string { return marksOf(realPath(folder)) }

func marksOf(resolved string) []string {
	if birth := birthOf(resolved); birth != "" {
		return []string{resolved, "inode " + birth}
	}
	return []string{resolved}
}

// A privateNote is what privateFile has for one mark, whose path need not be UTF-8.
type privateNote struct {
	Mark  []byte
	Group string
}

// notePrivate comes before all else, so that a folder is guarded even if its import fails.
func notePrivate(a *archive.Archive, group string, marks []string) error {
	lock, err := a.LockNames()
	if err != nil {
		return err
	}
	defer lock.Close()
	var notes []privateNote
	if _, err := a.ReadNote(privateFile, &notes); err != nil {
		return err
	}
	for _, mark := range marks {
		notes = slices.DeleteFunc(notes, func(n privateNote) bool { return string(n.Mark) == mark })
		notes = append(notes, privateNote{[]byte(mark), group})
	}
	return a.WriteNote(privateFile, notes)
}

// A guard keeps an import in the clear out of private folders.
type guard struct {
	// groups has the group of each mark, unless the user has asked to make such folders public.
	groups map[string]string
	// inUse has the group of each private folder in the archive's names. Nothing else is ever imported there.
	inUse map[string]string
}

func newGuard(a *archive.Archive, edit *names.Edit, public bool) (*guard, error) {
	g := &guard{groups: map[string]string{}, inUse: map[string]string{}}
	var notes []privateNote
	if _, err := a.ReadNote(privateFile, &notes); err != nil {
		return nil, err
	}
	for _, n := range notes {
		g.groups[string(n.Mark)] = n.Group
	}
	for folder, m := range edit.PrivateMarks() {
		for _, mark := range append(m.Sources, folder) {
			g.groups[mark] = m.Group
		}
	}
	for _, folder := range slices.Collect(maps.Keys(g.groups)) {
		if !filepath.IsAbs(folder) {
			continue
		}
		if private, err := edit.View().PrivateFolderOf(folder); err != nil {
			return nil, err
		} else if private == folder {
			g.inUse[folder] = g.groups[folder]
		}
	}
	if public {
		clear(g.groups)
	}
	return g, nil
}

// keepsOut returns why a folder may not be imported in the clear under a name, or nothing. Either may be empty.
func (g *guard) keepsOut(name, resolved string) string {
	if group, found := g.inUse[name]; found {
		return fmt.Sprintf("it is a private folder; import it with --private %s", group)
	}
	if len(g.groups) == 0 {
		return ""
	}
	for _, mark := range append(marksOf(resolved), name) {
		if group, found := g.groups[mark]; found {
			return fmt.Sprintf("it has been imported with --private %s; give that again, or --public if anyone may read it", group)
		}
	}
	return ""
}

// checkRoot fails if what is to be imported under a name is a private folder, or lies in one.
func (g *guard) checkRoot(v names.View, name, root string) error {
	private, err := v.PrivateFolderOf(name)
	if err != nil {
		return err
	} else if private != "" {
		return fmt.Errorf("nothing is imported, since %q is private; import that folder with --private %s", private, cmp.Or(g.inUse[private], "GROUP"))
	}
	for above := name; above != "/"; above = filepath.Dir(above) {
		if why := g.keepsOut(above, ""); why != "" {
			return fmt.Errorf("nothing is imported from %q: %s", above, why)
		}
	}
	for above := realPath(root); above != "/"; above = filepath.Dir(above) {
		if why := g.keepsOut("", above); why != "" {
			return fmt.Errorf("nothing is imported from %q: %s", above, why)
		}
	}
	return nil
}
