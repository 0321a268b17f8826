package audit

import (
	"sync/atomic"
	"testing"
	"time"
)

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
