package names

import (
	"os"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// A tail is the end of a log that is being written. It is a file, until save makes packs of it.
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

// save writes the new bytes to the cache, and returns the packs of the whole log.
func (t *tail) save(a *archive.Archive) (nametree.Packs, error) {
	packs := t.packs.Kept(t.size)
	for _, joined := range t.packs[len(packs):] { // a new ID must not hide damage to these
		if _, err := readCached(a, joined.ID); err != nil {
			return nil, err
		}
	}
	for at, end := packs.Size(), t.start+t.size; at < end; at += nametree.PackSize {
		data := make([]byte, min(nametree.PackSize, end-at))
		if err := t.read(data, at); err != nil {
			return nil, err
		}
		p, err := cacheNewItem(a, data)
		if err != nil {
			return nil, err
		}
		packs = append(packs, p)
	}
	return packs, nil
}
