package audit

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/rules"
)

var allSeats = []int{0, 1, 2, 3, 4, 5, 6}

// withStatements runs a test of two providers with 40 copies each, under rules that take statements.
func withStatements(t *testing.T, test func(*rig)) {
	onRig(t, rigMeshUnder(t, rules.First(func(r rules.Row) bool { return r.TakesStatements }), 2, 40, 4), test)
}

// partsOf returns provider 0's statement of some copies.
func (r *rig) partsOf(items []mesh.ItemID) []batch.StatementPart {
	var places []uint64
	for place := range must(r.Version.Holdings(0, catalog.Eventually)).Placements {
		if slices.Contains(items, must(r.Version.Nth(0, catalog.Eventually, place)).Item) {
			places = append(places, place)
		}
	}
	return batch.NewStatementParts(0, r.Version.Ref().Seq, places)
}

// stateTo has provider 0's address give some auditors its statement for the running epoch.
func (r *rig) stateTo(seats []int, items []mesh.ItemID) {
	epoch, _, _ := r.schedule.At(r.now())
	for _, seat := range seats {
		r.runners[seat].config.Tips.Stated(epoch, 0, r.partsOf(items))
	}
}

// refuse has some copies meet silence from a time on, for as long as the result is true.
func (r *rig) refuse(items []mesh.ItemID, from time.Time) *atomic.Bool {
	refusing := new(atomic.Bool)
	refusing.Store(true)
	r.answer = func(_ int, t batch.Target) mesh.Outcome {
		return outcomeIf(refusing.Load() && r.now().After(from) && slices.Contains(items, t.Item), mesh.NoAnswer)
	}
	return refusing
}

// expectUnpaid checks that the latest verdict lists just these of provider 0's copies as not passing, and pays for the others.
func (r *rig) expectUnpaid(items []mesh.ItemID) {
	r.t.Helper()
	var paid uint64
	for _, item := range r.items {
		if item.Holders[0].Provider != 0 {
			continue
		}
		rows := must(verdict.FindFindings(r.table, verdict.PlacementKey(item.ID, 0)))
		unpaid := slices.Contains(items, item.ID)
		if listed := len(rows) > 0 && rows[0].Unavailable; listed != unpaid {
			r.t.Fatalf("verdict %d has %+v for a copy that should be unavailable: %t", r.table.Epoch, rows, unpaid)
		}
		if !unpaid {
			paid += item.Size
		}
	}
	if got := r.rows[0].PassingBytes; got != paid {
		r.t.Errorf("verdict %d pays for %d bytes, want %d", r.table.Epoch, got, paid)
	}
}

func (r *rig) absenceOf(item mesh.ItemID) verdict.Absence {
	if i := slices.IndexFunc(r.state.Absences, func(a verdict.Absence) bool { return a.Item == item }); i >= 0 {
		return r.state.Absences[i]
	}
	return verdict.Absence{}
}

func TestAProviderPassesOnTheRestAndIsPaidAgainOnceItsCopiesAreAskedFor(t *testing.T) {
	withStatements(t, func(r *rig) {
		gone := r.heldBy(0)[:30]
		refusing := r.refuse(gone, r.at(1, 2))
		r.startAll()
		r.until(1, 0.5)
		for range 3 {
			r.stateTo(allSeats, gone)
			r.verdict()
			r.expectNoFailures(r.table.Epoch)
			r.expectUnpaid(gone)
		}
		refusing.Store(false)
		r.verdict()
		r.expectUnpaid(gone) // they were skipped under the last epoch's statement
		if row := r.state.Skip(0, gone[0]); row.Since != 1 || r.rows[0].Suspect != 30 {
			r.t.Errorf("the copy has the row %+v, and its provider %+v", row, r.rows[0])
		}
		refusing.Store(true)
		r.verdict()
		r.expectFailed(0)
	})
}

// A provider hides its copies for most of an epoch, and shows them in the last slot.
func TestACopyThatWasSkippedInAnySlotEarnsNothing(t *testing.T) {
	withStatements(t, func(r *rig) {
		gone := r.heldBy(0)[:30]
		r.startAll()
		r.until(1, 0.5)
		r.stateTo(allSeats, gone)
		r.until(1, 8.5)
		r.stateTo(allSeats, nil)
		r.verdict()
		r.expectUnpaid(gone)
	})
}

func TestAStatementThatNoVerdictCountsHasNothingSkipped(t *testing.T) {
	carry := func(r *rig, gone []mesh.ItemID, liars ...int) {
		r.adjust = func(seat int, c *Config) {
			if slices.Contains(liars, seat) {
				c.Edit = func(_ batch.Origin, _ *challenge.Plan, body *batch.Body) { body.SetStatements(r.partsOf(gone)) }
			}
		}
	}
	for name, c := range map[string]struct {
		told    []int
		prepare func(*rig, []mesh.ItemID)
	}{
		"f auditors have it": {[]int{0, 1}, func(*rig, []mesh.ItemID) {}},
		"f auditors have it, and f liars carry it in batches that the verdict lacks": {[]int{0, 1}, func(r *rig, gone []mesh.ItemID) {
			carry(r, gone, 5, 6)
		}},
	} {
		withStatements(t, func(r *rig) {
			gone := r.heldBy(0)[:30]
			r.refuse(gone, r.at(1, 2))
			c.prepare(r, gone)
			r.startAll()
			r.until(1, 0.5)
			r.stateTo(c.told, gone)
			r.until(2, 0)
			for _, seat := range c.told {
				if _, failures := r.reported(seat, 1, 0); failures == 0 {
					r.t.Errorf("%s: auditor %d has skipped the copies", name, seat)
				}
			}
		})
	}
}

func TestAnAuditorSkipsNothingUntilItsOwnBatchWithTheStatementHasAReceipt(t *testing.T) {
	withStatements(t, func(r *rig) {
		gone := r.heldBy(0)[:30]
		r.refuse(gone, r.at(1, 2))
		r.adjust = func(seat int, c *Config) {
			if seat == 0 {
				c.Publish = func(b *batch.Batch) error {
					r.mu.Lock()
					defer r.mu.Unlock()
					r.published[b.Origin()] = b
					return nil
				}
			}
		}
		r.startAll()
		r.until(1, 0.5)
		r.stateTo(allSeats, gone)
		r.until(2, 0)
		_, unreceipted := r.reported(0, 1, 0)
		if _, others := r.reported(1, 1, 0); unreceipted == 0 || others > 0 {
			r.t.Errorf("the auditor without receipts met %d failures, and another %d", unreceipted, others)
		}
	})
}

// That is all that a forgotten daemon with the provider's key can bring about, since honest auditors ask the listed address.
func TestFLiarsCannotHaveACopyListedByAStatementOrAnAdmission(t *testing.T) {
	withStatements(t, func(r *rig) {
		gone := r.heldBy(0)[:30]
		r.adjust = func(seat int, c *Config) {
			c.Edit = func(o batch.Origin, _ *challenge.Plan, body *batch.Body) {
				a := batch.Admission{Epoch: o.Epoch, Items: slices.Clone(gone)}
				a.Sign(catalogtest.ProviderKey(0), r.Genesis.ID())
				body.Admissions = batch.NewAdmissionList(a)
				if seat < 2 {
					body.SetStatements(slices.Repeat(r.partsOf(gone), 3))
				}
			}
		}
		r.startAll()
		r.verdict()
		r.expectUnpaid(nil)
	})
}

func TestAStatementThatOnlyFPlusOneCarryIsListedAndThenSkippedByAll(t *testing.T) {
	withStatements(t, func(r *rig) {
		gone := r.heldBy(0)[:30]
		r.refuse(gone, r.at(2, 3))
		r.startAll()
		r.until(1, 0.5)
		r.stateTo(allSeats[:3], gone)
		r.verdict()
		r.expectUnpaid(gone)
		r.stop(6)
		r.start(6)
		r.verdict()
		r.expectNoFailures(2)
		r.expectUnpaid(gone)
	})
}

// A relay could replay a statement, or keep back its end.
func TestAStatementCountsOnlyInTheEpochThatItWasFetchedFor(t *testing.T) {
	withStatements(t, func(r *rig) {
		r.startAll()
		r.verdict()
		for _, runner := range r.runners {
			runner.config.Tips.Stated(1, 0, r.partsOf(r.heldBy(0)[:30]))
		}
		r.verdict()
		r.expectUnpaid(nil)
	})
}

func TestAStatementErasesNoFailure(t *testing.T) {
	withStatements(t, func(r *rig) {
		gone := r.heldBy(0)[:36]
		r.refuse(gone, r.at(1, 0))
		r.startAll()
		r.until(1, 3.5)
		r.stateTo(allSeats, gone)
		r.verdict()
		r.expectFailed(0)
	})
}

// A provider hides a copy as soon as that is claimed, to show it again when the claim has expired.
func TestAStatementErasesNoClaimAndClearsNoDamage(t *testing.T) {
	withStatements(t, func(r *rig) {
		damaged := slices.MaxFunc(r.items, func(a, b catalog.Item) int {
			return int(a.Size*uint64(1-a.Holders[0].Provider)) - int(b.Size*uint64(1-b.Holders[0].Provider))
		})
		var mended atomic.Bool
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			return outcomeIf(t.Item == damaged.ID && !mended.Load(), mesh.BadData)
		}
		r.adjust = func(_ int, c *Config) {
			c.Edit = func(_ batch.Origin, _ *challenge.Plan, body *batch.Body) {
				if len(body.Claims) > 0 {
					r.stateTo(allSeats, []mesh.ItemID{damaged.ID})
				}
			}
		}
		r.startAll()
		r.verdict()
		mended.Store(true)
		for range 4 {
			if loss := r.state.Loss(0, damaged.ID); loss == nil || !loss.Lost {
				r.t.Fatalf("verdict %d has the copy as %+v", r.table.Epoch, loss)
			}
			r.verdict()
		}
	})
}

// Hidden epochs must not count among those that permit a release elsewhere, and no return may reset the archive's patience.
func TestAbsencesAddUpUntilTheCopyHasBeenAuditedAnew(t *testing.T) {
	m := rigMeshUnder(t, rules.First(func(r rules.Row) bool { return r.TakesStatements }), 2, 10, 1, func(g *mesh.Genesis) {
		g.Charter.Params.MinRuns = 300
	})
	needed := challenge.AuditEpochs(&m.Genesis.Charter.Params, m.Genesis.Schedule.Slots)
	onRig(t, m, func(r *rig) {
		hidden := r.heldBy(0)[:1]
		r.startAll()
		r.until(1, 0.5)
		for round, passes := range []uint64{1, needed - 1, needed} {
			r.stateTo(allSeats, hidden)
			for range 2 + passes {
				r.verdict()
			}
			if got := r.absenceOf(hidden[0]); int(got.Epochs) != 2*(round+1) {
				r.t.Fatalf("after absence %d and %d passes the record is %+v", round+1, passes, got)
			}
		}
		if r.verdict(); len(r.state.Absences) > 0 {
			r.t.Errorf("a verdict has shown %d passes, and the next still has %+v", needed, r.state.Absences)
		}
	})
}

// Each of the others states up to 128 of its 900 copies. 512 such providers took all the room for admissions.
func TestThousandsOfProvidersCrowdOutNoStatementThatDecidesAPass(t *testing.T) {
	const providers, copies, room = 4000, 900, 2048 // the room of one batch whose results and jobs leave least
	m := rigMeshUnder(t, rules.First(func(r rules.Row) bool { return r.TakesStatements }), 1, 1, 1)
	plan := must(challenge.NewPlan(uniformCatalog{m.Version, providers, copies}, 1))
	every := func(p mesh.ProviderID, stride, count uint64) []batch.StatementPart {
		var places []uint64
		for i := range count {
			places = append(places, i*stride)
		}
		return batch.NewStatementParts(p, 1, places)
	}
	var waiting []batch.StatementPart
	for p := range mesh.ProviderID(providers - 1) {
		waiting = append(waiting, every(p, 7, 1+uint64(p)%128)...)
	}
	waiting = append(waiting, every(providers-1, 2, copies/2)...)
	used := 0
	for _, part := range neediestFirst(plan, waiting) {
		if used += len(part.Key()); part.Provider == providers-1 && used > room {
			t.Errorf("the provider that has lost half waits behind %d bytes", used)
		}
	}
}

// uniformCatalog gives many providers as many copies each.
type uniformCatalog struct {
	*catalog.Version
	providers int
	copies    uint64
}

func (u uniformCatalog) Providers() []catalog.Provider { return make([]catalog.Provider, u.providers) }

func (u uniformCatalog) Holdings(mesh.ProviderID, mesh.Epoch) (catalog.Holdings, error) {
	return catalog.Holdings{Placements: u.copies, Bytes: u.copies}, nil
}
