package docket

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestTheCapOnAdmissionsIsDividedAmongProviders(t *testing.T) {
	var carried []Carried
	const fit = MaxAdmitted / leastAdmitted
	for i := range uint64(fit + 10) {
		flood := Carried{Admission: batch.Admission{Provider: mesh.ProviderID(1 + i%3), Catalog: i, Items: []mesh.ItemID{{1}}}}
		carried = append(carried, flood)
	}
	quiet := Carried{Admission: batch.Admission{Items: []mesh.ItemID{{2}}}}
	kept := withinCap(mesh.Hash{}, append(carried, quiet, quiet))
	if len(kept) != fit+1 || kept[fit].Provider != 0 {
		t.Errorf("%d are kept, and the last is of provider %d", len(kept), kept[len(kept)-1].Provider)
	}
}

func TestHundredsOfProvidersCannotFillAVerdictsRoomForAdmissions(t *testing.T) {
	var carried []Carried
	for p := range mesh.ProviderID(MaxAdmitted/batch.MaxAdmitted + 1) {
		carried = append(carried, Carried{Admission: batch.Admission{Provider: p, Items: make([]mesh.ItemID, batch.MaxAdmitted)}})
	}
	left := len(carried) - len(withinCap(mesh.Hash{}, carried))
	if left > 0 {
		t.Errorf("%d providers are left out", left)
	}
}
