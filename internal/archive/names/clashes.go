package names

import (
	"cmp"
	"slices"
	"strings"
)

// A file or link clashes with whatever there is under its name, as if it
// were a folder. An import can bring that about, and the newer of the
// two then stays current. A link does not clash with what was imported through it.

// leaves follows the current entries by rising path, and keeps the files and links
// that later entries may lie under.
type leaves []File

// above returns the files and links that f lies under, and then takes f in.
func (l *leaves) above(f File) (above []File) {
	if !f.IsCurrent() {
		return nil
	}
	*l = slices.DeleteFunc(*l, func(leaf File) bool { return !strings.HasPrefix(f.Path, leaf.Path) })
	for _, leaf := range *l {
		if strings.HasPrefix(f.Path[len(leaf.Path):], "/") {
			above = append(above, leaf)
		}
	}
	if !f.IsFolder() {
		*l = append(*l, f)
	}
	return above
}

// clashes is above for those that clash with f. Before version 3 it was not
// recorded whether an import went through a link, so such a line clashes with none.
// Nor do two lines of version 1, of which nothing says which is newer: both stay current.
// Nor does an unfinished version clash with a finished one, which hides it.
func (l *leaves) clashes(f File) []File {
	return slices.DeleteFunc(l.above(f), func(leaf File) bool {
		return leaf.Link != "" && (len(leaf.Path) <= f.Through || f.Revision == 0) || leaf.undated() && f.undated() || leaf.Unfinished != f.Unfinished
	})
}

// NoteNoLink records that the lines from before version 3 under an absolute path were not imported through a link there.
func (e *Edit) NoteNoLink(path string) error {
	v := e.View()
	under := func(visit func([]File) error) error { return v.PathsUnder(path, visit) }
	return e.amend(under, func(f *File) error {
		if f.IsCurrent() {
			f.Revision = max(f.Revision, 1)
		}
		return nil
	})
}

// winnerFirst orders two entries that clash. One that is deleted gives way even to an older one, as the joined histories of earlier releases can have.
func winnerFirst(a, b File) int {
	return cmp.Or(falseFirst(a.Deleted != 0, b.Deleted != 0), newestFirst(a, b))
}

// SettleClashes makes an earlier version of the older of any two entries that clash, at, under or above
// an absolute path. It calls displaced for each. That takes a second pass, but only if some clash.
func (e *Edit) SettleClashes(path string, displaced func(path string)) error {
	v := e.View()
	around := func(visit func([]File) error) error { return v.pathsAround(path, visit) }
	var seen leaves
	outdone := map[File]bool{} // for each file or link that clashes, whether something under it is newer
	err := around(eachVersion(func(f File) error {
		for _, leaf := range seen.clashes(f) {
			outdone[leaf] = outdone[leaf] || winnerFirst(f, leaf) <= 0
		}
		return nil
	}))
	if err != nil || len(outdone) == 0 {
		return err
	}
	seen = nil
	return e.amend(around, func(f *File) error {
		replaced := slices.ContainsFunc(seen.clashes(*f), func(leaf File) bool { return winnerFirst(leaf, *f) < 0 })
		if f.IsCurrent() && (replaced || outdone[*f]) {
			f.Earlier = true
			displaced(f.Path)
		}
		return nil
	})
}
