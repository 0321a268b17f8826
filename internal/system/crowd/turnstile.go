package crowd

import (
	"context"
	"net/netip"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

// Turnstile lets callers through at a fixed rate. Sources take turns, and a
// caller that gives up leaves no debt behind.
type Turnstile struct {
	limiter *rate.Limiter
	front   *semaphore.Weighted // held while waiting for the limiter

	mu    sync.Mutex
	lines map[netip.Prefix]*line
}

// line is one source's callers. Only its first competes with other sources.
type line struct {
	first   *semaphore.Weighted
	callers int
}

// NewTurnstile returns a turnstile that can save up burst turns.
func NewTurnstile(perSecond rate.Limit, burst int) *Turnstile {
	return &Turnstile{limiter: rate.NewLimiter(perSecond, burst), front: semaphore.NewWeighted(1), lines: map[netip.Prefix]*line{}}
}

// Pass waits for the turn of a caller at remote, which is "host:port".
func (t *Turnstile) Pass(ctx context.Context, remote string) error {
	source := Source(remote)
	l := t.join(source)
	defer t.leave(source, l)
	for _, place := range [...]*semaphore.Weighted{l.first, t.front} {
		if err := place.Acquire(ctx, 1); err != nil {
			return err
		}
		defer place.Release(1)
	}
	return t.limiter.Wait(ctx)
}

func (t *Turnstile) join(source netip.Prefix) *line {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.lines[source] == nil {
		t.lines[source] = &line{first: semaphore.NewWeighted(1)}
	}
	t.lines[source].callers++
	return t.lines[source]
}

func (t *Turnstile) leave(source netip.Prefix, l *line) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if l.callers--; l.callers == 0 {
		delete(t.lines, source)
	}
}
