package place

import (
	"maps"
	"os"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

const (
	idSize    = len(mesh.ItemID{})
	blockSize = 2048 * idSize
)

// A backlog lists the items that a command will work on: by rank, and within one
// in the order that they were added. Only each rank's last block is in memory.
type backlog struct {
	dir   string
	file  *os.File // nil until a block is full
	size  int64
	lists map[health.Rank]*idList
}

type idList struct {
	blocks []int64 // where each lies in the file
	rest   []byte
}

// newBacklog returns a backlog that keeps a nameless file in dir, until close.
func newBacklog(dir string) *backlog { return &backlog{dir: dir, lists: map[health.Rank]*idList{}} }

func (b *backlog) add(id mesh.ItemID, r health.Rank) (err error) {
	l := b.lists[r]
	if l == nil {
		l = new(idList)
		b.lists[r] = l
	}
	if l.rest = append(l.rest, id[:]...); len(l.rest) < blockSize {
		return nil
	}
	if b.file == nil {
		if b.file, err = durable.Nameless(b.dir); err != nil {
			return err
		}
	}
	_, err = b.file.Write(l.rest)
	l.blocks, l.rest, b.size = append(l.blocks, b.size), l.rest[:0], b.size+int64(blockSize)
	return err
}

// each calls visit for every item in order, until it returns an error.
func (b *backlog) each(visit func(mesh.ItemID) error) error {
	buffer := make([]byte, blockSize)
	for _, r := range slices.SortedFunc(maps.Keys(b.lists), health.Rank.Compare) {
		l := b.lists[r]
		for _, at := range l.blocks {
			if _, err := b.file.ReadAt(buffer, at); err != nil {
				return err
			}
			if err := eachID(buffer, visit); err != nil {
				return err
			}
		}
		if err := eachID(l.rest, visit); err != nil {
			return err
		}
	}
	return nil
}

func eachID(block []byte, visit func(mesh.ItemID) error) error {
	for id := range slices.Chunk(block, idSize) {
		if err := visit(mesh.ItemID(id)); err != nil {
			return err
		}
	}
	return nil
}

func (b *backlog) close() {
	if b.file != nil {
		b.file.Close()
	}
}
