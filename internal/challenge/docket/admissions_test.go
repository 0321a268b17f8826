package docket

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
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

// This adds up the shares of an epoch's batches. See journal/bugs/providers/admissions-crowded-out.md.
//
// Known issue (harm): If thousands of providers each own up to 128 copies in one epoch, its batches have no room for some of
// them. Nor has a verdict, if hundreds own up to more. Those count in a later epoch, and their providers can fail for the lost copies meanwhile.
func TestKnownBugThousandsOfProvidersCanFillAnEpochsRoomForAdmissions(t *testing.T) {
	const auditors, slots, providers = 300, 10, 40_000
	carried := auditors * slots * (NewAccount(auditors).RoomToAdmit(new(mesh.DefaultParams())) / batch.MaxAdmitted)
	knownbug.Expect(t, carried < providers, "at most %d full admissions are carried", carried)
}
