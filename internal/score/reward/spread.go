package reward

import "github.com/auditmesh/auditmesh/internal/score/arith"

// A spread gives the storage budget of a range's unseen slots to the storage that the range saw, in proportion.
// A provider then gets for the unseen time what it earned on average while it was seen, and the part that falls
// on what nobody earned stays unallocated. Epochs before rules 7 have no part in it, since they hold pay instead.
type spread struct {
	budget, unseen uint64            // for storage, in the slots that were seen and in the others
	storage        map[string]uint64 // what each payee earned of budget, beside that in Ledger.direct
}

// SawNothing reports whether the range has unseen slots, and no seen one to spread their budget by.
func (l *Ledger) SawNothing() bool { return l.spread.budget == 0 && l.spread.unseen > 0 }

// bonus returns what is spread to a payee that earned so much for storage.
func (s *spread) bonus(storage uint64) uint64 {
	if s.budget == 0 {
		return 0
	}
	return arith.MulDiv(storage, s.unseen, s.budget)
}
