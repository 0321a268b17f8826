package crowd

import (
	"context"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

// Turnstile lets callers through at a limited rate. Sources take turns, and a
// caller that gives up leaves no debt behind.
type Turnstile struct {
	limiter *rate.Limiter
	firsts  *Places             // only a source's first caller competes with other sources
	front   *semaphore.Weighted // held while waiting for the limiter
}

// NewTurnstile returns a turnstile that can save up burst turns.
func NewTurnstile(perSecond rate.Limit, burst int) *Turnstile {
	return &Turnstile{limiter: rate.NewLimiter(perSecond, burst), firsts: NewPlaces(1), front: semaphore.NewWeighted(1)}
}

// SetRate changes what NewTurnstile was given.
func (t *Turnstile) SetRate(perSecond rate.Limit, burst int) {
	t.limiter.SetLimit(perSecond)
	t.limiter.SetBurst(burst)
}

// Pass waits for the turn of a caller at remote, which is "host:port".
func (t *Turnstile) Pass(ctx context.Context, remote string) error {
	return t.PassN(ctx, Source(remote), 1)
}

// PassN waits for a turn that counts as n, which must not exceed the burst. Any comparable value can name the source.
func (t *Turnstile) PassN(ctx context.Context, source any, n int) error {
	return t.firsts.Do(ctx, source, func() error {
		if err := t.front.Acquire(ctx, 1); err != nil {
			return err
		}
		defer t.front.Release(1)
		return t.limiter.WaitN(ctx, n)
	})
}
