package jobfs

import (
	"io/fs"
	"slices"
	"strings"

	"github.com/tetratelabs/wazero/sys"
)

// What counts towards the quota: each file and folder, and each page that a file has begun.
const (
	nodeBytes = 512
	pageBytes = 4096
)

// A node is a file or a folder.
type node struct {
	name     string
	inode    sys.Inode
	parent   *node // nil for the root, and once it is removed
	writable bool
	opened   int
	times

	isFolder bool
	children []*node // by name

	size  int64
	start int64              // of a file that is not writable, in the job's volume
	pages []*[pageBytes]byte // of a writable one; nil stands for zeros
}

func (n *node) stat() sys.Stat_t {
	mode := fs.FileMode(0o444)
	if n.writable {
		mode |= 0o222
	}
	if n.isFolder {
		mode |= fs.ModeDir | 0o111
	}
	return sys.Stat_t{Ino: n.inode, Mode: mode, Nlink: 1, Size: n.size, Atim: n.accessed, Mtim: n.modified, Ctim: n.changed}
}

// search returns where a child is, or belongs.
func (n *node) search(name string) (int, bool) {
	return slices.BinarySearchFunc(n.children, name, func(child *node, name string) int { return strings.Compare(child.name, name) })
}

func (n *node) child(name string) *node {
	if i, found := n.search(name); found {
		return n.children[i]
	}
	return nil
}

func (n *node) adopt(name string, child *node) {
	i, _ := n.search(name)
	child.name, child.parent = strings.Clone(name), n
	n.children = slices.Insert(n.children, i, child)
}

func (n *node) detach() {
	i, _ := n.parent.search(n.name)
	n.parent.children = slices.Delete(n.parent.children, i, i+1)
	n.parent = nil
}

// within reports whether n is a folder, or lies under it.
func (n *node) within(folder *node) bool {
	for n != nil && n != folder {
		n = n.parent
	}
	return n != nil
}

func pagesFor(size int64) int64 { return (size + pageBytes - 1) / pageBytes }

// resize cuts a writable file, or adds zeros.
func (n *node) resize(size int64) {
	count := int(pagesFor(size))
	if size >= n.size {
		n.pages = append(n.pages, make([]*[pageBytes]byte, count-len(n.pages))...)
	} else {
		n.pages = slices.Clone(n.pages[:count])
		if size%pageBytes != 0 && n.pages[count-1] != nil {
			clear(n.pages[count-1][size%pageBytes:])
		}
	}
	n.size = size
}

// ReadAt reads a range that lies within a writable file.
func (n *node) ReadAt(p []byte, offset int64) (int, error) {
	for rest := p; len(rest) > 0; {
		piece := rest[:min(len(rest), int(pageBytes-offset%pageBytes))]
		if page := n.pages[offset/pageBytes]; page != nil {
			copy(piece, page[offset%pageBytes:])
		} else {
			clear(piece)
		}
		rest, offset = rest[len(piece):], offset+int64(len(piece))
	}
	return len(p), nil
}

// writeAt writes a range that lies within a writable file.
func (n *node) writeAt(p []byte, offset int64) {
	for len(p) > 0 {
		page := &n.pages[offset/pageBytes]
		if *page == nil {
			*page = new([pageBytes]byte)
		}
		copied := copy((*page)[offset%pageBytes:], p)
		p, offset = p[copied:], offset+int64(copied)
	}
}
