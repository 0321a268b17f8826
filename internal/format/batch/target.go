package batch

import "github.com/auditmesh/auditmesh/internal/mesh"

// Target is one range of one placement.
type Target struct {
	Provider mesh.ProviderID `json:"provider"`
	Item     mesh.ItemID     `json:"item"`
	Size     uint64          `json:"size"` // of the whole item
	Offset   uint64          `json:"offset"`
	Length   uint64          `json:"length"`
}

// Around returns the range of the same placement that starts with the chunk
// holding byte at, cut short at the item's end.
func (t Target) Around(at, chunks uint64) Target {
	t.Offset = at - at%ChunkBytes
	t.Length = min(chunks*ChunkBytes, t.Size-t.Offset)
	return t
}
