package archive

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/auditmesh/auditmesh/internal/system/stamp"
)

// A walk lists the files, links and folders under a folder by rising path, which
// is not quite filepath.WalkDir's order: "a.txt" comes before "a/". It holds only
// the names in the folders that it is inside.
type walk struct {
	private             []fs.FileInfo // the archive's folder and key, which must not be published
	skipped, unreadable func(path, why string)
}

// files yields path, and all under it. It reports whether to go on.
func (w *walk) files(path string, info fs.FileInfo, yield func(File) bool) bool {
	stat := info.Sys().(*syscall.Stat_t)
	f := File{Path: path, Mode: uint32(stat.Mode), Modified: info.ModTime().UnixNano()} //nolint:unconvert // it is shorter on macOS
	switch {
	case slices.ContainsFunc(w.private, func(p fs.FileInfo) bool { return os.SameFile(p, info) }):
		w.skipped(path, "it belongs to the archive itself")
	case info.Mode().IsRegular():
		f.Size, f.Stamp, f.Linked = uint64(info.Size()), stamp.Of(info), stat.Nlink > 1
		return yield(f)
	case info.IsDir():
		f.Path = strings.TrimSuffix(path, "/") + "/"
		return yield(f) && w.folder(path, yield)
	case info.Mode().Type() == fs.ModeSymlink:
		var err error
		if f.Link, err = os.Readlink(path); err == nil {
			return yield(f)
		}
		w.unreadable(path, err.Error())
	default:
		w.skipped(path, "it is a device, pipe or socket")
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
