package brake

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/crowd"
)

func TestTheBrakeHoldsAFloodUntilTheVerdict(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := &Brake{turnstile: crowd.NewTurnstile(rate.Every(time.Hour), 3)}
		var served atomic.Int32
		handler := b.Wrap(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { served.Add(1) }), func(http.ResponseWriter) {})
		ask := func(ctx context.Context) {
			handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil))
		}
		b.Set(true)
		var flood sync.WaitGroup
		for range 50 {
			flood.Go(func() { ask(t.Context()) })
		}
		time.Sleep(time.Second)
		// One whose connection is closed must not be kept, or a flood would pile them up.
		closed, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		began := time.Now()
		if ask(closed); time.Since(began) > time.Second {
			t.Errorf("a closed connection's request was kept for %v", time.Since(began))
		}
		if n := served.Load(); n != 3 {
			t.Errorf("served %d requests under the brake", n)
		}
		b.Set(false)
		if flood.Wait(); served.Load() != 50 || time.Since(began) > time.Second {
			t.Errorf("served %d requests in all, by %v", served.Load(), time.Since(began))
		}
	})
}
