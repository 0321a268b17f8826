package provider

import (
	"io"
	"math/rand/v2"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// topsMemory holds the tops of 10,000 items of 160 MB.
	topsMemory = 64 << 20
	// maxTop keeps the read of one top short. It is that of an item of 6 GiB.
	maxTop = 256 << 10
	// Challenges fall on items at random, so no top is likelier to be needed than
	// another. Once memory is full, only one miss in replaceOneIn replaces one.
	replaceOneIn = 32
)

// tops keeps the upper part of items' trees, which spares a challenge its third
// read from the disk. A top is verified against the item's ID, so it is never stale.
type tops struct {
	mu     sync.RWMutex
	kept   map[mesh.ItemID]*content.Top
	memory uint64
}

// load checks that an item's tree file is for its size, and returns its top, or
// nil if none is kept.
func (t *tops) load(tree io.ReaderAt, id mesh.ItemID, size uint64) (*content.Top, error) {
	need := content.TopSize(size)
	t.mu.RLock()
	top, full := t.kept[id], t.memory+need > topsMemory
	t.mu.RUnlock()
	if top != nil && top.Size() == size {
		return top, nil
	}
	if top != nil || need == 0 || need > maxTop || full && rand.N(replaceOneIn) != 0 {
		return nil, content.CheckTree(tree, size)
	}
	top, err := content.ReadTop(tree, id, size)
	if err == nil {
		t.keep(id, top)
	}
	return top, err
}

func (t *tops) keep(id mesh.ItemID, top *content.Top) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.kept[id] != nil {
		return
	}
	t.memory += content.TopSize(top.Size())
	for other, old := range t.kept { // in random order
		if t.memory <= topsMemory {
			break
		}
		t.memory -= content.TopSize(old.Size())
		delete(t.kept, other)
	}
	t.kept[id] = top
}
