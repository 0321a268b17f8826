package audit

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestAYieldLeavesOutChallengesOnceAnEpochAndTheyAreMadeUp(t *testing.T) {
	const providers, runs = 20, 20
	withRig(t, providers, 5, runs, func(r *rig) {
		var reads atomic.Int64
		r.answer = func(int, batch.Target) mesh.Outcome {
			reads.Add(1)
			return mesh.Pass
		}
		readsInAYield := func() int64 {
			r.runners[0].Yield(1)
			time.Sleep(time.Millisecond)
			before := reads.Load()
			time.Sleep(r.schedule.SlotLength()/yieldsPerSlot - 2*time.Millisecond)
			return reads.Load() - before
		}
		r.start(0)
		if r.until(1, 2.5); readsInAYield() > 0 {
			r.t.Error("it read during a yield")
		}
		if r.until(1, 4.5); readsInAYield() == 0 {
			r.t.Error("it yielded twice in one epoch")
		}
		r.until(2, 2)
		for run := range providers * runs {
			if passes, failures := r.reported(0, 1, run); passes != 10 || failures != 0 {
				r.t.Fatalf("run %d has %d passes and %d failures, want 10 passes", run, passes, failures)
			}
		}
	})
}

func TestTheDesksWorkWaitsForAVerdictForHalfASlotAtMost(t *testing.T) {
	withRig(t, 4, 5, 5, func(r *rig) {
		r.start(0)
		time.Sleep(time.Until(r.schedule.Cutoff(1).Add(time.Millisecond)))
		var done atomic.Bool
		r.runners[0].post(func(*Desk) { done.Store(true) })
		if time.Sleep(r.schedule.SlotLength() * 4 / 10); done.Load() {
			r.t.Error("it worked while the verdict was due")
		}
		if time.Sleep(r.schedule.SlotLength() * 2 / 10); !done.Load() {
			r.t.Error("a late verdict holds its work up")
		}
	})
}
