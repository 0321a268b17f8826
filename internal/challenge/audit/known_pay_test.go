package audit

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// ownUp hands an auditor provider 0's admission of losses, for the epoch after the latest verdict.
func (r *rig) ownUp(items []mesh.ItemID) {
	for some := range slices.Chunk(slices.Clone(items), batch.MaxAdmitted) {
		a := batch.Admission{Epoch: r.table.Epoch + 1, Catalog: r.Genesis.Catalog.Seq, Items: some}
		a.Sign(catalogtest.ProviderKey(0), r.Genesis.ID())
		must(0, r.runners[3].config.Tips.Admit(a, len(r.runners)))
	}
}

func (r *rig) heldBy(p mesh.ProviderID) (items []mesh.ItemID) {
	for _, item := range r.items {
		if item.Holders[0].Provider == p {
			items = append(items, item.ID)
		}
	}
	return items
}

// payForAnOutage runs three epochs, with provider 1 off for the last 70% of the second. It returns how many
// epochs' pay that provider gets, if provider 2 gets three for each byte. Each function may add trouble to its epoch.
func payForAnOutage(t *testing.T, itemsEach int, inFirst, inSecond func(*rig)) (epochs float64) {
	withRig(t, 4, itemsEach, 5, func(r *rig) {
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			return outcomeIf(t.Provider == 1 && r.now().After(r.at(2, 3)) && r.now().Before(r.at(3, 0)), mesh.NoAnswer)
		}
		r.startAll()
		pay := &payroll{rig: r}
		for _, trouble := range []func(*rig){inFirst, inSecond, nil} {
			if trouble != nil {
				trouble(r)
			}
			pay.verdict()
		}
		perByte := func(p int) float64 { return float64(pay.paid[p]+pay.storage[p]) / float64(r.rows[p].PassingBytes) }
		epochs = 3 * perByte(1) / perByte(2)
	})
	return epochs
}

// Any break makes an auditor away through the next slot. A run ends at its first failure, so all failures
// fall there, and the rules take them for a late return.
//
// Known issue (harm): A provider that goes off just after a rolling restart of the auditors, or a short split, is only
// disputed. It is paid in full, although it stays off for the rest of that epoch.
func TestKnownBugAProviderThatDiesAfterABreakIsPaid(t *testing.T) {
	if epochs := payForAnOutage(t, 5, nil, nil); epochs > 2.1 {
		t.Fatalf("with no break it is paid for %.2f epochs of 3", epochs)
	}
	for name, trouble := range map[string]func(*rig){
		"a rolling restart": func(r *rig) {
			for seat := range r.runners {
				r.until(2, 2.2+0.1*float64(seat))
				r.stop(seat)
				r.start(seat)
			}
		},
		"a short split": func(r *rig) {
			r.until(2, 1.5)
			r.cut.Store(true)
			r.until(2, 2.7)
			r.cut.Store(false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			epochs := payForAnOutage(t, 5, nil, trouble)
			knownbug.Expect(t, epochs > 2.1, "it is paid for %.2f epochs of 3", epochs)
		})
	}
}

// Drawing gives up after 255 lost copies, so many challenges are not asked, and every slot looks like a break.
//
// Known issue (harm): While a provider with over a tenth of the mesh's challenges has lost nearly all its copies,
// the other providers' outages are only disputed, and are paid in full.
func TestKnownBugOneProvidersLargeLossPaysForOthersOutages(t *testing.T) {
	losing := func(copies int) func(*rig) { return func(r *rig) { r.ownUp(r.heldBy(0)[:copies]) } }
	if epochs := payForAnOutage(t, 500, losing(10), nil); epochs > 2.1 {
		t.Fatalf("beside a small loss it is paid for %.2f epochs of 3", epochs)
	}
	epochs := payForAnOutage(t, 500, losing(499), nil)
	knownbug.Expect(t, epochs > 2.1, "it is paid for %.2f epochs of 3", epochs)
}
