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
func (s *spread) bonus(storage uint64) uint64 { return Basis{storage, s.budget, s.unseen}.Spread() }

// A Basis is what one provider's part of the unseen slots goes by. Unlike that part, it adds up over ranges.
type Basis struct {
	Storage uint64 `json:"storage"` // what the provider earned for storage
	Budget  uint64 `json:"budget"`  // for storage in the slots that were seen
	Unseen  uint64 `json:"unseen"`  // for storage in the others
}

// Plus returns the basis of two ranges together.
func (b Basis) Plus(other Basis) Basis {
	return Basis{b.Storage + other.Storage, b.Budget + other.Budget, b.Unseen + other.Unseen}
}

// Spread returns the provider's part of Unseen.
func (b Basis) Spread() uint64 {
	if b.Budget == 0 {
		return 0
	}
	return arith.MulDiv(min(b.Storage, b.Budget), b.Unseen, b.Budget)
}
