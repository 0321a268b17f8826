package audit

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/challenge/rerun"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestACheatIsBarredAfterALongSplit(t *testing.T) {
	barredAfter := func(split mesh.Epoch) (barred bool) {
		withRig(t, 2, 5, 1, func(r *rig) {
			r.adjust = func(seat int, c *Config) {
				c.Publish = func(b *batch.Batch) error {
					if !r.cut.Load() {
						return r.publish(b)
					}
					r.mu.Lock()
					defer r.mu.Unlock()
					r.published[b.Origin()] = b
					r.runners[seat].Hear(b)
					return nil
				}
			}
			r.startAll()
			r.until(1, 0.5)
			r.cut.Store(true)
			for seat := range r.runners {
				r.carry(r.jobOnItem(0, seat, job.Digest{2}), seat)
			}
			r.until(split+1, 0.5)
			r.cut.Store(false)
			for _, b := range r.batches(func(*batch.Batch) bool { return true }) {
				for _, runner := range r.runners {
					runner.Hear(b)
				}
			}
			for range split + docket.Lifetime {
				r.verdict()
			}
			barred = isBarred(r)
		})
		return barred
	}
	if !barredAfter(2) {
		t.Fatal("it is not barred after a split of two epochs either")
	}
	if !barredAfter(10) {
		t.Error("it is not barred after a split of ten epochs")
	}
}

// The first re-runs here give no result, which stands for their not being sampled.
func TestABarredCheatLosesItsEarlierPay(t *testing.T) {
	var paid int
	withRig(t, 4, 5, 2, func(rig *rig) {
		r := &payroll{rig: rig}
		r.adjust = func(_ int, c *Config) {
			c.Rerun = func(_ context.Context, _ View, rec *job.Record) (job.Digest, error) {
				if rec.Epoch == 1 {
					return job.Digest{}, rerun.ErrEndless
				}
				return job.Digest{1}, nil
			}
		}
		r.startAll()
		for epoch := range mesh.Epoch(3) {
			r.until(epoch+1, 0.5)
			for n := range 5 {
				r.carry(r.jobOnItem(0, n, job.Digest{2}), 1)
			}
			r.verdict()
		}
		if paid = r.paid[0]; !isBarred(rig) {
			r.t.Fatal("the cheat is not barred")
		}
	})
	const rounding = 100
	if paid > rounding {
		t.Errorf("it keeps %d for wrong results", paid)
	}
}

// Its first job is carried too late for any vote, so the first verdict pays it.
func TestAProviderThatWithholdsItsInputsGetsNoJobsAndNoPayUntilItServesThem(t *testing.T) {
	const rounding, perEpoch, epochs = 100, 200_000, 2 * docket.Lifetime
	for _, cheats := range []bool{true, false} {
		withRig(t, 4, 5, 2, func(rig *rig) {
			r, result := &payroll{rig: rig}, map[bool]job.Digest{false: {1}, true: {2}}[cheats]
			var serving atomic.Bool
			r.adjust = func(_ int, c *Config) { c.FetchInput = refusing(func(*job.Record) bool { return !serving.Load() }) }
			r.startAll()
			for epoch := range mesh.Epoch(epochs) {
				r.until(epoch+1, 9.5)
				r.carry(r.jobOnItem(0, int(epoch), result), 1)
				if r.verdict(); epoch == 0 && !r.jobPay(0) {
					r.t.Fatal("the first job is not paid at once")
				}
			}
			if r.rows[0].TakesJobs() || !r.rows[1].TakesJobs() || isBarred(rig) || r.paid[0] > rounding {
				r.t.Fatalf("while it withholds, it is paid %d, and the rows are %+v", r.paid[0], r.rows[:2])
			}
			serving.Store(true)
			for range epochs {
				r.verdict()
			}
			want := map[bool]int{false: epochs * perEpoch}[cheats]
			if r.rows[0].TakesJobs() == cheats || r.paid[0] < want-rounding || r.paid[0] > want+rounding {
				r.t.Errorf("cheats: %v; once it serves, it is paid %d, and its row is %+v", cheats, r.paid[0], r.rows[0])
			}
		})
	}
}

// The provider is off until after the drop, so no verdict marks its copy lost.
func TestAHoldEndsOnceItsInputIsLostAndDroppedAndLaterJobsArePaid(t *testing.T) {
	for _, how := range []struct {
		rules         uint64
		lost, dropped bool
	}{{6, true, true}, {6, true, false}, {6, false, true}, {7, true, true}, {7, true, false}, {7, false, true}} {
		m := rigMeshUnder(t, how.rules, 4, 5, 2)
		founding := m.Version
		drop := m.Change(t, catalog.Draft{Drop: []mesh.ItemID{m.items[0].ID}}).Ref()
		m.Version = founding
		onRig(t, m, func(rig *rig) {
			r := &payroll{rig: rig}
			held := r.jobOnItem(0, 0, job.Digest{1})
			var back atomic.Bool
			r.adjust = func(_ int, c *Config) {
				refuse := refusing(func(rec *job.Record) bool { return rec.Input == held.Input })
				c.FetchInput = func(ctx context.Context, v View, rec *job.Record, f *rerun.Fetch) rerun.Outcome {
					out := refuse(ctx, v, rec, f)
					out.Gone = how.lost && back.Load() && errors.Is(out.Err, rerun.ErrRefused)
					return out
				}
			}
			r.startAll()
			r.until(1, 0.5)
			r.carry(held, 1)
			if r.verdict(); how.dropped {
				r.adopts = drop
			}
			for i := range 2 * docket.Lifetime {
				back.Store(i >= 3)
				r.verdict()
			}
			r.items[0] = r.items[4]
			r.carry(r.jobOnItem(0, 1, job.Digest{1}), 1)
			r.verdict()
			if ends := how.lost && how.dropped; isHeld(rig) == ends || r.jobPay(0) != ends || r.paid[0] > 210_000 {
				r.t.Errorf("%+v: there are %d holds, and it is paid %d", how, len(r.state.Holds), r.paid[0])
			}
		})
	}
}
