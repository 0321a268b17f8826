package files

import (
	"cmp"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"

	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/system/stamp"
	"github.com/auditmesh/auditmesh/internal/system/xattr"
)

// A walk lists the files, links and folders under a folder by rising path, which
// is not quite filepath.WalkDir's order: "a.txt" comes before "a/". It holds only
// the names in the folders that it is inside.
type walk struct {
	root, realRoot string        // the second has its links resolved
	private        []fs.FileInfo // the archive's folder and key, which must not be published
	through        int           // see File.Through
	assumeDeleted  bool          // see Importing
	// skips hears of what is left out on purpose, and problems of what should have been found.
	skips, problems func(path, why string)
	// keepsOut, unless nil, reports whether to leave a path out. It also gets the path without links.
	keepsOut func(path, resolved string, isFolder bool) bool

	trustTimes bool // see Importing
	seen       seen
	sources    sources
	unseen     map[string]bool // paths at or under which the walk may have missed something
	leftOut    map[string]bool // those of them that it does not enter
	lastShort  string          // the last folder that lacked an entry
}

func newWalk(root string) *walk {
	realRoot, _ := filepath.EvalSymlinks(root) // it fails for an open file under /proc, which can be read all the same
	return &walk{
		root: root, realRoot: cmp.Or(realRoot, root), through: len(names.LastLink(root)),
		sources: newSources(), unseen: map[string]bool{}, leftOut: map[string]bool{},
	}
}

// realPath resolves the links in the part of a path that is the walk's root.
func (w *walk) realPath(path string) string { return filepath.Join(w.realRoot, path[len(w.root):]) }

// mountPoints lists the system's mount points, each with the folder of its file system that is mounted there. Tests replace it.
var mountPoints = func() map[string]string {
	list, _ := mountinfo.GetMounts(nil)
	points := make(map[string]string, len(list)) // if there is no list, every File.Mount stays unknown
	for _, m := range list {
		points[m.Mountpoint] = cmp.Or(m.Root, "/")
	}
	return points
}

// mountOf returns the mount point of a path that has no links, or nothing if it is unknown.
func mountOf(mounts map[string]string, path string) string {
	for ; mounts[path] == ""; path = filepath.Dir(path) {
		if path == filepath.Dir(path) {
			return ""
		}
	}
	return path
}

func (w *walk) unreadable(path, why string) {
	w.unseen[filepath.Clean(path)] = true
	w.problems(path, why)
}

// files yields path, and all under it. It reports whether to go on.
func (w *walk) files(path string, info fs.FileInfo, yield func(names.File) bool) bool {
	if w.isLeftOut(path) {
		return true
	}
	_, mode, links := statOf(info)
	resolved := w.realPath(path)
	f := names.File{Path: path, Mode: mode, Mount: mountOf(w.sources.mounts, resolved), Through: w.through}
	f.SetModTime(info.ModTime())
	switch {
	case slices.ContainsFunc(w.private, func(p fs.FileInfo) bool { return os.SameFile(p, info) }):
		w.skips(path, "it belongs to the archive itself")
	case w.keepsOut != nil && w.keepsOut(path, resolved, info.IsDir()):
		w.unseen[path] = true
	case info.Mode().IsRegular():
		f.Size, f.Stamp, f.Linked = uint64(info.Size()), stamp.Of(path, info), links > 1
		w.describeVolume(&f, resolved, deviceOf(resolved, info))
		return !w.readExtras(&f) || yield(f)
	case info.IsDir() && isLocked(resolved):
		w.unreadable(path, "it is encrypted by its file system, and locked; unlock it")
	case info.IsDir():
		f.Path, f.Stamp = strings.TrimSuffix(path, "/")+"/", w.sources.at(resolved).stamp()
		return (!w.readExtras(&f) || yield(f)) && w.folder(path, yield)
	case info.Mode().Type() == fs.ModeSymlink:
		var err error
		if f.Link, err = os.Readlink(path); err == nil {
			return yield(f)
		}
		w.unreadable(path, err.Error())
	default:
		w.skips(path, "it is a device, pipe or socket")
	}
	return true
}

// describeVolume records a file's volume, and whether its stamp can be trusted to show a change.
func (w *walk) describeVolume(f *names.File, resolved string, device uint64) {
	v, mount := w.sources.volumeOf(resolved, device), w.sources.at(cmp.Or(f.Mount, "/"))
	f.Unsettled = v.inMemory || v.id == "" && !w.trustTimes
	f.SetDevice(v.number(device), mount.number(mount.device))
}

// The extended attributes in which Linux keeps access control lists.
const (
	AccessACL  = "system.posix_acl_access"
	DefaultACL = "system.posix_acl_default"
	// maxAttribute is the most that Linux allows an attribute to hold.
	maxAttribute = 64 << 10
)

// readExtras gives f its access control lists and extended attributes, and reports whether to import it.
func (w *walk) readExtras(f *names.File) bool {
	listed := readAttributes(f)
	var errAccess, errDefault error
	if f.ACL, errAccess = ReadACL(f.Path, AccessACL); f.IsFolder() {
		f.DefaultACL, errDefault = ReadACL(f.Path, DefaultACL)
	}
	switch err := cmp.Or(errAccess, errDefault); {
	case err == nil:
	case listed:
		w.unreadable(f.Path, "its access control list: "+err.Error())
		return false
	default: // the disk gives no attribute at all, and the contents are imported all the same
		f.Mode &^= 0o070 // these may be the mask of a list, and no grant to the group
		f.AttributesLeft += "; any access control list is lost too, so its group gets no permissions"
	}
	return true
}

// ReadACL returns an attribute in hex, or nothing if the file or its system has none.
func ReadACL(path, attribute string) (string, error) {
	_, err := xattr.Get(path, attribute, nil)
	if errors.Is(err, xattr.ErrAbsent) || errors.Is(err, errors.ErrUnsupported) {
		return "", nil
	}
	value := make([]byte, maxAttribute)
	n, err := xattr.Get(path, attribute, value)
	return hex.EncodeToString(value[:max(n, 0)]), err
}

func (w *walk) folder(dir string, yield func(names.File) bool) bool {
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
