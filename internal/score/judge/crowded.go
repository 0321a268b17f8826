package judge

import (
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// crowdedOut returns, for each provider, how many further copies honest auditors have surely claimed lost.
//
// Liars can fill a provider's rechecks with false claims, so that votes confirm too few true ones to show
// a large loss. But they are at most faulty accusers. So each accuser is matched with one copy that no
// other is, and all matches beyond that number are an honest auditor's own finding.
func crowdedOut(state *docket.State, faulty int) map[mesh.ProviderID]uint64 {
	type accusation struct {
		provider mesh.ProviderID
		author   mesh.AuditorID
	}
	type subject struct {
		provider mesh.ProviderID
		item     mesh.ItemID
	}
	accusers, copies, matches := map[accusation]bool{}, map[subject]bool{}, map[mesh.ProviderID]int{}
	for _, f := range state.Filings {
		for i := range docket.Members(f.Open) {
			c := &f.Claims[i]
			by, about := accusation{c.Provider, f.Author}, subject{c.Provider, c.Item}
			if c.Kind != batch.Lost || accusers[by] || copies[about] || state.Loss(c.Provider, c.Item) != nil {
				continue
			}
			accusers[by], copies[about] = true, true
			matches[c.Provider]++
		}
	}
	beyond := map[mesh.ProviderID]uint64{}
	for p, n := range matches {
		if n > faulty {
			beyond[p] = uint64(n - faulty)
		}
	}
	return beyond
}
