package archive

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
)

// A walk lists the regular files under a folder by rising path, which is not
// quite filepath.WalkDir's order: "a.txt" comes before "a/b". It holds only the
// names in the folders that it is inside.
type walk struct {
	private             []fs.FileInfo // the archive's folder and key, which must not be published
	skipped, unreadable func(path, why string)
}

// files yields path if it is a file, or all under it. It reports whether to go on.
func (w *walk) files(path string, info fs.FileInfo, yield func(File) bool) bool {
	switch {
	case slices.ContainsFunc(w.private, func(p fs.FileInfo) bool { return os.SameFile(p, info) }):
		w.skipped(path, "it belongs to the archive itself")
	case info.Mode().IsRegular():
		return yield(File{Path: path, Size: uint64(info.Size()), Modified: info.ModTime().UnixNano()})
	case info.IsDir():
		return w.folder(path, yield)
	default:
		w.skipped(path, "it is a link or special file")
	}
	return true
}

func (w *walk) folder(dir string, yield func(File) bool) bool {
	names, err := sortedNames(dir)
	if err != nil {
		w.unreadable(dir, err.Error())
	}
	for _, name := range names {
		name, wasDir := strings.CutSuffix(name, "/")
		path := strings.TrimSuffix(dir, "/") + "/" + name
		switch info, err := os.Lstat(path); {
		case err != nil:
			w.unreadable(path, err.Error())
		case info.IsDir() != wasDir:
			w.unreadable(path, "it was replaced during the import")
		case !w.files(path, info, yield):
			return false
		}
	}
	return true
}

// sortedNames lists as much of a folder as it can, with a slash after each subfolder.
func sortedNames(dir string) (names []string, err error) {
	f, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	for err == nil {
		var entries []fs.DirEntry
		entries, err = f.ReadDir(1024)
		for _, entry := range entries {
			if names = append(names, entry.Name()); entry.IsDir() {
				names[len(names)-1] += "/"
			}
		}
	}
	if slices.Sort(names); errors.Is(err, io.EOF) {
		err = nil
	}
	return names, err
}
