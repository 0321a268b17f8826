package jobfs

import (
	"time"

	wasi "github.com/tetratelabs/wazero/experimental/sys"
)

// Programs take two files with one size and time for equal, and a folder with an unchanged time for unchanged.
// So no two files that a job begins with have the same time, and each change moves a time on.

// times are in nanoseconds since 1970.
type times struct{ accessed, modified, changed int64 }

// dateTree gives n and all under it a time that is as many seconds after base as their inode numbers say.
func (n *node) dateTree(base int64) {
	at := max(base+int64(n.inode), 0) * int64(time.Second)
	n.times = times{at, at, at}
	for _, child := range n.children {
		child.dateTree(base)
	}
}

// touch notes that the contents of some nodes have changed.
func (f *FS) touch(nodes ...*node) {
	if f.now == nil {
		return
	}
	now := f.now()
	for _, n := range nodes {
		n.modified, n.changed = now, now
	}
}

// setTimes succeeds with no effect if files have no times, since programs that copy files call it.
func (f *FS) setTimes(n *node, accessed, modified int64) wasi.Errno {
	switch {
	case f.now == nil:
		return 0
	case !n.writable:
		return wasi.EROFS
	}
	if accessed != wasi.UTIME_OMIT {
		n.accessed = accessed
	}
	if modified != wasi.UTIME_OMIT {
		n.modified = modified
	}
	n.changed = f.now()
	return 0
}
