package judge

import (
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/epoch"
)

// takeBackJobPay is the stage that stops the jobs of providers that withhold an input, and deducts their pay and that of cheats.
func (e *scoring) takeBackJobPay() error {
	state := e.settled.State
	withholding, err := e.stopJobs(&e.rows, state)
	if err != nil {
		return err
	}
	state.Revocable = takeBack(&e.rows, e.Header.Epoch, e.cases.Prev.Revocable, state, withholding)
	return nil
}

// stopJobs gives no more jobs to the providers with a hold that has outlasted the time for claims. That accuses
// nobody, and ends with the hold. Clients would otherwise go on getting results that nobody can check.
//
// It returns those that withhold: they passed in the last verdict too, and by the catalog and
// the findings they have every held input that was theirs to serve. The others may have lost one, and so forfeit what is held.
func (e *scoring) stopJobs(rows *epoch.Rows, state *docket.State) (withholding map[mesh.ProviderID]bool, err error) {
	withholding = map[mesh.ProviderID]bool{}
	counts := func(h docket.Hold) bool { return h.Owed || !e.rules.DeductsByOwnInputs }
	for _, h := range state.Holds {
		if row := &rows.Providers[h.Record.Provider]; h.Since < state.ClaimsFrom() && row.Standing.Passes() {
			var last verdict.ProviderRow
			if err := last.DecodeNumbers(e.Prev.Section(verdict.Providers).At(int(row.ID)).Value); err != nil {
				return nil, err
			}
			if row.RunsJobs = false; counts(h) {
				withholding[row.ID] = last.Audited().Standing.Passes()
			}
		}
	}
	for _, h := range state.Holds {
		if p := h.Record.Provider; withholding[p] && counts(h) {
			item, _, err := e.Newest.Catalog.Item(h.Record.Input)
			if err != nil {
				return nil, err
			}
			_, listed := item.Holder(p)
			withholding[p] = listed && !state.Fails(p, item.ID)
		}
	}
	return withholding, nil
}

// takeBack takes the pay for a provider's latest jobs out of its share, if it is convicted or withholds an input.
// A convict's goes to nobody. The other's joins its held pay, and so returns if its jobs prove right.
//
// It returns the pay that the next verdict can take back: that for jobs which can still be claimed,
// and whatever is left of a provider that is barred or whose pay is held.
func takeBack(rows *epoch.Rows, now mesh.Epoch, before []docket.JobShares, state *docket.State, withholding map[mesh.ProviderID]bool) (after []docket.JobShares) {
	keep := func(e mesh.Epoch, s docket.JobShare, most int) {
		if len(after) == 0 || after[len(after)-1].Epoch != e {
			after = append(after, docket.JobShares{Epoch: e, Shares: make([]docket.JobShare, 0, most)})
		}
		last := &after[len(after)-1]
		last.Shares = append(last.Shares, s)
	}
	for _, pay := range before {
		for _, s := range pay.Shares {
			row := &rows.Providers[s.Provider]
			held, isHeld := rows.JobPays[s.Provider]
			convicted := row.BarredUntil != 0
			if convicted || withholding[s.Provider] {
				taken := min(s.Share, row.Share) // all of which is for storage
				s.Share, row.Share = s.Share-taken, row.Share-taken
				rows.StorageShare, rows.Unallocated = rows.StorageShare-taken, rows.Unallocated+taken
				rows.NoteDeduction(s.Provider, taken)
				if !convicted {
					held.Share += taken
					rows.JobPays[s.Provider] = held
				}
			}
			if s.Share > 0 && (convicted || isHeld || pay.Epoch >= state.ClaimsFrom()) {
				keep(pay.Epoch, s, len(pay.Shares))
			}
		}
	}
	for p, share := range rows.JobShares {
		if share > 0 {
			keep(now, docket.JobShare{Provider: mesh.ProviderID(p), Share: share}, len(rows.JobShares)-p)
		}
	}
	return after
}
