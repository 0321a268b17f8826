package audit

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

type timing struct{ answer, grace, epoch, roundTrip time.Duration }

// loneSilence is one challenge of an auditor's first slot that meets silence.
type loneSilence struct {
	nth     int           // of the slot's challenges; negative counts from its end
	takes   time.Duration // 0 if the connection is refused
	cutFrom func(asked, slotEnd time.Time) time.Time
}

// report returns how many silences and passes the slot's batch has.
func (c loneSilence) report(t *testing.T, times timing) (silences, passes, runs int) {
	keys := meshtest.New(7)
	keys.Genesis.Schedule = mesh.NewSchedule(time.Date(2000, 1, 1, 0, 0, 1, 0, time.UTC), times.epoch)
	keys.Genesis.Schedule.GraceMillis = times.grace.Milliseconds()
	keys.Genesis.Charter.Params.AnswerMillis = uint64(times.answer.Milliseconds())
	m := catalogtest.Found(t, keys, catalogtest.Providers(8), catalogtest.Items(80, 8, 1))
	sheet, end := must(NewDesk(setup(m, 0)).Open(1, 0)), m.Genesis.Schedule.SlotStart(1, 1)
	runs = sheet.Left()
	var ask Ask
	for range (runs+c.nth)%runs + 1 {
		ask, _ = sheet.Next(end)
	}
	target := must(sheet.Target(ask))
	bubble.Test(t, func(*testing.T) {
		var asked atomic.Bool
		var cutFrom atomic.Pointer[time.Time]
		published := make(chan *batch.Batch, mesh.MaxSlots)
		runner := NewRunner(Config{
			Setup: setup(m, 0), Publish: func(b *batch.Batch) error { published <- b; return nil },
			Peers: &rigPeers{roundTrip: times.roundTrip, cut: func() bool {
				from := cutFrom.Load()
				return from != nil && !time.Now().Before(*from)
			}},
			Transport: probing(func(_ context.Context, _ View, t batch.Target) ([]byte, mesh.Outcome, error) {
				if t != target || time.Now().Before(ask.Moment) || asked.Swap(true) {
					return nil, mesh.Pass, nil
				}
				if c.cutFrom != nil {
					cutFrom.Store(new(c.cutFrom(time.Now(), end)))
				}
				time.Sleep(c.takes)
				return nil, mesh.NoAnswer, nil
			}),
		})
		defer start(runner)()
		for _, result := range (<-published).Results.Range(0, runs) {
			silences, passes = silences+result.Challenges()-int(result.Passes), passes+int(result.Passes)
		}
	})
	return silences, passes, runs
}

func TestALoneSilenceIsReportedOnlyIfTheLinkHoldsAroundIt(t *testing.T) {
	const ms = time.Millisecond
	for _, times := range []timing{
		{200 * ms, 400 * ms, 5 * time.Second, 20 * ms},
		{800 * ms, 1600 * ms, 8 * time.Second, 100 * ms},
		{5000 * ms, 8000 * ms, 5 * time.Minute, 400 * ms},
		{5000 * ms, 8000 * ms, time.Hour, 400 * ms},
	} {
		for name, c := range map[string]struct {
			cutFrom func(asked, slotEnd time.Time) time.Time
			kept    bool
		}{
			"no cut":               {nil, true},
			"cut as it was asked":  {func(asked, _ time.Time) time.Time { return asked }, false},
			"cut after the answer": {func(_, end time.Time) time.Time { return end.Add(times.answer + (times.grace-times.answer)/4) }, true},
		} {
			t.Run(fmt.Sprint(times.answer, " ", times.epoch, " ", name), func(t *testing.T) {
				for _, nth := range []int{0, 100, -1} {
					for _, takes := range []time.Duration{0, times.answer} {
						silences, passes, runs := loneSilence{nth, takes, c.cutFrom}.report(t, times)
						if c.kept && (silences != 1 || passes == 0) || !c.kept && (silences != 0 || passes > (runs+nth)%runs) {
							t.Errorf("challenge %d, silent for %v: %d silences and %d passes reported", nth, takes, silences, passes)
						}
					}
				}
			})
		}
	}
}

func TestAOneWaySplitThatComesAndGoesFailsNobodyThoughItsPingsArriveLate(t *testing.T) {
	for _, every := range []time.Duration{370 * time.Millisecond, 500 * time.Millisecond, 1100 * time.Millisecond} {
		withRig(t, 8, 10, 30, func(r *rig) {
			r.answer = func(seat int, t batch.Target) mesh.Outcome {
				return outcomeIf(r.across(seat, t.Provider), mesh.NoAnswer)
			}
			r.startAll()
			r.until(1, 0.25)
			r.flap(rigAnswer*5/4, every, r.at(3, 0))
			for range 2 {
				r.verdict()
				r.expectNoFailures(r.table.Epoch)
			}
		})
	}
}

// flap cuts the network for a while, at regular times from now on.
func (r *rig) flap(lasting, every time.Duration, until time.Time) {
	for from := time.Duration(0); r.now().Add(from).Before(until); from += every {
		time.AfterFunc(from, func() { r.cut.Store(true) })
		time.AfterFunc(from+lasting, func() { r.cut.Store(false) })
	}
}

func TestSlowProvidersVoidNothingAndShieldNobody(t *testing.T) {
	withRig(t, 8, 10, 30, func(r *rig) {
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			if slots := r.now().Sub(r.at(1, 0)) / r.schedule.SlotLength(); t.Provider > 3 && slots%9 < 4 {
				time.Sleep(rigAnswer - time.Millisecond)
			}
			return outcomeIf(t.Provider == 0 && r.now().After(r.at(2, 7)), mesh.NoAnswer)
		}
		r.startAll()
		r.verdict()
		r.expectFailed()
		r.verdict()
		r.expectFailed(0)
		for seat, runner := range r.runners {
			if voided := runner.Stats().Voided; voided != 0 {
				r.t.Errorf("auditor %d voided %d challenges", seat, voided)
			}
		}
	})
}

// Pings are lost, and the times at which they were sent are wrong once the clock is right again.
func TestAClockJumpDuringASplitShieldsNobody(t *testing.T) {
	for _, jump := range []time.Duration{30 * 24 * time.Hour, 1700 * time.Millisecond, -700 * time.Millisecond, -time.Hour} {
		withRig(t, 4, 5, 5, func(r *rig) {
			r.answer = func(seat int, t batch.Target) mesh.Outcome {
				dead := t.Provider == 0 && r.offset.Load() == 1 && r.now().After(r.at(3, 5))
				return outcomeIf(dead || r.across(seat, t.Provider), mesh.NoAnswer)
			}
			r.startAll()
			r.until(2, 0.3)
			r.cut.Store(true)
			time.Sleep(rigAnswer)
			r.offset.Store(int64(jump))
			time.Sleep(time.Second)
			r.offset.Store(1) // right again, and excused from signing in time
			r.cut.Store(false)
			for range 2 {
				r.verdict()
				r.expectFailed()
			}
			r.verdict()
			r.expectFailed(0)
		})
	}
}

func (r *rig) expectNoneFailedFrom(first mesh.ProviderID) {
	r.t.Helper()
	for _, row := range r.rows[first:] {
		if row.Standing.Failed() {
			r.t.Errorf("verdict %d: provider %d is %v", r.table.Epoch, row.ID, row.Standing)
		}
	}
}

func TestAOneWaySplitThatComesAndGoesDoesNotFailARepairedProviderAgain(t *testing.T) {
	withRig(t, 4, 5, 30, func(r *rig) {
		r.answer = func(seat int, t batch.Target) mesh.Outcome {
			return outcomeIf(t.Provider == 0 && (r.now().Before(r.at(2, 0)) || r.cut.Load() && seat < 4), mesh.NoAnswer)
		}
		r.startAll()
		r.until(2, 0.1)
		r.flap(rigAnswer*5/4, 1000*time.Millisecond, r.at(5, 0))
		r.verdict()
		r.expectFailed(0)
		for range 3 {
			r.verdict()
			r.expectFailed()
		}
	})
}

// A router that says "unreachable", or a firewall that resets, ends a challenge at once.
func TestASplitThatRefusesConnectionsFailsNobody(t *testing.T) {
	for _, lasting := range []time.Duration{rigAnswer * 5 / 4, rigAnswer * 9 / 10} {
		t.Run(lasting.String(), func(t *testing.T) {
			withRig(t, 8, 10, 30, func(r *rig) {
				r.adjust = func(seat int, c *Config) {
					c.Transport.(*prober).probe = func(_ context.Context, _ View, t batch.Target) ([]byte, mesh.Outcome, error) {
						return nil, outcomeIf(r.across(seat, t.Provider), mesh.NoAnswer), nil
					}
				}
				r.startAll()
				r.until(2, 0.2)
				r.flap(lasting, 500*time.Millisecond, r.at(3, 0))
				for range 2 {
					r.verdict()
					r.expectNoneFailedFrom(0)
				}
			})
		})
	}
}

// Providers from 6 on answer at once.
func TestSlowProvidersHideNoSplit(t *testing.T) {
	withRig(t, 8, 10, 30, func(r *rig) {
		r.answer = func(seat int, t batch.Target) mesh.Outcome {
			if r.across(seat, t.Provider) {
				return mesh.NoAnswer
			}
			if t.Provider < 6 {
				time.Sleep(rigAnswer * 9 / 10)
			}
			return mesh.Pass
		}
		r.startAll()
		r.verdict()
		r.until(3, 0.35)
		r.flap(rigAnswer*5/4, 1000*time.Millisecond, r.at(4, 0))
		for range 2 {
			r.verdict()
			r.expectNoneFailedFrom(6)
		}
	})
}

// Which challenges count must be the same whether the provider serves or is silent.
func TestWhatCountsDoesNotDependOnWhatItMet(t *testing.T) {
	var counted [2][]bool
	m := rigMesh(t, 8, 10, 30)
	for i, outcome := range []mesh.Outcome{mesh.Pass, mesh.NoAnswer} {
		onRig(t, m, func(r *rig) {
			r.answer = func(int, batch.Target) mesh.Outcome { return outcome }
			r.start(0)
			r.until(1, 0.5)
			r.flap(rigAnswer*5/8, time.Hour, r.at(1, 1))
			r.until(1, 2)
			results := r.batches(func(*batch.Batch) bool { return true })[0].Results
			for _, result := range results.Range(0, results.Runs) {
				counted[i] = append(counted[i], result.Challenges() > 0)
			}
		})
	}
	if !slices.Equal(counted[0], counted[1]) || !slices.Contains(counted[0], true) || !slices.Contains(counted[0], false) {
		t.Errorf("of passes these counted: %v\nand of silences: %v", counted[0], counted[1])
	}
}

// The process stops between two rounds of pings, and finds its deadlines passed.
func TestAStalledProcessBlamesNoProvider(t *testing.T) {
	withRig(t, 8, 10, 30, func(r *rig) {
		r.answer = func(int, batch.Target) mesh.Outcome {
			return outcomeIf(r.now().After(r.at(1, 2.4)) && r.now().Before(r.at(1, 2.6)), mesh.NoAnswer)
		}
		r.start(0)
		r.until(1, 2.5)
		r.runners[0].post(func(*Desk) { time.Sleep(rigAnswer * 3 / 4) })
		r.until(2, 1)
		r.expectNoFailures(1)
		if passes, _ := r.reported(0, 1, 0); passes != 10 || r.runners[0].Stats().Voided == 0 {
			r.t.Errorf("%d passes of a run, and stats of %+v", passes, r.runners[0].Stats())
		}
	})
}

// Auditor 0 is cut off for six slots, and gets its peers back two slots before its
// providers. Two liars are ready to agree with whatever it then says of the others.
func TestAnAuditorThatReachesNoProviderHarmsNobody(t *testing.T) {
	withRig(t, 8, 5, 43, func(r *rig) {
		cut := func() bool { return r.now().Before(r.at(1, 6.5)) }
		r.answer = func(seat int, _ batch.Target) mesh.Outcome {
			return outcomeIf(seat == 0 && r.now().Before(r.at(1, 8.5)), mesh.NoAnswer)
		}
		r.adjust = func(seat int, c *Config) {
			if seat == 0 {
				c.Peers = &rigPeers{cut: cut}
			} else if seat > 4 {
				c.Edit = func(_ batch.Origin, _ *challenge.Plan, body *batch.Body) { body.Idle = batch.NewSet([]int{1, 2, 3, 4}) }
			}
		}
		r.startAll()
		r.mu.Lock()
		deaf := r.runners[0]
		r.runners[0] = NewRunner(Config{}) // takes the batches that auditor 0 misses
		r.mu.Unlock()
		r.until(1, 6.5)
		for _, b := range r.batches(func(b *batch.Batch) bool { return b.Author != 0 }) {
			deaf.Hear(b)
		}
		r.mu.Lock()
		r.runners[0] = deaf
		r.mu.Unlock()
		r.verdict()
		r.expectFailed()
		if named := r.batches(func(b *batch.Batch) bool { return b.Author == 0 && b.Idle.Len()+len(b.Claims) > 0 }); len(named) > 0 {
			r.t.Errorf("in slot %d it reports %+v", named[0].Slot, named[0].Evidence)
		}
		for _, row := range must(r.table.AuditorRows())[1:5] {
			if row.Trust < verdict.Unit*9/10 {
				r.t.Errorf("an honest auditor has the row %+v", row)
			}
		}
	})
}
