package reward

import (
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Convictions has, for each provider that the latest verdict shows as convicted, the last epoch for which its storage is paid.
//
// No verdict changes when a provider is convicted or pardoned. So a range is paid by the convictions that hold when it is added up:
// a convict loses what it earned since it last passed, and one that has been pardoned gets what its rows had forfeited.
type Convictions map[mesh.ProviderID]mesh.Epoch

// ConvictionsIn returns those of some rows.
func ConvictionsIn(rows ...verdict.ProviderRow) Convictions {
	all := Convictions{}
	for i := range rows {
		if rows[i].Convicted() {
			all[rows[i].ID] = rows[i].Inspection.LastPassed
		}
	}
	return all
}

// withhold reports whether a provider's storage in an epoch is not paid.
func (c Convictions) withhold(id mesh.ProviderID, epoch mesh.Epoch) bool {
	last, convicted := c[id]
	return convicted && epoch > last
}

// allWithheld returns what pardons would pay, for seen and unseen slots.
func (l *Ledger) allWithheld() uint64 { return l.withheld + l.spread.withheld() }

// review returns the share of row i in an epoch under the ledger's convictions, and how much of it those withhold.
func (l *Ledger) review(e *Epoch, i int) (share, withheld uint64) {
	row := &e.Rows[i]
	share = row.Share + row.Inspection.Forfeit
	if e.Seen != nil && l.Convictions.withhold(row.ID, e.Number) {
		withheld = share - min(e.Earned[mesh.ProviderID(i)].JobShare, share)
	}
	return share - withheld, withheld
}
