package mesh

import (
	"cmp"
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// StolenPayees says in which changes the providers had payees that stolen keys had named.
// It is in the charter, since only the root can write that. It has a field of its own, which earlier releases pass over.
type StolenPayees struct {
	// Undo is the Change of the Undo that it belongs to.
	Undo uint64
	// Stretches go by rising provider.
	Stretches []Stretch
}

// A Stretch is some changes in a row, and whom a provider's pay for them goes to.
type Stretch struct {
	Provider ProviderID
	// From is the first of them. Until is the one after the last, or 0 if that is the undo.
	From, Until uint64
	// Payee is empty if it is the one that the undo has left the provider with.
	Payee string
}

// maxSpelledPayees bounds the stretches of one undo that spell out the payee which it leaves. Every client reads the charter.
const maxSpelledPayees = 10_000

var stolenPayeesField = wire.Optional(charterFields, 46, "payees that stolen keys named",
	func(all []StolenPayees, w *wire.Writer) { wire.WriteList(w, all, StolenPayees.write) },
	func(r *wire.Reader) []StolenPayees { return wire.ReadList(r, MaxUndone, readStolenPayees) })

// StolenPayees returns an entry for each Undo, but for those that earlier releases have signed.
func (c *Charter) StolenPayees() []StolenPayees {
	all, _ := stolenPayeesField.Get(c.Fields)
	return all
}

// AddStolenPayees adds the entry of a new Undo.
func (c *Charter) AddStolenPayees(s StolenPayees) {
	s.Stretches = slices.Clone(s.Stretches)
	for i := maxSpelledPayees; i < len(s.Stretches); i++ {
		if s.Stretches[i].Until == 0 {
			s.Stretches[i].Payee = ""
		}
	}
	stolenPayeesField.Set(&c.Fields, append(c.StolenPayees(), s))
}

// Find returns the stretch that a provider is in as of a change before the undo, and whether there is one.
func (s StolenPayees) Find(p ProviderID, change uint64) (Stretch, bool) {
	i, _ := slices.BinarySearchFunc(s.Stretches, p, func(s Stretch, p ProviderID) int { return cmp.Compare(s.Provider, p) })
	for ; i < len(s.Stretches) && s.Stretches[i].Provider == p; i++ {
		if found := s.Stretches[i]; found.From <= change && change < cmp.Or(found.Until, s.Undo) {
			return found, true
		}
	}
	return Stretch{}, false
}

func (s StolenPayees) write(w *wire.Writer) {
	w.Uint(s.Undo)
	wire.WriteList(w, s.Stretches, func(s Stretch, w *wire.Writer) {
		w.Uint(uint64(s.Provider))
		w.Uint(s.From)
		w.Uint(s.Until)
		w.Text(s.Payee)
	})
}

func readStolenPayees(r *wire.Reader) StolenPayees {
	return StolenPayees{r.Uint(), wire.ReadList(r, r.Left(), func(r *wire.Reader) Stretch {
		return Stretch{ProviderID(r.Uint32()), r.Uint(), r.Uint(), r.Text(r.Left())}
	})}
}
