package crowd

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

func TestASourceWaitsOneTurnBehindAFloodAndNoneForThoseThatLeft(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		turnstile := NewTurnstile(1, 1)
		ctx, leave := context.WithCancel(t.Context())
		var flood sync.WaitGroup
		for range 100 {
			flood.Go(func() { _ = turnstile.Pass(ctx, "192.0.2.1:1") })
		}
		within := func(from string, limit time.Duration) {
			began := time.Now()
			if err := turnstile.Pass(t.Context(), from); err != nil || time.Since(began) > limit {
				t.Errorf("%s waited %v: %v", from, time.Since(began), err)
			}
		}
		time.Sleep(time.Millisecond)
		within("192.0.2.2:1", 2*time.Second)
		leave()
		flood.Wait()
		if within("192.0.2.1:2", time.Second); len(turnstile.firsts.parties) != 0 {
			t.Errorf("%d sources are remembered", len(turnstile.firsts.parties))
		}
	})
}
