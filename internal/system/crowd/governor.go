package crowd

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// How a Governor's rate moves at each look at the process.
const (
	governorCut    = 0.5  // of what was let through, if the process was late
	governorGrowth = 1.02 // otherwise
	// governorOff is how many times its least rate a Governor allows before it stops limiting.
	governorOff = 100
)

// Governor gives strangers only the processor time that the rest of the process
// can spare. Go has no priorities, and what a request costs is not known before
// it is served. So it watches how late a goroutine wakes, and slows callers while
// that is too late. Sources take turns, so a flood mostly slows itself.
type Governor struct {
	turnstile *Turnstile
	least     rate.Limit
	passed    atomic.Int64 // since the last look
}

// NewGovernor returns a governor that always lets least callers through in a second.
func NewGovernor(least rate.Limit) *Governor {
	return &Governor{turnstile: NewTurnstile(rate.Inf, max(1, int(least/50))), least: least}
}

// Pass waits for the turn of a caller at remote, which is "host:port".
func (g *Governor) Pass(ctx context.Context, remote string) error {
	defer g.passed.Add(1)
	if g.turnstile.limiter.Limit() == rate.Inf {
		return nil
	}
	return g.turnstile.Pass(ctx, remote)
}

// Run keeps the process from being later than allowed, as far as callers are the
// cause, until ctx ends.
func (g *Governor) Run(ctx context.Context, allowed func() time.Duration) {
	for {
		began, pause := time.Now(), allowed()
		if !wait.For(ctx, pause) {
			return
		}
		runtime.Gosched() // a timer jumps the queue, in which one woken by the network waits
		took := time.Since(began)
		g.adjust(took, took > 2*pause)
	}
}

func (g *Governor) adjust(took time.Duration, late bool) {
	passed, limit := rate.Limit(float64(g.passed.Swap(0))/took.Seconds()), g.turnstile.limiter.Limit()
	switch {
	case late && passed < g.least: // something else is the cause
	case late:
		limit = max(g.least, governorCut*min(limit, passed))
	case limit < governorOff*g.least:
		limit *= governorGrowth
	default:
		limit = rate.Inf
	}
	g.turnstile.limiter.SetLimit(limit)
}
