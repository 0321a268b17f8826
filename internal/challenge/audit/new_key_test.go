package audit

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// The desk opens slot 0 under the old charter, and slot 1 under the one that has its new key.
func TestAnAuditorTakesUpItsNewKeyWhenLateVerdictsCatchUp(t *testing.T) {
	m := rigMesh(t, 1, 10, 1)
	newKey := meshtest.Key("new key")
	charter, changed := m.Genesis.Charter, *m.Genesis.Charter
	changed.Roster = slices.Clone(changed.Roster)
	changed.Roster[0].Keys = newKey.Public()
	s := setup(m.Mesh, 0)
	s.Secrets = append(s.Secrets, newKey)
	s.View = func(mesh.Epoch, uint64) (View, error) { return View{Catalog: m.Version, Charter: charter}, nil }

	// accepted reports whether the slot's batch is valid under the charter that the desk is now given.
	accepted := func(d *Desk, slot mesh.Slot) bool {
		sheet, err := d.Open(1, slot)
		if err != nil {
			t.Fatal(err)
		}
		b, err := d.Sign(sheet, batch.Body{})
		if err != nil {
			t.Fatal(err)
		}
		return charter.Roster[0].Keys.Sign.Verify(b.ID(), b.Signature)
	}
	d := NewDesk(s)
	if !accepted(d, 0) {
		t.Fatal("the batch from before the change is refused")
	}
	charter = &changed
	if !accepted(NewDesk(s), 1) {
		t.Fatal("a desk that begins after the change does not use the new key")
	}
	if !accepted(d, 1) {
		t.Error("the new key does not sign the slot after the change")
	}
}
