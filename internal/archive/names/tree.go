package names

import (
	"cmp"
	"io"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// A file or link clashes with whatever the manifest has under its name, as if it
// were a folder. Imports and merges can both bring that about, and the newer of the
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
func (l *leaves) clashes(f File) []File {
	return slices.DeleteFunc(l.above(f), func(leaf File) bool {
		return leaf.Link != "" && (len(leaf.Path) <= f.Through || f.Revision == 0) || leaf.undated() && f.undated()
	})
}

// writeWithoutClashes is writeManifest, with the older of any two entries that clash
// made an earlier version. That takes a second pass, but only if some do.
func writeWithoutClashes(a *archive.Archive, out *os.File, revision uint64, fill func(write func(File) error) error) error {
	var seen leaves
	outdone := map[string]bool{} // for each file or link that clashes, whether something under it is newer
	err := WriteManifest(a, out, revision, func(write func(File) error) error {
		return fill(func(f File) error {
			for _, leaf := range seen.clashes(f) {
				outdone[leaf.Path] = outdone[leaf.Path] || newestFirst(f, leaf) <= 0
			}
			return write(f)
		})
	})
	if err != nil || len(outdone) == 0 {
		return err
	}
	first, err := durable.Nameless(a.Dir)
	if err != nil {
		return err
	}
	defer first.Close()
	_, errCopy := io.Copy(first, fromStart(out))
	_, errSeek := out.Seek(0, io.SeekStart)
	if err := cmp.Or(errCopy, errSeek, out.Truncate(0)); err != nil {
		return err
	}
	seen = nil
	return WriteManifest(a, out, revision, func(write func(File) error) error {
		return ReadManifest(a, archive.ManifestFile, fromStart(first), nil, func(f File) error {
			replaced := slices.ContainsFunc(seen.clashes(f), func(leaf File) bool { return newestFirst(leaf, f) < 0 })
			if f.IsCurrent() && (replaced || outdone[f.Path]) {
				if f.Earlier = true; a.Displaced != nil {
					a.Displaced(f.Path)
				}
			}
			return write(f)
		})
	})
}

// fromStart reads a file without moving its offset.
func fromStart(f *os.File) io.Reader { return io.NewSectionReader(f, 0, math.MaxInt64) }

// Tree visits the newest entries at and under an absolute path, as an import of that
// path would find them. So a link inside it hides what was imported through the
// link, and if the path itself is such a link, it gives way to that. A file hides nothing.
func Tree(a *archive.Archive, path string, visit func(File) error) error {
	var seen leaves
	var itself *File
	err := Entries(a, func(f File) error {
		switch {
		case f.Earlier || !Within(f.Path, path):
		case f.Path == path && f.Link != "":
			itself = &f
		case !slices.ContainsFunc(seen.above(f), func(leaf File) bool { return leaf.Link != "" }):
			itself = nil
			return visit(f)
		}
		return nil
	})
	if err != nil || itself == nil {
		return err
	}
	return visit(*itself)
}
