package audit

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func TestSeveralProvidersCannotUseUpTheRoomForAdmissions(t *testing.T) {
	const flooders = 10
	for _, auditors := range []int{31, 300} {
		founders := meshtest.New(auditors)
		founders.Genesis.Charter.Params.Rules = lastAdmitting
		m := catalogtest.Found(t, founders, catalogtest.WithJobs(catalogtest.Providers(1+flooders)), catalogtest.Items(22, 1+flooders, 1))
		d := NewDesk(setup(m, 0))
		admit := func(p mesh.ProviderID, slot mesh.Slot, nth byte) error {
			a := batch.Admission{Provider: p, Epoch: 1, Items: []mesh.ItemID{{byte(slot), nth}}}
			a.Sign(catalogtest.ProviderKey(p), m.Genesis.ID())
			return d.Tips.Admit(a, auditors)
		}
		var last *batch.Batch
		for slot := range mesh.Slot(3) {
			for p := range mesh.ProviderID(flooders) {
				for nth := byte(0); nth < 200 && admit(1+p, slot, nth) == nil; nth++ {
				}
			}
			if slot == 2 {
				must(0, admit(0, slot, 0))
			}
			sheet := must(d.Open(1, slot))
			last = must(d.Sign(sheet, d.Close(sheet)))
			d.Hear(last)
		}
		counted := slices.Collect(docket.NewAccount(auditors).Admitted(m.Genesis.ID(), &m.Genesis.Charter.Params, d.now.plan, last, nil))
		if !slices.ContainsFunc(counted, func(a batch.Admission) bool { return a.Provider == 0 }) {
			t.Errorf("with %d auditors, the next batch has %d admissions, and not that of the quiet provider", auditors, len(counted))
		}
	}
}
