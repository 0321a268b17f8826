package names

import (
	"os"
	"slices"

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
	// patches take the place of bytes in packs, which save then replaces.
	patches []patch
}

// A patch is the sound bytes of a node that was lost.
type patch struct {
	offset uint64
	data   []byte
}

func (p patch) overlaps(offset, size uint64) bool {
	return p.offset < offset+size && offset < p.offset+uint64(len(p.data))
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
		for _, p := range t.patches {
			if start := max(offset, p.offset); p.overlaps(offset, n) {
				copy(into[start-offset:n], p.data[start-p.offset:])
			}
		}
		into, offset = into[n:], t.start
	}
	_, err := t.file.ReadAt(into, int64(offset-t.start))
	return err
}

// save writes the new bytes to the cache, and returns the packs of the whole log.
func (t *tail) save(a *archive.Archive) (packs nametree.Packs, err error) {
	write := func(at, size uint64) (nametree.Pack, error) {
		data := make([]byte, size)
		if err := t.read(data, at); err != nil {
			return nametree.Pack{}, err
		}
		return cacheNewItem(a, data)
	}
	kept, at := len(t.packs.Kept(t.size)), uint64(0)
	for i, p := range t.packs {
		patched := slices.ContainsFunc(t.patches, func(node patch) bool { return node.overlaps(at, p.Size) })
		if patched || i >= kept { // a new ID must not hide damage to these
			_, err = readCached(a, p.ID)
		}
		if err == nil && patched && i < kept {
			p, err = write(at, p.Size)
		}
		if err != nil {
			return nil, err
		}
		if at += p.Size; i < kept {
			packs = append(packs, p)
		}
	}
	for at, end := packs.Size(), t.start+t.size; at < end; at += nametree.PackSize {
		p, err := write(at, min(nametree.PackSize, end-at))
		if err != nil {
			return nil, err
		}
		packs = append(packs, p)
	}
	return packs, nil
}
