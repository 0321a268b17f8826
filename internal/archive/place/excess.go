package place

import (
	"cmp"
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
// They are not stored, so they end when the provider changes its mind. It returns what keeps a provider over its capacity.
func (c *copier) moveExcess() (stuck archive.Listing[archive.Problem], err error) {
	over, err := c.excess(c.members)
	c.over = over
	room := rehearsal{copier: c}
	defer room.end()
	for _, p := range c.known {
		if over[p.ID] > 0 && err == nil {
			err = c.chooseExcess(p.ID, over[p.ID], &room, &stuck)
		}
	}
	return stuck, err
}

// chooseExcess moves so many bytes off a provider. It takes first the copies whose items need no other, so that one which has been
// replaced stays chosen while it awaits its release. Those that other moves take come next.
//
// A copy that cannot move is only reported. As a move, it would hold up the release of the item's other copies.
func (c *copier) chooseExcess(p mesh.ProviderID, bytes int64, room *rehearsal, stuck *archive.Listing[archive.Problem]) error {
	inPlace, _ := c.inPlace.items(p)
	if doubt := c.inPlace.doubt(p); doubt != "" {
		stuck.Add(archive.Problem{What: c.provider(p).Name, Why: "it has not said which of its copies count against its capacity: " + doubt})
		return nil
	}
	move := func(t task) bool {
		c.settings.Moves[settings.MoveOf(p, t.item.ID)] = true
		return true
	}
	report := func(t task) bool {
		stuck.Add(c.problem(t, cmp.Or(c.stuck[t.item.ID], errNoTarget.Error())))
		return true
	}
	canMove := func(t task) bool { return c.stuck[t.item.ID] == "" && room.finds(t) }
	v, chosen := c.archive.Version, map[mesh.ItemID]bool{}
	for _, takes := range []func(task) bool{
		func(t task) bool { return t.step.Add == 0 && move(t) },
		func(t task) bool { return c.settings.Leaves(p, t.item.ID) && canMove(t) },
		func(t task) bool { return len(t.serving(nil)) > 0 && canMove(t) && move(t) },
		func(t task) bool { return len(t.serving(nil)) == 0 && canMove(t) && move(t) },
		func(t task) bool { return c.settings.Leaves(p, t.item.ID) || c.stuck[t.item.ID] != "" && report(t) },
		report,
	} {
		if bytes <= 0 {
			break
		}
		err := v.HeldBy(p, func(held catalog.Placement) error {
			if _, hashed := slices.BinarySearchFunc(inPlace, held.Item, catalog.CompareIDs); hashed || bytes <= 0 || held.Size == 0 || chosen[held.Item] {
				return nil
			}
			it, _, err := v.Item(held.Item)
			if err == nil && takes(c.moveTask(it, slices.Insert(leavingBy(c.settings, it), 0, p))) {
				chosen[it.ID], bytes = true, bytes-int64(it.Size)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
