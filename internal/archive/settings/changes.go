package settings

import (
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// These records each have the number of the change that wrote them.
var (
	inventoryKind = newKind(25, 18, "inventory", wire.WriteUint[uint64], (*wire.Reader).Uint)
	returnKind    = newKind(28, 30, "return", wire.WriteUint[uint64], (*wire.Reader).Uint)
)

// Inventories returns the numbers of the changes that inventories made.
func Inventories(v *catalog.Version) (map[uint64]bool, error) {
	records, err := readAll[uint32](v, inventoryKind)
	changes := map[uint64]bool{}
	for _, seq := range records {
		changes[seq] = true
	}
	return changes, err
}

// PutInventory records that an inventory makes a change.
func (e Edits) PutInventory(seq uint64) { inventoryKind.put(e, uint32(seq), seq) }

// Returns gives the change by which each provider's own request last brought it back from retirement.
func Returns(v *catalog.Version) (map[mesh.ProviderID]uint64, error) {
	return readAll[mesh.ProviderID](v, returnKind)
}

// PutReturn records that a change brings a provider back.
func (e Edits) PutReturn(id mesh.ProviderID, seq uint64) { returnKind.put(e, uint32(id), seq) }
