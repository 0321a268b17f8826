package reward

import (
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score"
)

// This file settles the pay that verdicts held under rules 3 to 6. Later rules hold none for storage.

// account is what is held for one provider.
type account struct {
	// Shares by payee: from the epochs up to the last in which more than f auditors
	// reported on it, and from those since.
	heard, unheard map[debt]uint64
	good           bool // those last reports spoke for it
	spared         bool // a row of silence has been passed over
}

func (l *Ledger) hold(id mesh.ProviderID, d debt, share uint64) {
	if l.held[id] == nil {
		l.held[id] = &account{heard: map[debt]uint64{}, unheard: map[debt]uint64{}}
	}
	l.held[id].unheard[d] += share
}

// PlanUnknown reports whether a verdict's rows have too few reports to show that auditors follow its plan.
func PlanUnknown(charter *mesh.Charter, rows []verdict.ProviderRow) bool {
	return slices.ContainsFunc(rows, func(row verdict.ProviderRow) bool { return row.Runs > 0 }) &&
		!slices.ContainsFunc(rows, func(row verdict.ProviderRow) bool { return int(row.Reporters) > charter.Roster.Faulty() })
}

func planUnknownIn(charter *mesh.Charter, rows []verdict.ProviderRow) func() bool {
	return sync.OnceValue(func() bool { return PlanUnknown(charter, rows) })
}

// settleAccounts settles what waits for a provider to be verified. A verified
// row settles all that is held for its provider: that is paid if it passes, and
// otherwise stays unallocated for good.
//
// A provider that is retired or emptied gets no such row, so the last reports on it
// decide. They say nothing of the epochs after them, in which it may have been dead.
// Those wait for an emptied one's return, and are not paid to one that is retired. But under
// the revised rules they wait for as long as auditors that missed the retirement may report on it.
// It may return later than they do, so one row of mere silence is passed over, as a dispute does for others.
func (l *Ledger) settleAccounts(charter *mesh.Charter, rows []verdict.ProviderRow, planUnknown func() bool) {
	auditors := len(charter.Roster)
	for id, a := range l.held {
		if int(id) >= len(rows) {
			continue
		}
		row := &rows[id]
		if charter.Rules().PaysForSeenSlots && row.Runs > 0 {
			l.settleAfterSwitch(id, row, auditors)
			continue
		}
		retired := row.Standing == verdict.Retired
		verified := row.Verified() && !retired
		heard, forIt := score.Speaks(row, auditors)
		if heard && !forIt && retired && charter.Rules().HoldsLeaversPay && !a.spared && row.BadData == 0 && 2*row.Silences > row.Challenges {
			a.good, a.spared = false, true
			continue
		}
		if heard || verified {
			a.hear(verified && row.Standing.Passes() || !verified && forIt)
		}
		if verified || retired || row.Runs == 0 {
			if a.good {
				l.pay(a.heard)
			}
			clear(a.heard)
			if len(a.unheard) == 0 || retired && (!charter.Rules().HoldsLeaversPay || row.Runs == 0 && !planUnknown()) {
				delete(l.held, id)
			}
		}
	}
}

// hear takes a row with more than f reporters, which speaks for the provider or not.
func (a *account) hear(good bool) {
	for d, share := range a.unheard {
		a.heard[d] += share
	}
	clear(a.unheard)
	a.good = good
}

// settleAfterSwitch settles what earlier rules held, by a row of an audited provider under rules that hold nothing.
// Such a row shows whether a leaver passed, so its first verified row decides as any other provider's does.
// Until then, a row that earned some pay speaks for the provider.
func (l *Ledger) settleAfterSwitch(id mesh.ProviderID, row *verdict.ProviderRow, auditors int) {
	a := l.held[id]
	heard, forIt := score.Speaks(row, auditors)
	if !heard {
		return
	}
	if !row.Verified() {
		a.hear(forIt || row.Share > 0)
		return
	}
	a.hear(row.Standing.Passes() || row.Standing == verdict.Retired && row.PassingBytes > 0)
	if a.good {
		l.pay(a.heard)
	}
	delete(l.held, id)
}
