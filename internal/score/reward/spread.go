package reward

import (
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/score/arith"
)

// A spread pays for a range's unseen slots. Their own verdict says what slice of their storage budget each provider's bytes
// make up. A provider gets as much of that as it earned of its slices in the range's seen slots, and the rest stays unallocated.
// Epochs before rules 7 have no part in it, since they hold pay instead.
type spread struct {
	anySeen, anyUnseen bool
	providers          []sliceSums // by ID
}

// sliceSums adds up one provider's slices of the storage budget.
type sliceSums struct {
	seen, earned uint64            // in the seen slots, and what it earned of that before any penalty
	unseen       map[string]uint64 // in the others, by its payee then
	withheld     uint64            // in the others too, but after the last inspection that a convict passed
}

// count enters an epoch under rules 7 or later.
func (s *spread) count(e *Epoch, convictions Convictions) {
	s.anySeen, s.anyUnseen = s.anySeen || e.Seen.Budget > 0, s.anyUnseen || e.Seen.Unseen > 0
	s.providers = append(s.providers, make([]sliceSums, max(0, len(e.Rows)-len(s.providers)))...)
	for i := range e.Rows {
		row, p := &e.Rows[i], &s.providers[i]
		seen, unseen := e.slice(i, e.Seen.Budget), e.slice(i, e.Seen.Unseen)
		p.seen += seen
		p.earned += e.storageShare(i) + row.Inspection.Forfeit + row.Inspection.Cut
		if unseen > 0 {
			p.addUnseen(row, unseen, convictions.withhold(row.ID, e.Number))
		}
	}
}

// addUnseen enters a slice under the penalties of its own epoch.
func (p *sliceSums) addUnseen(row *verdict.ProviderRow, slice uint64, withheld bool) {
	slice = arith.MulDiv(slice, uint64(100-row.Inspection.CutPercent), 100)
	switch {
	case withheld:
		p.withheld += slice
	case p.unseen == nil:
		p.unseen = map[string]uint64{payee(row): slice}
	default:
		p.unseen[payee(row)] += slice
	}
}

// worth returns what the provider earns of an unseen slice.
func (p *sliceSums) worth(unseen uint64) uint64 {
	return Basis{Storage: p.earned, Budget: p.seen, Unseen: unseen}.Spread()
}

// basis returns the sums of a provider.
func (p *sliceSums) basis() Basis {
	b := Basis{Storage: p.earned, Budget: p.seen, Withheld: p.withheld}
	for _, slice := range p.unseen {
		b.Unseen += slice
	}
	return b
}

// addTo adds to each payee's share, and returns how much that is in all.
func (s *spread) addTo(shares map[string]uint64) (total uint64) {
	for i := range s.providers {
		for payee, slice := range s.providers[i].unseen {
			share := s.providers[i].worth(slice)
			shares[payee] += share
			total += share
		}
	}
	return total
}

// withheld returns what convicted providers would have got.
func (s *spread) withheld() (total uint64) {
	for i := range s.providers {
		total += s.providers[i].worth(s.providers[i].withheld)
	}
	return total
}

// SawNothing reports whether the range has unseen slots, and no seen one to spread their budget by.
func (l *Ledger) SawNothing() bool { return l.spread.anyUnseen && !l.spread.anySeen }

// A Basis is what one provider's pay for unseen slots goes by. Unlike that pay, it adds up over ranges.
type Basis struct {
	Storage uint64 `json:"storage"` // what the provider earned of Budget, before any penalty
	Budget  uint64 `json:"budget"`  // its slices of the storage budget in the slots that were seen
	Unseen  uint64 `json:"unseen"`  // its slices in the others, less what penalties take
	// Withheld is what a pardon would add to Unseen.
	Withheld uint64 `json:"withheld"`
}

// Plus returns the basis of two ranges together.
func (b Basis) Plus(other Basis) Basis {
	return Basis{b.Storage + other.Storage, b.Budget + other.Budget, b.Unseen + other.Unseen, b.Withheld + other.Withheld}
}

// Spread returns what the provider earns of Unseen.
func (b Basis) Spread() uint64 {
	if b.Budget == 0 {
		return 0
	}
	return arith.MulDiv(min(b.Storage, b.Budget), b.Unseen, b.Budget)
}

// WithheldSpread returns what the provider would earn of Withheld.
func (b Basis) WithheldSpread() uint64 {
	b.Unseen = b.Withheld
	return b.Spread()
}
