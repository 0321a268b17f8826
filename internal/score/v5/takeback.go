package v5

import (
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/epoch"
)

// stopJobs gives no more jobs to the providers with a hold that has outlasted the time for claims, and
// returns them. That accuses nobody, and ends with the hold. Clients would otherwise go on getting results that nobody can check.
func stopJobs(rows *epoch.Rows, state *docket.State) (stopped map[mesh.ProviderID]bool) {
	stopped = map[mesh.ProviderID]bool{}
	for _, h := range state.Holds {
		if row := &rows.Providers[h.Record.Provider]; h.Since < state.ClaimsFrom() && row.Standing.Passes() {
			row.RunsJobs, stopped[row.ID] = false, true
		}
	}
	return stopped
}

// takeBack takes the pay for a provider's latest jobs out of its share, if it is convicted or its jobs are stopped.
// A convict's goes to nobody. The other's joins its held pay, and so returns if its jobs prove right.
//
// It returns the pay that the next verdict can take back: that for jobs which can still be claimed,
// and whatever is left of a provider that is barred or whose pay is held.
func takeBack(rows *epoch.Rows, now mesh.Epoch, before []docket.JobShares, state *docket.State, stopped map[mesh.ProviderID]bool) (after []docket.JobShares) {
	keep := func(e mesh.Epoch, s docket.JobShare) {
		if len(after) == 0 || after[len(after)-1].Epoch != e {
			after = append(after, docket.JobShares{Epoch: e})
		}
		last := &after[len(after)-1]
		last.Shares = append(last.Shares, s)
	}
	for _, pay := range before {
		for _, s := range pay.Shares {
			row := &rows.Providers[s.Provider]
			held, isHeld := rows.JobPays[s.Provider]
			convicted := row.BarredUntil != 0
			if convicted || stopped[s.Provider] {
				taken := min(s.Share, row.Share) // all of which is for storage
				s.Share, row.Share = s.Share-taken, row.Share-taken
				rows.StorageShare, rows.Unallocated = rows.StorageShare-taken, rows.Unallocated+taken
				if !convicted {
					held.Share += taken
					rows.JobPays[s.Provider] = held
				}
			}
			if s.Share > 0 && (convicted || isHeld || pay.Epoch >= state.ClaimsFrom()) {
				keep(pay.Epoch, s)
			}
		}
	}
	for p, share := range rows.JobShares {
		if share > 0 {
			keep(now, docket.JobShare{Provider: mesh.ProviderID(p), Share: share})
		}
	}
	return after
}
