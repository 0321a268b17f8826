package archive

import (
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// IsStandIn reports whether an item was listed only to be dropped, as package packer does with shards that daemons
// should prune. It gives those a size of 1, and no file of one byte has such an ID.
func IsStandIn(id mesh.ItemID, size uint64) bool {
	for b := 0; size == 1 && b < 256; b++ {
		if content.ID([]byte{byte(b)}) == id {
			return false
		}
	}
	return size == 1
}
