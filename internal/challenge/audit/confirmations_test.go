package audit

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Seat 3 carries the admission untested, as a liar would.
func TestOneLiarCannotCarryAnOldDaemonsAdmissionOfIntactCopies(t *testing.T) {
	m := rigMeshUnder(t, lastAdmitting, 1, 5, 2)
	m.items[0].Size = docket.ReadWhole + 1
	m.Mesh = catalogtest.Found(t, m.Mesh.Mesh, catalogtest.WithJobs(catalogtest.Providers(1)), m.items)
	onRig(t, m, func(r *rig) {
		r.adjust = func(_ int, c *Config) { c.Transport.(*prober).passive = true }
		r.startAll()
		for _, copies := range []int{1, 5, 5} {
			r.ownUp(r.heldBy(0)[:copies])
			if r.verdict(); len(r.state.Placements) > 0 || !r.rows[0].Verified() {
				r.t.Errorf("verdict %d has %d findings, and the row %+v", r.table.Epoch, len(r.state.Placements), r.rows[0])
			}
		}
	})
}

// carryFromSlot has a seat carry provider 0's admission in every epoch, in each slot from the given one on.
func (r *rig) carryFromSlot(c *Config, slot mesh.Slot, items []mesh.ItemID) {
	c.Edit = func(o batch.Origin, _ *challenge.Plan, body *batch.Body) {
		if o.Slot >= slot {
			a := batch.Admission{Epoch: o.Epoch, Items: slices.Clone(items)}
			a.Sign(catalogtest.ProviderKey(0), r.Genesis.ID())
			body.Admissions = batch.NewAdmissionList(a)
		}
	}
}

func TestAnAdmissionThatIsTooLateToConfirmCostsItsProviderNoFurtherEpoch(t *testing.T) {
	withAdmissions(t, 2, 40, 10, func(r *rig) {
		gone := r.heldBy(0)[:30]
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			return outcomeIf(r.now().After(r.at(2, 1)) && slices.Contains(gone, t.Item), mesh.BadData)
		}
		r.startAll()
		r.until(1, 9.8)
		r.ownUp(gone)
		r.verdict()
		r.until(2, 5)
		r.ownUp(gone)
		if r.verdict(); len(r.lostItems()) != len(gone) {
			r.t.Errorf("%d copies are lost", len(r.lostItems()))
		}
		r.expectNoFailures(2)
	})
}

func TestAdmissionsThatNeverCountHideALossForOneVerdictAtMost(t *testing.T) {
	for name, c := range map[string]struct {
		slot    mesh.Slot
		refusal mesh.Outcome
		forks   bool
	}{
		"they come in the last slot": {9, mesh.BadData, false},
		"the address is silent":      {0, mesh.NoAnswer, false},
		"the carrier forks":          {0, mesh.BadData, true},
	} {
		withAdmissions(t, 2, 100, 4, func(r *rig) {
			gone := r.heldBy(0)[:90]
			r.answer = func(_ int, t batch.Target) mesh.Outcome {
				return outcomeIf(r.now().After(r.at(1, float64(c.slot)+2)) && slices.Contains(gone, t.Item), c.refusal)
			}
			r.adjust = func(seat int, config *Config) {
				if config.Transport.(*prober).passive = true; seat != 3 {
					return
				}
				r.carryFromSlot(config, c.slot, gone)
				config.Publish = func(b *batch.Batch) error {
					err := r.publish(b)
					if c.forks { // all hear it, and the verdict lacks it
						r.mu.Lock()
						defer r.mu.Unlock()
						delete(r.published, b.Origin())
					}
					return err
				}
			}
			r.startAll()
			for range 4 {
				r.verdict()
				if row := r.rows[0]; int(r.table.Epoch) > 1+int(c.slot)/9 && !row.Standing.Failed() && int(row.Lost) < len(gone) {
					r.t.Errorf("if %s, verdict %d has it as %v, with %d copies lost", name, r.table.Epoch, row.Standing, row.Lost)
				}
			}
		})
	}
}
