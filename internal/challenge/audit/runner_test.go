package audit

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"weak"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestEveryChallengeIsWhatTheRevealedSeedSays(t *testing.T) {
	withRig(t, 5, 20, 3, func(r *rig) {
		var seen sync.Map
		r.adjust = func(_ int, c *Config) {
			c.Observe = func(o challenge.Observation) {
				if late := r.now().Sub(o.Moment); late < 0 || late > 20*time.Millisecond {
					r.t.Errorf("asked %v after its moment", late)
				}
				o.Moment = o.Moment.UTC()
				seen.Store(o, true)
			}
		}
		r.startAll()
		r.verdict()
		r.expectFailed()
		plan, _ := challenge.NewPlan(r.Version, 1)
		batches := r.batches(func(b *batch.Batch) bool { return b.Epoch == 1 })
		for _, b := range batches {
			for run := range plan.Runs() {
				o, err := plan.Expand(r.schedule, []*batch.Batch{b}, run, 0, nil)
				if _, asked := seen.Load(o); err != nil || !asked || b.Results.At(run) != batch.Passed {
					r.t.Fatalf("%+v was not asked once and passed (%v)", o, err)
				}
			}
		}
		if len(batches) != 70 {
			r.t.Fatalf("%d batches", len(batches))
		}
	})
}

func TestARunEndsAtItsFirstFailureAcrossARestart(t *testing.T) {
	for _, newCatalog := range []bool{false, true} {
		withRig(t, 3, 20, 20, func(r *rig) {
			r.answer = func(_ int, t batch.Target) mesh.Outcome {
				return outcomeIf(t.Provider == 1 && r.now().Before(r.at(1, 3)), mesh.NoAnswer)
			}
			r.start(0)
			r.until(1, 4.5)
			r.stop(0)
			if newCatalog { // its runs are numbered otherwise
				var drop []mesh.ItemID
				for i := 0; i < len(r.items); i += 3 {
					drop = append(drop, r.items[i].ID)
				}
				r.Change(r.t, catalog.Draft{Drop: drop})
			}
			var again atomic.Int64
			r.answer = func(_ int, t batch.Target) mesh.Outcome {
				if t.Provider == 1 {
					again.Add(1)
				}
				return mesh.Pass
			}
			r.start(0)
			r.until(1, 10)
			asked := again.Load()
			r.until(2, 2)
			later := 0
			for _, b := range r.batches(func(b *batch.Batch) bool { return b.Epoch == 1 && b.Slot >= 4 }) {
				if results, present := b.Later(); present {
					later += results.PassedRuns()
				}
			}
			if asked > 6*20 || later < 5*20 {
				r.t.Errorf("new catalog %v: 20 ended runs were asked %d times in six slots, and have %d later passes", newCatalog, asked, later)
			}
			for run := 20; run < 40 && !newCatalog; run++ {
				if passes, failures := r.reported(0, 1, run); passes != 0 || failures != 1 {
					r.t.Errorf("run %d reported %d passes and %d failures", run, passes, failures)
				}
			}
			if passes, _ := r.reported(0, 2, 20); passes == 0 {
				r.t.Error("the next epoch did not begin afresh")
			}
		})
	}
}

func TestMissedSlotsAreNeverSignedAndAreMadeUp(t *testing.T) {
	withRig(t, 3, 20, 5, func(r *rig) {
		r.until(1, 4.5)
		r.start(0)
		r.until(2, 2)
		if first := r.batches(func(*batch.Batch) bool { return true })[0]; first.Slot != 4 {
			r.t.Errorf("the first batch is of slot %d", first.Slot)
		}
		for run := range 15 {
			if passes, _ := r.reported(0, 1, run); passes != 10 {
				r.t.Errorf("run %d has %d passes, want 10", run, passes)
			}
		}
	})
}

func TestAProviderOfflineForAnyTwelvePercentOfAnEpochFails(t *testing.T) {
	const starts = 45 // of the outage: every fifth of a slot, up to the one that ends with the epoch
	withRig(t, starts+5, 5, 43, func(r *rig) {
		r.adjust = func(seat int, c *Config) {
			c.Generate = func(p mesh.ProviderID, at time.Time) (mesh.Outcome, bool) {
				from := float64(p) / 5
				offline := p < starts && !at.Before(r.at(1, from)) && at.Before(r.at(1, from+1.2))
				return outcomeIf(offline && seat > 1, mesh.NoAnswer), true // two auditors cover for it
			}
		}
		r.startAll()
		r.verdict()
		var offline []mesh.ProviderID
		for p := range mesh.ProviderID(starts) {
			offline = append(offline, p)
		}
		r.expectFailed(offline...)
	})
}

func TestDeadAndSlowProvidersStarveNobody(t *testing.T) {
	withRig(t, 100, 5, 5, func(r *rig) {
		r.adjust = func(_ int, c *Config) { c.MaxInFlight = 64 } // 40 are in flight on average
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			if t.Provider%10 == 0 {
				time.Sleep(rigAnswer - time.Millisecond)
			}
			return outcomeIf(t.Provider%10 == 1, mesh.NoAnswer)
		}
		r.start(0)
		r.until(2, 2)
		for run := range 500 {
			if passes, failures := r.reported(0, 1, run); run/5%10 != 1 && passes != 10 || run/5%10 == 1 && failures != 1 {
				r.t.Fatalf("run %d has %d passes and %d failures", run, passes, failures)
			}
		}
	})
}

func TestOverloadIsNotAskedAndNeverAFailure(t *testing.T) {
	withRig(t, 20, 5, 10, func(r *rig) {
		r.adjust = func(_ int, c *Config) { c.MaxInFlight = 8 }
		r.answer = func(int, batch.Target) mesh.Outcome {
			time.Sleep(rigAnswer / 2)
			return mesh.Pass
		}
		r.startAll()
		r.verdict()
		r.expectFailed()
		if s := r.runners[0].Stats(); s.NotAsked == 0 || s.Passed == 0 || s.NoAnswer+s.BadData != 0 {
			r.t.Fatalf("stats are %+v", s)
		}
	})
}

func TestAnEvenSplitOfTheWholeNetworkFailsNobody(t *testing.T) {
	for _, from := range []float64{3.5, 3.95, 8.7, 10.1} {
		withRig(t, 10, 5, 20, func(r *rig) {
			r.answer = func(seat int, t batch.Target) mesh.Outcome {
				return outcomeIf(t.Provider == 9 || r.cut.Load() && seat%2 != int(t.Provider%2), mesh.NoAnswer)
			}
			r.startAll()
			r.verdict()
			r.until(2, from)
			r.cut.Store(true)
			time.AfterFunc(3*r.schedule.SlotLength(), func() { r.cut.Store(false) })
			for range 2 {
				r.verdict()
				r.expectFailed(9)
			}
			if len(r.state.Placements) != 0 || r.runners[0].Stats().Voided == 0 {
				r.t.Errorf("split from slot %v: rows %+v, stats %+v", from, r.state.Placements, r.runners[0].Stats())
			}
		})
	}
}

// In a small mesh, a few flaky providers make it usual for as many to fall
// silent in a slot as a split takes away.
func TestAnEvenSplitFailsNobodyWhereSomeSilenceIsUsual(t *testing.T) {
	const flaky = 6
	for _, from := range []float64{0.9, 3.5, 3.95, 8.7} {
		withRig(t, 10, 5, 30, func(r *rig) {
			var asked atomic.Int64
			r.answer = func(seat int, t batch.Target) mesh.Outcome {
				dropped := t.Provider < flaky && asked.Add(1)%50 == 0
				return outcomeIf(dropped || r.cut.Load() && seat%2 != int(t.Provider%2), mesh.NoAnswer)
			}
			r.startAll()
			if from > 2 { // the first verdict comes two slots into epoch 2
				r.verdict()
			}
			r.until(2, from)
			r.cut.Store(true)
			time.AfterFunc(25*r.schedule.SlotLength()/2, func() { r.cut.Store(false) })
			for range 3 {
				r.verdict()
				for _, row := range r.rows[flaky:] {
					if row.Standing.Failed() {
						r.t.Errorf("split from slot %v: epoch %d has %+v", from, r.table.Header.Epoch, row)
					}
				}
			}
		})
	}
}

// An auditor whose own packets are lost goes on hearing its peers for a moment.
func TestAOneWaySplitFailsNobody(t *testing.T) {
	withRig(t, 24, 5, 2, func(r *rig) {
		var split atomic.Bool
		r.answer = func(seat int, t batch.Target) mesh.Outcome {
			return outcomeIf(split.Load() && seat%2 != int(t.Provider%2), mesh.NoAnswer)
		}
		r.startAll()
		r.until(2, 0.8)
		split.Store(true)
		time.Sleep(rigAnswer * 6 / 10)
		r.cut.Store(true)
		r.verdict()
		r.verdict()
		r.expectFailed()
	})
}

func TestWithoutALinkAuditingGoesOnAndNothingCounts(t *testing.T) {
	withRig(t, 10, 5, 20, func(r *rig) {
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			if t.Item == r.items[8].ID && r.cut.Load() {
				return mesh.BadData
			}
			return outcomeIf(t.Provider == 9, mesh.NoAnswer)
		}
		r.startAll()
		r.until(1, 9.99)
		r.cut.Store(true)
		r.verdict()
		r.verdict()
		r.expectFailed(9)
		if slices.ContainsFunc(r.rows, func(row verdict.ProviderRow) bool { return !row.Unverified }) || r.state.Loss(8, r.items[8].ID) == nil {
			r.t.Errorf("the split has rows %+v, and losses %+v", r.rows, r.state.Placements)
		}
	})
}

func TestClockJumpsDoNoLastingHarm(t *testing.T) {
	for _, jump := range []time.Duration{30 * 24 * time.Hour, 1700 * time.Millisecond, -700 * time.Millisecond, -4 * time.Second, -time.Hour} {
		withRig(t, 4, 5, 5, func(r *rig) {
			r.answer = func(_ int, t batch.Target) mesh.Outcome { return outcomeIf(t.Provider == 3, mesh.BadData) }
			r.start(0)
			r.until(2, 3.3)
			r.offset.Store(int64(jump))
			time.Sleep(time.Second)
			r.offset.Store(1) // right again, and excused from signing in time
			r.until(4, 2)
			if _, failures := r.reported(0, 2, 15); failures != 1 {
				r.t.Errorf("jump of %v: a run failed %d times", jump, failures)
			}
			if passes, _ := r.reported(0, 3, 0); passes != 10 {
				r.t.Errorf("jump of %v: the next epoch has %d passes of a run", jump, passes)
			}
			if signed := r.batches(func(b *batch.Batch) bool { return b.Epoch > 4 }); len(signed) > 3 {
				r.t.Errorf("jump of %v: signed %d slots that it passed over", jump, len(signed))
			}
		})
	}
}

func TestASlotSignedByAnEarlierProcessIsNotRunAgain(t *testing.T) {
	withRig(t, 4, 5, 5, func(r *rig) {
		r.start(0)
		r.until(1, 5.5)
		r.stop(0)
		r.offset.Store(int64(-2 * time.Second))
		r.start(0)
		r.until(2, 2)
		if passes, _ := r.reported(0, 1, 0); passes != 10 { // and publish has seen no slot twice
			r.t.Fatalf("%d passes", passes)
		}
	})
}

func TestNothingIsAskedJustAfterACutoff(t *testing.T) {
	withRig(t, 50, 5, 20, func(r *rig) {
		from, to := challenge.Hush(r.schedule, 2)
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			if now := r.now(); now.After(from.Add(10*time.Millisecond)) && now.Before(to) {
				r.t.Errorf("asked %v after cutoff", now.Sub(from))
			}
			return outcomeIf(t.Provider%5 == 0, mesh.NoAnswer)
		}
		r.start(0)
		r.until(2, 4)
	})
}

func TestNoSlotIsRunWhileTheHostRefuses(t *testing.T) {
	withRig(t, 4, 5, 5, func(r *rig) {
		r.adjust = func(_ int, c *Config) {
			view := c.View
			c.View = func(epoch mesh.Epoch, seq uint64) (View, error) {
				if r.now().Before(r.at(1, 8.5)) {
					return View{}, errors.New("the clock is off")
				}
				return view(epoch, seq)
			}
		}
		r.start(0)
		r.until(2, 0.9)
		slots := r.batches(func(*batch.Batch) bool { return true })
		if len(slots) != 2 || slots[0].Slot != 8 {
			r.t.Fatalf("signed %d slots", len(slots))
		}
	})
}

func TestOversizedResultsAreCutToFit(t *testing.T) {
	withRig(t, 90, 1, 1400, func(r *rig) {
		r.Genesis.Charter.Params.BatchProviders = 21 // 11 kB
		r.adjust = func(_ int, c *Config) {
			c.Generate = func(_ mesh.ProviderID, at time.Time) (mesh.Outcome, bool) {
				return outcomeIf(at.UnixMicro()%2 == 0, mesh.NoAnswer), true
			}
			c.Transport.(*prober).probe = func(context.Context, View, batch.Target) ([]byte, mesh.Outcome, error) { panic("not generated") }
		}
		r.start(0)
		r.until(1, 1.5)
		batches := r.batches(func(*batch.Batch) bool { return true }) // publish has checked the size
		if len(batches) != 1 || batches[0].Results.PassedRuns() < 5000 || !slices.Contains(batches[0].Results.Range(0, 126_000), batch.Result{}) {
			r.t.Fatalf("%d batches", len(batches))
		}
	})
}

func TestASplitFailsNoGoodProviderWhereOthersDropRequests(t *testing.T) {
	withRig(t, 8, 5, 75, func(r *rig) {
		r.answer = func(seat int, t batch.Target) mesh.Outcome {
			drops := t.Provider >= 4 && mesh.Sum("drop", t.Item[:], fmt.Append(nil, seat, r.now().UnixMilli()))[0] < 10
			return outcomeIf(drops || r.cut.Load() && seat%2 != int(t.Provider%2), mesh.NoAnswer)
		}
		r.startAll()
		r.verdict()
		r.until(2, 4.6)
		r.cut.Store(true)
		time.AfterFunc(r.schedule.EpochLength()*3/2, func() { r.cut.Store(false) })
		for range 3 {
			r.verdict()
			for _, row := range r.rows[:4] {
				if row.Standing.Failed() {
					r.t.Errorf("verdict %d fails perfect provider %d", r.table.Epoch, row.ID)
				}
			}
		}
	})
}

func TestABacklogOfBatchesCostsNoSlot(t *testing.T) {
	withRig(t, 8, 5, 5, func(r *rig) {
		r.start(0)
		r.until(1, 1.5)
		runner, heard := r.runners[0], 0
		runner.mu.Lock()
		for i := range 300 { // six slots' worth
			runner.inbox = append(runner.inbox, func(*Desk) {
				if time.Sleep(10 * time.Millisecond); heard == i {
					heard++
				}
			})
		}
		runner.mu.Unlock()
		r.until(2, 1)
		r.stop(0)
		if signed := len(r.batches(func(b *batch.Batch) bool { return b.Epoch == 1 })); signed != 10 || heard != 300 {
			r.t.Errorf("%d slots were signed, and %d batches heard in order", signed, heard)
		}
	})
}

// On a bad day follow-ups wait for epochs, and a slot's marks take megabytes.
func TestAWaitingFollowUpDoesNotKeepItsSlotInMemory(t *testing.T) {
	m := rigMesh(t, 2, 5, 1)
	d := NewDesk(setup(m.Mesh, 0))
	s := must(d.Open(1, 0))
	ask, _ := s.Next(m.Genesis.Schedule.Start(2))
	s.Record(ask, mesh.NoAnswer, 0)
	d.Close(s)
	closed := weak.Make(s)
	if runtime.GC(); closed.Value() != nil || !d.exams.Wanted(ask.Provider) {
		t.Errorf("the sheet is kept: %v; a follow-up waits: %v", closed.Value() != nil, d.exams.Wanted(ask.Provider))
	}
}
