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

	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/system/stamp"
	"github.com/auditmesh/auditmesh/internal/system/xattr"
)

// A walk lists the files, links and folders under a folder by rising path, which
// is not quite filepath.WalkDir's order: "a.txt" comes before "a/". It holds only
// the names in the folders that it is inside.
type walk struct {
	root, realRoot string        // the second has its links resolved, or is empty if that fails
	private        []fs.FileInfo // the archive's folder and key, which must not be published
	through        int           // see File.Through
	assumeDeleted  bool          // see Importing
	// skips hears of what is left out on purpose, and problems of what should have been found.
	skips, problems func(path, why string)

	inMemory    map[uint64]bool // by device
	mounts      map[string]bool // the mount points
	emptyMounts map[string]bool // for some of them, whether they are empty
	unseen      map[string]bool // paths at or under which the walk may have missed something
	doubted     map[string]bool // folders that were reported as unmounted
	lastShort   string          // the last folder that lacked an entry

	disks     map[string]disk       // by mount point
	accepted  map[diskChange]string // the last folder whose files showed that a change is harmless
	otherDisk string                // the last folder that was left out, since another disk is there
}

func newWalk(root string) *walk {
	realRoot, _ := filepath.EvalSymlinks(root)
	return &walk{
		root: root, realRoot: realRoot, through: len(names.LastLink(root)),
		inMemory: map[uint64]bool{}, unseen: map[string]bool{}, doubted: map[string]bool{}, accepted: map[diskChange]string{},
	}
}

func (w *walk) unreadable(path, why string) {
	w.unseen[filepath.Clean(path)] = true
	w.problems(path, why)
}

// files yields path, and all under it. It reports whether to go on.
func (w *walk) files(path string, info fs.FileInfo, yield func(names.File) bool) bool {
	device, mode, links := statOf(info)
	if _, known := w.inMemory[device]; !known && info.Mode().Type() != fs.ModeSymlink { // InMemory would follow a link
		w.inMemory[device] = InMemory(path)
		w.readMounts() // the walk may just have made an automounter mount the device
	}
	f := names.File{Path: path, Mode: mode, Mount: w.mountOf(path), Through: w.through}
	f.SetModTime(info.ModTime())
	switch {
	case slices.ContainsFunc(w.private, func(p fs.FileInfo) bool { return os.SameFile(p, info) }):
		w.skips(path, "it belongs to the archive itself")
	case info.Mode().IsRegular():
		f.Size, f.Stamp, f.Unsettled = uint64(info.Size()), stamp.Of(path, info), w.inMemory[device]
		f.Linked = links > 1
		f.SetDevice(device, w.diskOf(f.Mount).device)
		return !w.readExtras(&f) || yield(f)
	case info.IsDir():
		f.Path, f.Stamp = strings.TrimSuffix(path, "/")+"/", w.diskOf(f.Mount).stamp
		f.Device = w.diskOf(f.Mount).folderMark(path)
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
		case w.isOnOtherDisk(path):
			return true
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
