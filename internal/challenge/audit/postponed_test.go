package audit

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestACopyIsNotDrawnWhileItIsOrMayBePostponed(t *testing.T) {
	const listed, now = 10, 11
	m := rigMesh(t, 1, 1, 43)
	assigned := catalog.Item{ID: mesh.ItemID{1}, Size: m.items[0].Size, Holders: []catalog.Holder{{Due: listed}}}
	m.Change(t, catalog.Draft{Items: catalog.Sorted(assigned)})
	for name, tc := range map[string]struct {
		final     mesh.Epoch
		postponed verdict.Postponed
		drawn     bool
	}{
		"due":                     {now - 2, nil, true},
		"others are postponed":    {now - 1, verdict.Postponed{listed - 1: now + 1}, true},
		"postponed until now":     {now - 1, verdict.Postponed{listed: now}, true},
		"postponed":               {now - 1, verdict.Postponed{listed: now + 1}, false},
		"the verdicts are behind": {2, nil, false},
	} {
		d, last := NewDesk(setup(m.Mesh, 0)), verdict.Origin(m.Genesis)
		last.Epoch = tc.final
		d.Learn(last, &docket.State{Postponed: tc.postponed})
		sheet, asked := must(d.Open(now, 0)), map[mesh.ItemID]bool{}
		end := m.Genesis.Schedule.SlotStart(now, 1)
		for ask, ok := sheet.Next(end); ok; ask, ok = sheet.Next(end) {
			asked[must(sheet.Target(ask)).Item] = true
		}
		if asked[assigned.ID] != tc.drawn || !asked[m.items[0].ID] {
			t.Errorf("%s: it asks for %v", name, asked)
		}
	}
}
