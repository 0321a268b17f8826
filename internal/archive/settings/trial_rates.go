package settings

import (
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const kindTrialRate = 24

// LeastTrialRate is the lowest rate that a provider may state. At that, 300 auditors need 100 s to read it once each.
const LeastTrialRate = 3

// TrialRates returns the most trial reads a second that providers on thin lines have room for.
func TrialRates(v *catalog.Version) (map[mesh.ProviderID]uint32, error) {
	return readRecords[mesh.ProviderID](v, kindTrialRate, (*wire.Reader).Uint32)
}

// PutTrialRate writes a provider's rate. Zero deletes it.
func (e Edits) PutTrialRate(id mesh.ProviderID, rate uint32) {
	e.put(kindTrialRate, uint32(id), func(w *wire.Writer) {
		if rate > 0 {
			w.Uint(uint64(rate))
		}
	})
}
