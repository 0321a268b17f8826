package crowd

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

// A process that can spare 4,000 requests a second is flooded from one address.
func TestAGovernorHoldsAFloodToWhatTheProcessCanSpare(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const least, spare, look = 500, 4000, 20 * time.Millisecond
		g := NewGovernor(least)
		ctx, stop := context.WithCancel(t.Context())
		var flood sync.WaitGroup
		var served atomic.Int64
		for range 200 {
			flood.Go(func() {
				for ctx.Err() == nil && g.Pass(ctx, "192.0.2.1:1") == nil {
					served.Add(1)
					time.Sleep(10 * time.Millisecond)
				}
			})
		}
		// run looks at the process for a second, and returns the requests served.
		run := func(late func(perSecond int64) bool) (total int64) {
			for range time.Second / look {
				time.Sleep(look)
				count := served.Swap(0)
				g.adjust(look, late(count*int64(time.Second/look)))
				total += count
			}
			return total
		}
		overloaded := func(perSecond int64) bool { return perSecond > spare }
		if got := run(func(int64) bool { return false }); got < 19_000 {
			t.Errorf("a process that was never late served %d", got)
		}
		run(overloaded)
		if got := run(overloaded); got > spare || got < spare/2 {
			t.Errorf("it served %d", got)
		}
		run(func(int64) bool { return true })
		if got := run(func(int64) bool { return true }); got < least*9/10 || got > least*11/10 {
			t.Errorf("a process that was always late served %d", got)
		}
		began := time.Now()
		if err := g.Pass(ctx, "192.0.2.2:1"); err != nil || time.Since(began) > 3*time.Second/least {
			t.Errorf("another address waited %v: %v", time.Since(began), err)
		}
		for range 5 {
			run(func(int64) bool { return false })
		}
		if got := run(func(int64) bool { return false }); got < 19_000 {
			t.Errorf("after the trouble it served %d", got)
		}
		stop()
		flood.Wait()
	})
}

func TestLatenessThatCallersDidNotCauseSlowsNobody(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g, began := NewGovernor(500), time.Now()
		g.adjust(time.Second, true)
		for range 10_000 {
			if err := g.Pass(t.Context(), "192.0.2.1:1"); err != nil || time.Since(began) > 0 {
				t.Fatalf("a caller waited %v: %v", time.Since(began), err)
			}
		}
	})
}
