package audit

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// The host keeps a batch to itself while its epoch has no terms, and then drops it if its slot has yet to begin.
func TestSlotsThatAFastClockRanAreRunAgainInTheirTime(t *testing.T) {
	for _, c := range []struct {
		until   mesh.Epoch // by the fast clock; at 7, it is put right just as an epoch that it has run begins
		restart bool
	}{{5, false}, {5, true}, {7, false}} {
		withRig(t, 4, 5, 5, func(r *rig) {
			var parked []*batch.Batch
			r.adjust = func(_ int, c *Config) {
				publish := c.Publish
				c.Publish = func(b *batch.Batch) error {
					if time.Now().Before(r.schedule.SlotStart(b.Epoch, b.Slot)) {
						parked = append(parked, b)
						return nil
					}
					return publish(b)
				}
			}
			r.offset.Store(int64(3 * r.schedule.EpochLength()))
			r.start(0)
			r.until(c.until, 0.01)
			if c.restart {
				r.stop(0)
				r.start(0)
				for _, b := range parked {
					r.runners[0].Hear(b)
				}
			}
			r.offset.Store(1) // right again
			r.until(5, 2)
			if passes, _ := r.reported(0, 4, 0); len(parked) == 0 || passes != 10 {
				t.Errorf("%+v: after %d slots ahead, epoch 4 has %d passes of a run", c, len(parked), passes)
			}
		})
	}
}
