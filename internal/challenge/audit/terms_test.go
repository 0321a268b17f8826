package audit

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// After a late verdict an epoch has the new roster, and is audited under the old version.
func TestIdleSeatsAreOfTheRosterThatTheBatchNames(t *testing.T) {
	m := catalogtest.New(t, 7, catalogtest.Providers(3), catalogtest.Items(30, 3, 1))
	old, smaller := m.Version, *m.Genesis.Charter
	smaller.Roster = smaller.Roster[1:]
	m.Change(t, catalog.Draft{Charter: &smaller})
	config := setup(m, 6)
	config.View = func(mesh.Epoch, uint64) (View, error) { return View{Catalog: old, Charter: &smaller}, nil }
	d := NewDesk(config)
	s := must(d.Open(1, 0))
	d.idle[3] = true
	var named []mesh.AuditorID
	for seat := range d.Close(s).Idle.All() {
		named = append(named, old.Charter().Roster[seat].ID)
	}
	if !slices.Equal(named, []mesh.AuditorID{3}) {
		t.Errorf("auditor 3 was found idle, and scoring would read the batch as naming %v", named)
	}
}
