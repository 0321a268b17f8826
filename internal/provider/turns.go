package provider

import (
	"context"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// jobWait is how long a job may wait for its turn, and maxWaiting how many may.
	jobWait    = 10 * time.Second
	maxWaiting = 256
	// maxRemembered bounds the jobs that are remembered against replay.
	maxRemembered = 1 << 18
)

// turns lets a few jobs run at once, and each request only once. Clients take
// turns, and none gets more than half of the places that the others leave, so
// one that floods cannot shut out the rest.
type turns struct {
	running chan struct{}

	mu                  sync.Mutex
	lines               map[job.ClientTag]*line
	waiting, remembered int // in all lines
	swept               int64
}

// A line is one client's jobs.
type line struct {
	front   chan struct{} // held by the one job that waits beside other clients'
	waiting int
	taken   map[mesh.Hash]int64 // until when, in Unix seconds
}

func newTurns(atOnce int) *turns {
	return &turns{running: make(chan struct{}, max(atOnce, 0)), lines: map[job.ClientTag]*line{}}
}

// take waits for a job's turn, which end must follow. A request for the same job
// is refused until the given time: requests travel in the clear, and an
// eavesdropper could otherwise keep the provider busy.
func (t *turns) take(ctx context.Context, asked job.Job, until time.Time) error {
	l, err := t.join(asked, until)
	if err != nil {
		return err
	}
	defer t.leave(l)
	ctx, cancel := context.WithTimeoutCause(ctx, jobWait, refuse(http.StatusServiceUnavailable, "busy with other jobs"))
	defer cancel()
	enter := func(gate chan struct{}) error {
		select {
		case gate <- struct{}{}:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	if err := enter(l.front); err != nil {
		return err
	}
	defer func() { <-l.front }()
	return enter(t.running)
}

func (t *turns) end() { <-t.running }

func (t *turns) join(asked job.Job, until time.Time) (*line, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sweep(time.Now().Unix())
	l, id := t.lines[asked.Client], asked.ID()
	if l == nil {
		l = &line{front: make(chan struct{}, 1), taken: map[mesh.Hash]int64{}}
		t.lines[asked.Client] = l
	}
	switch _, replayed := l.taken[id]; {
	case replayed:
		return nil, refuse(http.StatusConflict, "this request was taken before; sign one with a new nonce")
	case len(l.taken) >= maxRemembered-t.remembered:
		return nil, refuse(http.StatusServiceUnavailable, "too many jobs this epoch")
	case l.waiting >= maxWaiting-t.waiting:
		return nil, refuse(http.StatusServiceUnavailable, "busy: %d of this client's jobs are waiting", l.waiting)
	}
	l.taken[id] = until.Unix()
	l.waiting++
	t.waiting++
	t.remembered++
	return l, nil
}

func (t *turns) leave(l *line) {
	t.mu.Lock()
	defer t.mu.Unlock()
	l.waiting--
	t.waiting--
}

// sweep forgets, once a minute, the jobs that are too old to be admitted again.
func (t *turns) sweep(now int64) {
	if now-t.swept <= 60 {
		return
	}
	t.swept, t.remembered = now, 0
	maps.DeleteFunc(t.lines, func(_ job.ClientTag, l *line) bool {
		maps.DeleteFunc(l.taken, func(_ mesh.Hash, until int64) bool { return until < now })
		t.remembered += len(l.taken)
		return len(l.taken)+l.waiting == 0
	})
}
