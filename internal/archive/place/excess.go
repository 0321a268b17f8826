package place

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// excess returns by how many bytes the newest version has each provider over a capacity that it has set itself.
func (c *copier) excess(m members) (map[mesh.ProviderID]int64, error) {
	v, over := c.archive.Version, map[mesh.ProviderID]int64{}
	for _, p := range v.Providers() {
		if !m.setCapacity[p.ID] || p.Capacity == 0 {
			continue
		}
		held, err := v.Holdings(p.ID, catalog.Eventually)
		if err != nil {
			return nil, err
		}
		if used := c.inPlace.used(p.ID, held); used > p.Capacity {
			over[p.ID] = int64(used - p.Capacity)
		}
	}
	return over, nil
}

// moveExcess adds moves to the pass's settings, until each provider's other copies fit a capacity that it has set.
// They are not stored, so they end when the provider changes its mind. It returns the providers whose excess is not known.
func (c *copier) moveExcess() (unknown archive.Listing[archive.Problem], err error) {
	over, err := c.excess(c.members)
	c.over = over
	room := rehearsal{copier: c}
	defer room.end()
	for _, p := range c.known {
		switch {
		case over[p.ID] == 0 || err != nil:
		case slices.Contains(c.inPlace.uncounted, p.ID):
			unknown.Add(archive.Problem{What: p.Name, Why: "the archive cannot tell which of its copies count against its capacity: " + c.inPlace.failure.Error()})
		default:
			err = c.chooseExcess(p.ID, over[p.ID], &room)
		}
	}
	return unknown, err
}

// chooseExcess moves so many bytes off a provider. It takes first the copies that are moving already, and then those whose items
// need no other. So a copy that has been replaced stays chosen while it awaits its release.
func (c *copier) chooseExcess(p mesh.ProviderID, bytes int64, room *rehearsal) error {
	inPlace, err := c.inPlace.items(p)
	if err != nil {
		return err
	}
	v, chosen := c.archive.Version, map[mesh.ItemID]bool{}
	for _, suits := range []func(task) bool{
		func(t task) bool { return c.settings.Leaves(p, t.item.ID) },
		func(t task) bool { return t.step.Add == 0 },
		func(t task) bool { return !c.stuck[t.item.ID] && len(t.serving(nil)) > 0 && room.finds(t) },
		// The rest will be reported, with the refusals first.
		func(t task) bool { return c.stuck[t.item.ID] },
		func(task) bool { return true },
	} {
		if bytes <= 0 {
			break
		}
		err := v.HeldBy(p, func(held catalog.Placement) error {
			if _, hashed := slices.BinarySearchFunc(inPlace, held.Item, catalog.CompareIDs); hashed || bytes <= 0 || held.Size == 0 || chosen[held.Item] {
				return nil
			}
			it, _, err := v.Item(held.Item)
			if err == nil && suits(c.moveTask(it, append(leavingBy(c.settings, it), p))) {
				c.settings.Moves[settings.MoveOf(p, it.ID)], chosen[it.ID] = true, true
				bytes -= int64(it.Size)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
