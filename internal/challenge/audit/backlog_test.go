package audit

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/audit/exam"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/rules"
)

// Under any rules, the 7 auditors may make 8 claims each in an epoch.
func TestMarkingGoesOnWhenManyCopiesAreGone(t *testing.T) {
	for _, share := range []byte{100, 180} { // of 256
		withRig(t, 1, 1500, 7, func(r *rig) {
			gone := func(item mesh.ItemID) bool { return item[9] < share }
			r.answer = func(_ int, t batch.Target) mesh.Outcome { return outcomeIf(gone(t.Item), mesh.BadData) }
			r.startAll()
			for range 4 {
				r.verdict()
			}
			if slices.ContainsFunc(r.lostItems(), func(item mesh.ItemID) bool { return !gone(item) }) {
				r.t.Errorf("with %d in 256 gone, an intact copy is marked", share)
			}
			if len(r.lostItems()) < 4*7*8/2 {
				r.t.Errorf("with %d in 256 gone, four verdicts mark %d", share, len(r.lostItems()))
			}
		})
	}
}

func TestEveryCopyThatWasRefusedIsLostTwoVerdictsLater(t *testing.T) {
	withRig(t, 1, 1500, 7, func(r *rig) {
		var refused sync.Map // by item, the time at which it first was
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			gone := t.Item[9] < 100 && r.now().After(r.at(1, 3.2)) // while tickets are being checked
			if gone {
				refused.LoadOrStore(t.Item, r.now())
			}
			return outcomeIf(gone, mesh.BadData)
		}
		r.startAll()
		for range 6 {
			r.verdict()
			late := 0
			for item, at := range refused.Range {
				if r.table.Epoch > 2 && at.(time.Time).Before(r.at(r.table.Epoch-1, 0)) && r.state.Loss(0, item.(mesh.ItemID)) == nil {
					late++
				}
			}
			if late > 0 {
				r.t.Fatalf("verdict %d lacks %d, and has %d", r.table.Epoch, late, len(r.lostItems()))
			}
		}
	})
}

// Only one auditor ever meets the damage, and the others cannot be heard on it for three epochs.
func TestAClaimThatExpiresIsMadeAgain(t *testing.T) {
	withRig(t, 1, 700, 10, func(r *rig) {
		damaged := batch.Target{Item: r.items[0].ID, Size: r.items[0].Size}.Around(r.items[0].Size/2, 1)
		r.answer = func(seat int, t batch.Target) mesh.Outcome {
			meets := t.Item == damaged.Item && t.Offset <= damaged.Offset && damaged.Offset < t.Offset+t.Length
			if meets && seat > 0 && r.now().Before(r.at(4, 0)) {
				return mesh.NotAsked
			}
			return outcomeIf(meets, mesh.BadData)
		}
		tips := new(exam.Tips)
		_ = tips.Damaged(docket.ClaimOn(batch.Lost, damaged))
		r.adjust = func(seat int, c *Config) {
			if seat == 0 {
				c.Tips = tips
			}
		}
		r.startAll()
		for range 5 {
			r.verdict()
		}
		if r.state.Loss(0, damaged.Item) == nil {
			r.t.Errorf("the verdict has %+v", r.state.Placements)
		}
	})
}

// An auditor that returns from an outage can have a verdict before the catalog version that it adopts.
func TestARestartedAuditorDrawsNoCopyThatWasLostAndReleased(t *testing.T) {
	drawsNoReleasedLoss(t, lastAdmitting)
	drawsNoReleasedLoss(t, rules.Newest)
}

func drawsNoReleasedLoss(t *testing.T, under uint64) {
	for _, wasLost := range []bool{true, false} {
		m := rigMeshUnder(t, under, 1, 6, 1)
		var earlier *verdict.Table
		onRig(t, m, func(r *rig) {
			admission := batch.Admission{Epoch: 1}
			for _, item := range r.items {
				admission.Items = append(admission.Items, item.ID)
			}
			admission.Sign(catalogtest.ProviderKey(0), r.Genesis.ID())
			r.adjust = func(_ int, c *Config) {
				c.Tips = new(exam.Tips)
				if wasLost && under == lastAdmitting {
					_ = c.Tips.Admit(admission, 7)
				} else if wasLost {
					c.Tips.Stated(1, 0, r.partsOf(admission.Items))
				}
			}
			r.startAll()
			r.verdict()
			earlier = r.table
		})
		var dropped []mesh.ItemID
		for _, item := range m.items {
			dropped = append(dropped, item.ID)
		}
		planned := m.Version
		latest := verdict.NewTable(earlier.Header, nil)
		latest.Epoch, latest.After.Catalog = 2, m.Change(t, catalog.Draft{Drop: dropped}).Ref()
		m.Version = planned

		for _, restarted := range []bool{true, false} {
			for arrives := range mesh.Slot(3) { // the slot from which the release's version is at hand
				s, slot := setup(m.Mesh, 0), mesh.Slot(0)
				view := s.View
				s.Verdict = func(mesh.Epoch) (*verdict.Table, error) { return earlier, nil }
				s.View = func(e mesh.Epoch, seq uint64) (View, error) {
					if seq == latest.After.Catalog.Seq && slot < arrives {
						return View{}, errors.New("not fetched yet")
					}
					return view(e, seq)
				}
				d := NewDesk(s)
				if !restarted {
					d.Close(must(d.Open(2, 0)))
					d.Learn(earlier, must(docket.Load(earlier)))
				}
				d.Learn(latest, new(docket.State))
				for ; slot < 3; slot++ {
					sheet := must(d.Open(3, slot))
					ask, _ := sheet.Next(m.Genesis.Schedule.SlotStart(3, slot+1))
					// Copies that are only being moved are paid for until they have been, so they are still asked for.
					if _, err := sheet.Target(ask); errors.Is(err, challenge.ErrNothingToAsk) != wasLost {
						t.Errorf("rules %d, lost %v, restarted %v, version from slot %d: drawing in slot %d gave %v", under, wasLost, restarted, arrives, slot, err)
					}
					d.Close(sheet)
				}
			}
		}
	}
}
