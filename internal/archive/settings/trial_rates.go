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
	SetByArchive RateSource = iota
	AskedByProvider
)

var trialRateKinds = [...]kind[uint32]{
	SetByArchive:    newKind(26, 24, "rate of trials that the archive set", wire.WriteUint[uint32], (*wire.Reader).Uint32),
	AskedByProvider: newKind(27, 25, "rate of trials that a provider asked for", wire.WriteUint[uint32], (*wire.Reader).Uint32),
}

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
	return readAll[mesh.ProviderID](v, trialRateKinds[source])
}

// PutTrialRate writes a provider's rate. Zero deletes it.
func (e Edits) PutTrialRate(id mesh.ProviderID, source RateSource, rate uint32) {
	if rate > 0 {
		trialRateKinds[source].put(e, uint32(id), rate)
	} else {
		trialRateKinds[source].delete(e, uint32(id))
	}
}
