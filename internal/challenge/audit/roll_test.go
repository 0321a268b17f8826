package audit

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

// patientQuorum is always heard. Unlike the rig's, it gets a call that was made
// during a cut as soon as that ends, as it would over TCP.
type patientQuorum struct {
	cut       func() bool
	roundTrip time.Duration
	calls     atomic.Int64
	answered  atomic.Int64
}

func (*patientQuorum) Heard(mesh.Roster) time.Time { return time.Now() }
func (q *patientQuorum) Answered(mesh.Roster) bool { return q.answered.Load() == q.calls.Load() }
func (q *patientQuorum) Call()                     { q.deliver(q.calls.Add(1)) }

func (q *patientQuorum) deliver(call int64) {
	switch {
	case call != q.calls.Load():
	case q.cut():
		time.AfterFunc(time.Millisecond, func() { q.deliver(call) })
	default:
		time.AfterFunc(q.roundTrip, func() {
			if call == q.calls.Load() {
				q.answered.Store(call)
			}
		})
	}
}

func never() bool { return false }

type timing struct{ answer, grace, epoch, roundTrip time.Duration }

// loneSilence is one challenge of an auditor's first slot that meets silence.
type loneSilence struct {
	nth     int           // of the slot's challenges; negative counts from its end
	takes   time.Duration // 0 if the connection is refused
	cutFrom func(asked, slotEnd time.Time) time.Time
}

// report returns how many silences and passes the slot's batch has.
func (c loneSilence) report(t *testing.T, times timing) (silences, passes int) {
	keys := meshtest.New(7)
	keys.Genesis.Schedule = mesh.NewSchedule(time.Date(2000, 1, 1, 0, 0, 1, 0, time.UTC), times.epoch)
	keys.Genesis.Schedule.GraceMillis = times.grace.Milliseconds()
	keys.Genesis.Charter.Params.AnswerMillis = uint64(times.answer.Milliseconds())
	m := catalogtest.Found(t, keys, catalogtest.Providers(8), catalogtest.Items(80, 8, 1))
	sheet, end := must(NewDesk(setup(m, 0)).Open(1, 0)), m.Genesis.Schedule.SlotStart(1, 1)
	runs := sheet.Left()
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
			Quorum: &patientQuorum{roundTrip: times.roundTrip, cut: func() bool {
				from := cutFrom.Load()
				return from != nil && !time.Now().Before(*from)
			}},
			Probe: func(_ context.Context, _ View, t batch.Target) ([]byte, mesh.Outcome, error) {
				if t != target || time.Now().Before(ask.Moment) || asked.Swap(true) {
					return nil, mesh.Pass, nil
				}
				if c.cutFrom != nil {
					cutFrom.Store(new(c.cutFrom(time.Now(), end)))
				}
				time.Sleep(c.takes)
				return nil, mesh.NoAnswer, nil
			},
		})
		ctx, cancel := context.WithCancel(context.Background())
		var running sync.WaitGroup
		running.Go(func() { runner.Run(ctx) })
		for _, result := range (<-published).Results.Range(0, runs) {
			silences, passes = silences+result.Challenges()-int(result.Passes), passes+int(result.Passes)
		}
		cancel()
		running.Wait()
	})
	return silences, passes
}

// A refused connection is never overdue, so only the call after the slot covers it.
func TestALoneSilenceIsReportedOnlyIfAQuorumAnswersAfterIt(t *testing.T) {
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
						silences, passes := loneSilence{nth, takes, c.cutFrom}.report(t, times)
						if c.kept && (silences != 1 || passes == 0) || !c.kept && silences+passes != 0 {
							t.Errorf("challenge %d, silent for %v: %d silences and %d passes reported", nth, takes, silences, passes)
						}
					}
				}
			})
		}
	}
}

func TestAOneWaySplitThatComesAndGoesFailsNobodyThoughItsCallsArriveLate(t *testing.T) {
	for _, every := range []time.Duration{370 * time.Millisecond, 500 * time.Millisecond, 1100 * time.Millisecond} {
		withRig(t, 8, 10, 30, func(r *rig) {
			r.adjust = func(_ int, c *Config) { c.Quorum = &patientQuorum{cut: r.cut.Load, roundTrip: 20 * time.Millisecond} }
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

// Slow answers raise the alarm in four slots of nine, which keeps them unusual.
func TestSlowProvidersBringFewCallsAndShieldNobody(t *testing.T) {
	withRig(t, 8, 10, 30, func(r *rig) {
		quorums := make([]*patientQuorum, len(r.runners))
		r.adjust = func(seat int, c *Config) {
			quorums[seat] = &patientQuorum{cut: never, roundTrip: 20 * time.Millisecond}
			c.Quorum = quorums[seat]
		}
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
		elapsed := r.now().Sub(r.at(1, 0))
		limit := int64(elapsed/(rigAnswer/2) + elapsed/r.schedule.SlotLength())
		for seat, q := range quorums {
			if calls, discarded := q.calls.Load(), r.runners[seat].Stats().DiscardedSlots; calls == 0 || calls > limit || discarded != 0 {
				r.t.Errorf("auditor %d made %d calls of at most %d, and discarded %d slots", seat, calls, limit, discarded)
			}
		}
	})
}

func TestAHealthyMeshCallsNoRoll(t *testing.T) {
	withRig(t, 8, 10, 30, func(r *rig) {
		quorum := &patientQuorum{cut: never}
		r.adjust = func(_ int, c *Config) { c.Quorum = quorum }
		r.answer = func(int, batch.Target) mesh.Outcome {
			time.Sleep(rigAnswer / 5)
			return mesh.Pass
		}
		r.start(0)
		r.until(2, 2)
		if calls, passed := quorum.calls.Load(), r.runners[0].Stats().Passed; calls != 0 || passed == 0 {
			r.t.Errorf("%d calls, and %d passes", calls, passed)
		}
	})
}

// The call is lost, and the time at which it was made is wrong once the clock is right again.
func TestAClockJumpDuringALostCallShieldsNobody(t *testing.T) {
	for _, jump := range []time.Duration{30 * 24 * time.Hour, 1700 * time.Millisecond, -700 * time.Millisecond, -time.Hour} {
		withRig(t, 4, 5, 5, func(r *rig) {
			r.heard.Store(true)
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
		r.heard.Store(true)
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
	for name, c := range map[string]struct {
		lasting time.Duration
		oneWay  bool
	}{"one way": {rigAnswer * 5 / 4, true}, "both ways": {rigAnswer * 9 / 10, false}} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 8, 10, 30, func(r *rig) {
				r.heard.Store(c.oneWay)
				r.adjust = func(seat int, c *Config) {
					c.Probe = func(_ context.Context, _ View, t batch.Target) ([]byte, mesh.Outcome, error) {
						return nil, outcomeIf(r.across(seat, t.Provider), mesh.NoAnswer), nil
					}
				}
				r.startAll()
				r.until(2, 0.2)
				r.flap(c.lasting, 500*time.Millisecond, r.at(3, 0))
				for range 2 {
					r.verdict()
					r.expectNoneFailedFrom(0)
				}
			})
		})
	}
}

// Slow providers raise the usual peak of overdue challenges. Those from 6 on answer at once.
func TestSlowProvidersHideNoSplit(t *testing.T) {
	withRig(t, 8, 10, 30, func(r *rig) {
		r.adjust = func(_ int, c *Config) { c.Quorum = &patientQuorum{cut: r.cut.Load, roundTrip: 20 * time.Millisecond} }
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
