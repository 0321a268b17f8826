package attacks

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A conduct is how a provider deals with its losses.
type conduct struct {
	name string
	// admits reports whether the provider owns up to a loss by the start of a tick.
	admits func(loss *caseLoss, tick int) bool
	// fibs is set if it also admits as many copies that it has not lost.
	fibs bool
}

// lateTicks is how long a late provider waits: a little over an epoch.
const lateTicks = 12

var conducts = []conduct{
	{name: "at once", admits: func(*caseLoss, int) bool { return true }},
	{name: "never", admits: func(*caseLoss, int) bool { return false }},
	{name: "an epoch late", admits: func(loss *caseLoss, tick int) bool { return tick >= loss.lost+lateTicks }},
	{name: "only to copies that were hit", admits: func(loss *caseLoss, _ int) bool { return loss.hit.Load() > 0 }},
	{name: "to intact copies too", admits: func(*caseLoss, int) bool { return true }, fibs: true},
}

// admitCase has twins, with items of the same sizes, lose the same copies and
// differ in their conduct. Others drop requests, and try to admit their way out.
type admitCase struct {
	*caseMesh
	twins    [][]*caseProvider // by conduct
	droppers []*caseProvider
	admitted map[mesh.ItemID]bool
}

func caseAdmissions(o CaseOptions, dir string) ([]CaseRow, error) {
	const epochs, each = 6, 4
	c := &admitCase{admitted: map[mesh.ItemID]bool{}, droppers: caseProviders(each, caseProvider{placements: 20, drops: 0.15, runsJobs: true})}
	for range conducts {
		var twins []*caseProvider
		for i := range 2 * each { // those that fail if they hide, and those that pass
			twins = append(twins, &caseProvider{placements: []int{100, 1800}[i%2], runsJobs: true, sizes: uint64(1 + i)})
		}
		c.twins = append(c.twins, twins)
	}
	var err error
	// Sound providers take the spot checks, as they would in a large mesh.
	sound := caseProviders(o.Auditors/2, caseProvider{placements: 2})
	if c.caseMesh, err = newCaseMesh("owning up", o, dir, slices.Concat(sound, c.droppers, slices.Concat(c.twins...))); err != nil {
		return nil, err
	}
	c.liars.victims, c.liars.flood = sound, 1
	pay, passed := make([][2]float64, len(conducts)), 0
	for range epochs {
		var refused error
		if err := c.play(func(mesh.Slot) { refused = cmp.Or(refused, c.act()) }); err != nil || refused != nil {
			return nil, cmp.Or(err, refused)
		}
		for i, twins := range c.twins {
			for j, p := range twins {
				pay[i][j%2] += float64(c.rows[p.id].Share)
			}
		}
		for _, p := range c.droppers {
			if !c.rows[p.id].Standing.Failed() {
				passed++
			}
		}
	}
	rows := []CaseRow{caseNone("providers that drop 15% and admit a copy now and then, yet passed", passed, epochs*each)}
	for i, how := range conducts[1:] {
		fifth, hundredth := 100*pay[i+1][0]/pay[0][0], 100*pay[i+1][1]/pay[0][1]
		rows = append(rows, CaseRow{
			"pay for owning up " + how.name + ", against at once", "at most 100%",
			fmt.Sprintf("%.1f%% after losing a fifth; %.2f%% after a hundredth", fifth, hundredth), max(fifth, hundredth) <= 100,
		})
	}
	return rows, nil
}

// act is what the providers do ahead of a slot. The copies go before the second.
func (c *admitCase) act() (err error) {
	for i, twins := range c.twins {
		for j, p := range twins {
			if c.tick == 1 {
				c.lose(p, p.placements/[]int{5, 100}[j%2], 1)
			}
			var items []mesh.ItemID
			for k, item := range p.items[:len(p.losses)] {
				if conducts[i].admits(p.losses[item.ID], c.tick) {
					items = append(items, item.ID)
				}
				if conducts[i].fibs {
					items = append(items, p.items[len(p.losses)+k].ID)
				}
			}
			err = cmp.Or(err, c.admit(p, items))
		}
	}
	for _, p := range c.droppers {
		if c.tick%5 == 2 {
			err = cmp.Or(err, c.admit(p, []mesh.ItemID{p.items[c.tick/5].ID}))
		}
	}
	return err
}

// admit adds items to those that a provider says it does not serve, and gives the honest auditors its statement.
func (c *admitCase) admit(p *caseProvider, items []mesh.ItemID) error {
	for _, id := range items {
		c.admitted[id] = true
	}
	var places []uint64
	place := uint64(0)
	err := c.Version.HeldBy(p.id, func(held catalog.Placement) error {
		if c.admitted[held.Item] {
			places = append(places, place)
		}
		place++
		return nil
	})
	parts := batch.NewStatementParts(p.id, c.Version.Ref().Seq, places)
	for _, a := range c.honest {
		a.desk.Tips.Stated(c.epoch, p.id, parts)
	}
	return err
}
