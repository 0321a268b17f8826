package audit

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// risingPings wants each round to be newer than the last, so that no answer is taken for another round's.
type risingPings struct {
	rigPeers
	t    *testing.T
	last uint64
}

func (p *risingPings) Ping(round uint64) {
	if round <= p.last {
		p.t.Errorf("round %d follows round %d", round, p.last)
	}
	p.last = round
	p.rigPeers.Ping(round)
}

func TestAuditingBeginsAgainAfterAPanic(t *testing.T) {
	for name, plant := range map[string]func(c *Config, fault func()){
		"in a step": func(c *Config, fault func()) { c.Observe = func(challenge.Observation) { fault() } },
		"in publishing": func(c *Config, fault func()) {
			publish := c.Publish
			c.Publish = func(b *batch.Batch) error { fault(); return publish(b) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, 3, 5, 20, func(r *rig) {
				var armed atomic.Bool
				var troubles []error
				r.adjust = func(_ int, c *Config) {
					c.Trouble = func(err error) { troubles = append(troubles, err) }
					c.Peers = &risingPings{rigPeers: rigPeers{cut: never}, t: r.t}
					plant(c, func() {
						if armed.Swap(false) {
							panic(context.Canceled)
						}
					})
				}
				r.answer = func(_ int, t batch.Target) mesh.Outcome { return outcomeIf(t.Provider == 2, mesh.NoAnswer) }
				r.start(0)
				r.until(1, 3.6)
				armed.Store(true)
				r.until(3, 1)
				r.stop(0)
				if crash, _ := errors.AsType[*Crash](errors.Join(troubles...)); len(troubles) != 2 || crash == nil || len(crash.Stack) == 0 || troubles[1] != nil {
					r.t.Errorf("the troubles were %v", troubles)
				}
				if slices.ContainsFunc(r.batches(func(b *batch.Batch) bool { return b.Epoch == 1 }), func(b *batch.Batch) bool { return b.Slot == 3 }) {
					r.t.Error("the slot that crashed was reported")
				}
				for run := range 60 { // those that ended before the crash stay ended
					passes, failures := r.reported(0, 1, run)
					later, _ := r.reported(0, 2, run)
					if run < 40 && (passes != 10 || failures != 0 || later != 10) || run >= 40 && failures != 1 {
						r.t.Fatalf("run %d has %d passes and %d failures, and then %d passes", run, passes, failures, later)
					}
				}
			})
		})
	}
}
