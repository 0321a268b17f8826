package settings

import (
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A record of kindInventory has the number of a change that an inventory made. That change lists it.
const kindInventory = 18

// Inventories returns the numbers of the changes that inventories made.
func Inventories(v *catalog.Version) (map[uint64]bool, error) {
	records, err := readRecords[uint32](v, kindInventory, (*wire.Reader).Uint)
	changes := map[uint64]bool{}
	for _, seq := range records {
		changes[seq] = true
	}
	return changes, err
}

// PutInventory records that an inventory makes a change.
func (e Edits) PutInventory(seq uint64) {
	e.put(kindInventory, uint32(seq), func(w *wire.Writer) { w.Uint(seq) })
}
