// Package jobfs is the file system of a job that has a manifest. It lives in memory, and makes no call to the host's.
//
//	/in     the manifest's files, read-only
//	/input  the job's input, read-only
//	/tmp    scratch space
//	/out    files for the client
//
// Every answer here can reach a job's output, and an auditor that got another would convict an honest
// provider. So none may ever change: a change needs a new required field in the manifest. Folders are
// listed by name, inodes are numbered as they are made, and there are no links. All times are 0 unless the manifest has job.StartField.
package jobfs

import (
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"

	wasi "github.com/tetratelabs/wazero/experimental/sys"
	"github.com/tetratelabs/wazero/sys"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/job/volume"
)

// maxOpenFiles keeps a module from using up its host's memory with descriptors.
const maxOpenFiles = 1024

// Overflow says which limit a job's files have passed. FS panics with it, which ends the job:
// the engine has no error number for a full disk, and a module might ignore one.
type Overflow string

func (o Overflow) Error() string { return string(o) }

// FS is the file system of one job. It is not safe for concurrent use.
type FS struct {
	root, out *node
	// read fills p from the job's volume.
	read func(p []byte, offset int64)
	// now reads the job's clock. It is nil if files have no times.
	now func() int64

	inodes      sys.Inode
	open        int
	made        int // files and folders of the job's own that still exist
	used, quota int64
	refusal     string
}

// New returns the file system that a job begins with. read must fill p from its volume, or panic.
// now gives the job's time in nanoseconds since 1970, and a later one at each call.
func New(j job.Job, m *job.Manifest, read func(p []byte, offset int64), now func() int64) *FS {
	f := &FS{root: &node{inode: 1, isFolder: true}, inodes: 1, read: read, quota: int64(m.DiskBytes)}
	in := f.add(f.root, "in", &node{isFolder: true})
	f.out = f.add(f.root, "out", &node{isFolder: true, writable: true})
	f.add(f.root, "tmp", &node{isFolder: true, writable: true})
	if j.HasInput() {
		f.add(f.root, "input", &node{size: int64(j.InputSize)})
	}
	layout := volume.LayoutOf(j, m)
	for i, file := range m.Files {
		f.mount(in, file.Path, &node{size: int64(file.Size), start: layout.Files[i]})
	}
	emptyFolders, _ := job.EmptyFoldersField.Get(m.Fields)
	for _, name := range emptyFolders {
		f.mount(in, name, &node{isFolder: true})
	}
	if start, dated := job.StartField.Get(m.Fields); dated {
		f.now = now
		f.root.dateTree(int64(start) - int64(f.inodes))
	}
	return f
}

// mount adds a read-only node under a folder, with the folders on its path.
func (f *FS) mount(folder *node, name string, n *node) {
	names := strings.Split(name, "/")
	for _, name := range names[:len(names)-1] {
		if folder.child(name) == nil {
			f.add(folder, name, &node{isFolder: true})
		}
		folder = folder.child(name)
	}
	f.add(folder, names[len(names)-1], n)
}

func (f *FS) add(folder *node, name string, n *node) *node {
	f.inodes++
	n.inode = f.inodes
	folder.adopt(name, n)
	return n
}

// Refusal says why the last change was refused, of those that an ordinary file system allows. It is empty if none was.
func (f *FS) Refusal() string { return f.refusal }

func (f *FS) refuse(errno wasi.Errno, name, why string) wasi.Errno {
	f.refusal = fmt.Sprintf("%.200q: %s", path.Clean("/"+name), why)
	return errno
}

func (f *FS) readOnly(name string) wasi.Errno {
	return f.refuse(wasi.EROFS, name, "a job can write only inside /tmp and /out")
}

// Out returns the files under /out, by path. It fails with an Overflow if moving a folder has made a path too long.
func (f *FS) Out() (files []job.OutFile, err error) {
	var walk func(prefix string, folder *node)
	walk = func(prefix string, folder *node) {
		for _, n := range folder.children {
			switch p := prefix + n.name; {
			case len(p) > job.MaxPathBytes:
				err = Overflow(fmt.Sprintf("a path under /out is over the limit of %d bytes", job.MaxPathBytes))
			case n.isFolder:
				walk(p+"/", n)
			default:
				files = append(files, job.OutFile{Path: p, Content: io.NewSectionReader(n, 0, n.size)})
			}
		}
	}
	walk("", f.out)
	slices.SortFunc(files, func(a, b job.OutFile) int { return strings.Compare(a.Path, b.Path) })
	return files, err
}

func (f *FS) overQuota() Overflow {
	return Overflow(fmt.Sprintf("the files in /tmp and /out passed the quota of %d bytes", f.quota))
}

// charge counts nothing that it refuses, so that closing a stopped job's files cannot panic again.
func (f *FS) charge(bytes int64) {
	if f.used+bytes > f.quota {
		panic(f.overQuota())
	}
	f.used += bytes
}

// resize takes any size that is not negative.
func (f *FS) resize(n *node, size int64) {
	if size > f.quota {
		panic(f.overQuota())
	}
	f.charge((pagesFor(size) - pagesFor(n.size)) * pageBytes)
	n.resize(size)
}

// release gives back a node's share of the quota, once it is both removed and closed.
func (f *FS) release(n *node) {
	if n.writable && n.parent == nil && n.opened == 0 {
		f.resize(n, 0)
		f.charge(-nodeBytes)
		f.made--
	}
}

// A place is where a path leads.
type place struct {
	path   string // as the job gave it
	folder *node  // nil for the root
	name   string
	node   *node // nil if there is none yet
}

func (f *FS) locate(name string) (place, wasi.Errno) {
	p, clean := place{path: name, node: f.root}, path.Clean("/" + name)[1:]
	if clean == "" {
		return p, 0
	}
	if len(clean) > job.MaxPathBytes {
		return p, wasi.ENAMETOOLONG
	}
	for p.name = range strings.SplitSeq(clean, "/") {
		switch p.folder = p.node; {
		case p.folder == nil:
			return p, wasi.ENOENT
		case !p.folder.isFolder:
			return p, wasi.ENOTDIR
		}
		p.node = p.folder.child(p.name)
	}
	if p.node != nil && !p.node.isFolder && strings.HasSuffix(name, "/") {
		return p, wasi.ENOTDIR
	}
	return p, 0
}

// find is locate for a path that must exist.
func (f *FS) find(name string) (place, wasi.Errno) {
	p, errno := f.locate(name)
	if errno == 0 && p.node == nil {
		return p, wasi.ENOENT
	}
	return p, errno
}

// mayChange tests whether a place may be filled or emptied.
func (f *FS) mayChange(p place) wasi.Errno {
	switch {
	case p.folder == nil || !p.folder.writable:
		return f.readOnly(p.path)
	case len(p.name) > job.MaxNameBytes:
		return wasi.ENAMETOOLONG
	case job.CheckPath(p.name) != nil:
		return f.refuse(wasi.EINVAL, p.path, "a name must be UTF-8, with no backslash or control character")
	}
	return 0
}

func (f *FS) create(p place, isFolder bool) (*node, wasi.Errno) {
	if errno := f.mayChange(p); errno != 0 {
		return nil, errno
	}
	if f.made++; f.made > job.MaxFiles {
		panic(Overflow(fmt.Sprintf("/tmp and /out passed the limit of %d files and folders", job.MaxFiles)))
	}
	f.charge(nodeBytes)
	n := f.add(p.folder, p.name, &node{isFolder: isFolder, writable: true})
	f.touch(n, p.folder)
	n.accessed = n.modified
	return n, 0
}

// OpenFile implements wasi.FS, as do the methods below.
func (f *FS) OpenFile(name string, flag wasi.Oflag, _ fs.FileMode) (wasi.File, wasi.Errno) {
	p, errno := f.locate(name)
	writes, creates, cuts := flag&(wasi.O_RDWR|wasi.O_WRONLY) != 0, flag&wasi.O_CREAT != 0, flag&wasi.O_TRUNC != 0
	switch n := p.node; {
	case errno != 0:
	case f.open >= maxOpenFiles:
		errno = wasi.EPERM // wazero has no EMFILE
	case n == nil && !creates:
		errno = wasi.ENOENT
	case n == nil && strings.HasSuffix(name, "/"):
		errno = wasi.EISDIR
	case n == nil:
		p.node, errno = f.create(p, false)
	case creates && flag&wasi.O_EXCL != 0:
		errno = wasi.EEXIST
	case n.isFolder && (writes || creates || cuts):
		errno = wasi.EISDIR
	case !n.isFolder && flag&wasi.O_DIRECTORY != 0:
		errno = wasi.ENOTDIR
	case !n.writable && (writes || cuts):
		errno = f.readOnly(name)
	case cuts:
		f.resize(n, 0)
		f.touch(n)
	}
	if errno != 0 {
		return nil, errno
	}
	f.open++
	p.node.opened++
	return &handle{fs: f, node: p.node, reads: flag&wasi.O_WRONLY == 0, writes: writes, appends: flag&wasi.O_APPEND != 0}, 0
}

// Stat describes a file or a folder.
func (f *FS) Stat(name string) (sys.Stat_t, wasi.Errno) {
	p, errno := f.find(name)
	if errno != 0 {
		return sys.Stat_t{}, errno
	}
	return p.node.stat(), 0
}

// Lstat is Stat.
func (f *FS) Lstat(name string) (sys.Stat_t, wasi.Errno) { return f.Stat(name) }

// Mkdir makes a folder.
func (f *FS) Mkdir(name string, _ fs.FileMode) wasi.Errno {
	p, errno := f.locate(name)
	if errno != 0 {
		return errno
	}
	if p.node != nil {
		return wasi.EEXIST
	}
	_, errno = f.create(p, true)
	return errno
}

// Unlink removes a file.
func (f *FS) Unlink(name string) wasi.Errno { return f.removePath(name, false) }

// Rmdir removes an empty folder.
func (f *FS) Rmdir(name string) wasi.Errno { return f.removePath(name, true) }

func (f *FS) removePath(name string, isFolder bool) wasi.Errno {
	p, errno := f.find(name)
	if errno == 0 {
		errno = f.mayChange(p)
	}
	if errno != 0 {
		return errno
	}
	return f.remove(p.node, isFolder)
}

func (f *FS) remove(n *node, isFolder bool) wasi.Errno {
	switch {
	case n.isFolder && !isFolder:
		return wasi.EISDIR
	case !n.isFolder && isFolder:
		return wasi.ENOTDIR
	case len(n.children) > 0:
		return wasi.ENOTEMPTY
	}
	f.touch(n.parent)
	n.detach()
	f.release(n)
	return 0
}

// Rename moves a file or a folder, also between /tmp and /out.
func (f *FS) Rename(oldName, newName string) wasi.Errno {
	from, errno := f.find(oldName)
	if errno != 0 {
		return errno
	}
	to, errno := f.locate(newName)
	for _, p := range [...]place{from, to} {
		if errno == 0 {
			errno = f.mayChange(p)
		}
	}
	switch {
	case errno != 0 || from.node == to.node:
		return errno
	case to.folder.within(from.node):
		return wasi.EINVAL
	case to.node != nil:
		if errno := f.remove(to.node, from.node.isFolder); errno != 0 {
			return errno
		}
	}
	f.touch(from.folder, to.folder)
	from.node.detach()
	to.folder.adopt(to.name, from.node)
	return 0
}

// Link is refused.
func (f *FS) Link(_, name string) wasi.Errno {
	return f.refuse(wasi.EPERM, name, "a job can make no links")
}

// Symlink is refused.
func (f *FS) Symlink(target, name string) wasi.Errno { return f.Link(target, name) }

// Readlink finds no link.
func (f *FS) Readlink(name string) (string, wasi.Errno) {
	if _, errno := f.find(name); errno != 0 {
		return "", errno
	}
	return "", wasi.EINVAL
}

// Chmod has no effect.
func (f *FS) Chmod(name string, _ fs.FileMode) wasi.Errno {
	_, errno := f.find(name)
	return errno
}

// Utimens sets a file's times, if files have any.
func (f *FS) Utimens(name string, accessed, modified int64) wasi.Errno {
	p, errno := f.find(name)
	if errno != 0 {
		return errno
	}
	return f.setTimes(p.node, accessed, modified)
}
