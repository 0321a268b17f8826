package plan

import (
	"cmp"
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// shortOfRoom reports whether under a tenth of the offered room is free.
func shortOfRoom(held, room float64) bool { return room < (held+room)/10 }

// Surplus returns the holders whose copies an item can spare, given those of its good copies.
//
// An extra copy saves the next repair, so it is kept while there is room. It is spared only if
// its holder or the whole mesh is short of room, or if always is set. The copies that lie
// worst go first, and the rest never lie worse for it. The release must still pass [Covered].
func (c *Chooser) Surplus(good []mesh.ProviderID, wanted int, always bool) (spared []mesh.ProviderID) {
	if wanted < 1 || len(good) <= wanted {
		return nil
	}
	for kept := slices.Clone(good); len(kept) > wanted; {
		without := func(id mesh.ProviderID) []mesh.ProviderID {
			return slices.DeleteFunc(slices.Clone(kept), func(p mesh.ProviderID) bool { return p == id })
		}
		var candidates []mesh.ProviderID
		for _, id := range kept {
			s := &c.seats[id]
			if (always || shortOfRoom(c.held, c.room) || shortOfRoom(float64(s.Held), float64(s.Room))) && !c.Spread(without(id), wanted).worseThan(c.Spread(kept, wanted)) {
				candidates = append(candidates, id)
			}
		}
		if len(candidates) == 0 {
			break
		}
		worst := slices.MaxFunc(candidates, func(a, b mesh.ProviderID) int {
			x, y := &c.seats[a], &c.seats[b]
			return cmp.Or(c.crowding(a, kept)-c.crowding(b, kept), cmp.Compare(y.Room, x.Room), cmp.Compare(x.Held, y.Held))
		})
		spared, kept = append(spared, worst), without(worst)
	}
	return spared
}

// Trimmed records that a surplus copy is being released, so that trimming ends once there is room.
func (c *Chooser) Trimmed(id mesh.ProviderID, size uint64) {
	c.GiveBack(id, size)
	c.seats[id].Held -= min(size, c.seats[id].Held)
	c.held, c.room = c.held-float64(size), c.room+float64(size)
}

func (s Spread) worseThan(other Spread) bool {
	return s.Shared && !other.Shared || s.Newcomers && !other.Newcomers
}

// fillEpochs is for how many epochs a provider must pass to earn its whole quota.
const fillEpochs = 720

// Quota returns how many bytes a provider is given even if no item needs a copy, from the mean
// that the wanted copies take at each provider. It grows to a quarter of that as the provider
// passes, so that a newcomer is audited and paid, and one that soon leaves has cost little.
func Quota(mean uint64, passed uint32) uint64 {
	return uint64(float64(mean) / 4 * float64(min(passed, fillEpochs)) / fillEpochs)
}
