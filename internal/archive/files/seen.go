package files

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/names"
)

// seenFile is the note in which an archive's folder keeps what its own imports have found. It is not stored in the mesh.
const seenFile = "imports-seen.json"

// seen has, for each value of File.Imported, the roots under which an import by this folder has found such entries.
//
// Two machines that were made from one disk image have the same volume, and perhaps the same name and keys.
// A file that only one has ever had looks deleted to the other. So a folder marks as deleted only what it has seen itself.
type seen map[int64][]string

func loadSeen(a *archive.Archive) seen {
	s := seen{}
	if _, err := a.ReadNote(seenFile, &s); err != nil || s == nil { // without it, an import asks once more
		return seen{}
	}
	return s
}

func (s seen) has(f names.File) bool {
	return slices.ContainsFunc(s[f.Imported], func(root string) bool { return names.Within(f.Path, root) })
}

// add takes the times of import of the entries that were found under root, and reports whether any is new.
func (s seen) add(root string, times map[int64]bool) (grown bool) {
	for imported := range times {
		if !s.has(names.File{Path: root, Imported: imported}) {
			s[imported], grown = append(s[imported], root), true
		}
	}
	return grown
}

// ImportedElsewhere returns a function that reports whether only another folder of the archive has found a version.
// In a folder that has imported nothing, such as one that was just recovered, it never does.
func ImportedElsewhere(a *archive.Archive) func(names.File) bool {
	s := loadSeen(a)
	return func(f names.File) bool { return len(s) > 0 && !f.Unfinished && !s.has(f) }
}

// ImportedHere returns a function that reports whether this folder of the archive has itself found a version.
func ImportedHere(a *archive.Archive) func(names.File) bool {
	s := loadSeen(a)
	return func(f names.File) bool { return f.Unfinished || s.has(f) }
}
