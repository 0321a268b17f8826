// Package brake holds back requests and background work while an auditor closes an epoch.
package brake

import (
	"context"
	"net/http"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/internal/system/crowd"
)

// Brake slows clients down while the auditor closes an epoch. Go has no thread
// priorities, so a flood of cheap requests would otherwise put thousands of
// goroutines ahead of every vote.
type Brake struct {
	turnstile *crowd.Turnstile
	on        atomic.Pointer[braking] // nil while the brake is off
}

// braking ends when the brake is let off.
type braking struct {
	context.Context
	release context.CancelFunc
}

// New returns a brake that is off. While it is on, it lets perSecond requests a second through.
func New(perSecond int) *Brake {
	return &Brake{turnstile: crowd.NewTurnstile(rate.Limit(perSecond), perSecond/10)}
}

// Set turns the brake on or off. It must be called from one goroutine only.
func (b *Brake) Set(on bool) {
	switch current := b.on.Load(); {
	case on && current == nil:
		ctx, release := context.WithCancel(context.Background())
		b.on.Store(&braking{ctx, release})
	case !on && current != nil:
		b.on.Store(nil)
		current.release()
	}
}

// Wrap returns next behind the brake. It calls refuse for a request that ends while it waits.
func (b *Brake) Wrap(next http.Handler, refuse func(http.ResponseWriter)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if current := b.on.Load(); current != nil && !b.hold(current, r) {
			refuse(w)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// hold waits for the request's turn or the brake's release, and reports false
// if the request has ended meanwhile.
func (b *Brake) hold(current *braking, r *http.Request) bool {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(current, cancel)()
	return b.turnstile.Pass(ctx, r.RemoteAddr) == nil || r.Context().Err() == nil
}

// Wait returns once the brake is off.
func (b *Brake) Wait(ctx context.Context) {
	if current := b.on.Load(); current != nil {
		select {
		case <-current.Done():
		case <-ctx.Done():
		}
	}
}
