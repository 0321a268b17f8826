package names

import (
	"os"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// A tail is the end of a log that is being written. It is a file, until cut makes packs of it.
type tail struct {
	packs  nametree.Packs
	before func(into []byte, offset uint64) error // reads packs
	start  uint64                                 // their size
	file   *os.File
	size   uint64
}

func newTail(a *archive.Archive, packs nametree.Packs, read func(into []byte, offset uint64) error) (*tail, error) {
	file, err := durable.Nameless(a.Dir)
	return &tail{packs: packs, before: read, start: packs.Size(), file: file}, err
}

func (t *tail) append(node []byte) (offset uint64, err error) {
	offset = t.start + t.size
	_, err = t.file.WriteAt(node, int64(t.size))
	t.size += uint64(len(node))
	return offset, err
}

// read reads from anywhere in the log.
func (t *tail) read(into []byte, offset uint64) error {
	if offset < t.start {
		n := min(uint64(len(into)), t.start-offset)
		if err := t.before(into[:n], offset); err != nil {
			return err
		}
		into, offset = into[n:], t.start
	}
	_, err := t.file.ReadAt(into, int64(offset-t.start))
	return err
}

// cut writes the log from an offset on to the cache, as new packs.
func (t *tail) cut(a *archive.Archive, from uint64) (nametree.Packs, error) {
	return t.cutWith(from, func(data []byte) (nametree.Pack, error) { return cacheNewItem(a, data) })
}

// cutWith is cut for packs that save keeps.
func (t *tail) cutWith(from uint64, save func([]byte) (nametree.Pack, error)) (packs nametree.Packs, err error) {
	for at, end := from, t.start+t.size; at < end; at += nametree.PackSize {
		data := make([]byte, min(nametree.PackSize, end-at))
		if err := t.read(data, at); err != nil {
			return nil, err
		}
		p, err := save(data)
		if err != nil {
			return nil, err
		}
		packs = append(packs, p)
	}
	return packs, nil
}

// join is cut for the published names, whose readers need the list of packs to stay short.
// It joins the new bytes with the last small packs, and returns the packs of the whole log.
func (t *tail) join(a *archive.Archive) (nametree.Packs, error) {
	kept := t.packs.Kept(t.size)
	for _, p := range t.packs[len(kept):] { // a new ID must not hide damage to these
		if _, err := readCached(a, p.ID); err != nil {
			return nil, err
		}
	}
	joined, err := t.cut(a, kept.Size())
	return append(kept, joined...), err
}

// top returns the bytes of a root for head.top, or nil if it is too large.
func (t *tail) top(root nametree.Ref) ([]byte, error) {
	if root.Length > maxTop {
		return nil, nil
	}
	node := make([]byte, root.Length)
	return node, t.read(node, root.Offset)
}
