package plan

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Spread says how an item's staying copies fall short of lying apart.
type Spread struct {
	// Shared means that two share a payee or a network, and that the item needs both.
	Shared bool
	// Newcomers means that more than one is at a provider on probation, and that the item needs them.
	Newcomers bool
}

// Spread judges the holders of an item's staying copies, given the wanted number.
func (c *Chooser) Spread(staying []mesh.ProviderID, wanted int) Spread {
	var apart, newcomers int
	for i, id := range staying {
		apart += count(c.shared(id, staying[:i]) == 0)
		newcomers += count(c.seats[id].Passed < c.probation)
	}
	return Spread{Shared: apart < min(len(staying), wanted), Newcomers: newcomers-max(len(staying)-wanted, 0) > 1}
}

// Misplaced returns the holder of a copy that should move, so that an item which was placed
// in a small or young mesh gets the spread that is possible now. It reports true only if
// Choose would find an ideal provider for the request. Moving the copy always improves the item,
// so mending comes to an end.
func (c *Chooser) Misplaced(r Request, wanted int) (mesh.ProviderID, bool) {
	if len(r.Staying) < max(wanted, 2) {
		return 0, false
	}
	all := r.Staying
	worst := slices.MaxFunc(all, func(a, b mesh.ProviderID) int { return c.crowding(a, all) - c.crowding(b, all) })
	if c.crowding(worst, all) == 0 {
		return 0, false
	}
	r.AllowNewcomer, r.Mending = false, true
	// A copy that shares something gains by any ideal provider. One at a newcomer gains only by an established one.
	shares := c.shared(worst, all) > 0
	return worst, c.atAGlance(func(id mesh.ProviderID) bool {
		return c.flawOf(id, &r) == 0 && (shares || c.seats[id].Passed >= c.probation)
	})
}

// WouldSpread reports whether some of an item's copies share a payee or a network, and a provider shares neither with any.
func (c *Chooser) WouldSpread(id mesh.ProviderID, staying []mesh.ProviderID) bool {
	return c.shared(id, staying) == 0 && c.Spread(staying, len(staying)).Shared
}

// crowding says how badly a copy lies beside the others: chiefly by what it shares with them,
// and then by whether it is one of several at newcomers. A provider that is half way through
// its probation is left alone, since it will soon be established.
func (c *Chooser) crowding(id mesh.ProviderID, all []mesh.ProviderID) int {
	recent := func(p mesh.ProviderID) bool { return c.seats[p].Passed < c.probation/2 }
	another := func(p mesh.ProviderID) bool { return p != id && recent(p) }
	return 2*c.shared(id, all) + count(recent(id) && slices.ContainsFunc(all, another))
}
