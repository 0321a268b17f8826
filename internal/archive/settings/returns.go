package settings

import (
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const kindReturn = 30

// Returns gives the change by which each provider's own request last brought it back from retirement.
func Returns(v *catalog.Version) (map[mesh.ProviderID]uint64, error) {
	return readRecords[mesh.ProviderID](v, kindReturn, (*wire.Reader).Uint)
}

// PutReturn records that a change brings a provider back.
func (e Edits) PutReturn(id mesh.ProviderID, seq uint64) {
	e.put(kindReturn, uint32(id), func(w *wire.Writer) { w.Uint(seq) })
}
