package settings

import (
	"cmp"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A RateSource is who has stated a rate of trials. Each has its own kind of record, so neither undoes the other's.
type RateSource byte

// The sources.
const (
	SetByArchive    RateSource = 24
	AskedByProvider RateSource = 25
)

// LeastTrialRate is the lowest rate that a provider may state. At that, 300 auditors need 100 s to read it once each.
const LeastTrialRate = 3

// TrialRates returns the most trial reads a second that providers on thin lines have room for. Of two rates the lower holds.
func TrialRates(v *catalog.Version) (map[mesh.ProviderID]uint32, error) {
	rates, errSet := TrialRatesFrom(v, SetByArchive)
	asked, errAsked := TrialRatesFrom(v, AskedByProvider)
	if err := cmp.Or(errSet, errAsked); err != nil {
		return nil, err
	}
	for id, rate := range asked {
		rates[id] = min(rate, cmp.Or(rates[id], rate))
	}
	return rates, nil
}

// TrialRatesFrom returns the rates that one source has stated.
func TrialRatesFrom(v *catalog.Version, source RateSource) (map[mesh.ProviderID]uint32, error) {
	return readRecords[mesh.ProviderID](v, byte(source), (*wire.Reader).Uint32)
}

// PutTrialRate writes a provider's rate. Zero deletes it.
func (e Edits) PutTrialRate(id mesh.ProviderID, source RateSource, rate uint32) {
	e.put(byte(source), uint32(id), func(w *wire.Writer) {
		if rate > 0 {
			w.Uint(uint64(rate))
		}
	})
}
