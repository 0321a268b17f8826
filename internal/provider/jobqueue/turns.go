// Package jobqueue shares a daemon's places for jobs among clients, and refuses a request that it has
// taken before.
package jobqueue

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
)

const (
	// jobWait is how long a job may wait for its turn, and maxWaiting how many may.
	jobWait    = job.QueueTime
	maxWaiting = 256
	// claimGap is how long a job waits for a place to come free before it claims one.
	claimGap = time.Second
	// maxRemembered bounds the jobs that are remembered against replay.
	maxRemembered = 1 << 18
)

var (
	errBusy   = fault.Refuse(http.StatusServiceUnavailable, "busy with other jobs")
	errOusted = fault.Refuse(http.StatusServiceUnavailable, "busy: the job was ended to give another client its turn")
)

// Queue lets a few jobs run at once, and each request only once. A place goes to
// the client that holds fewest, and is taken back from one that holds too many or
// for too long. No client gets more than half of the queue that the others leave.
type Queue struct {
	mu                  sync.Mutex
	free                int
	running, queue      []*Turn // oldest first
	begun               uint64  // turns so far
	lines               map[job.ClientTag]*line
	waiting, remembered int // in all lines
	swept               int64
	log                 *requestLog
}

// A line is one client's jobs.
type line struct {
	waiting, running int
	served           uint64              // the number of its last turn
	taken            map[mesh.Hash]int64 // until when, in Unix seconds
}

// A Turn is one job's hold on a place, which ends with its context.
type Turn struct {
	ctx     context.Context
	cancel  context.CancelCauseFunc
	line    *line
	granted chan struct{}
	length  time.Duration // for which it is not ended merely for being long
	began   time.Time
}

// Context ends when the turn does. Its cause says why.
func (t *Turn) Context() context.Context { return t.ctx }

// New returns a queue that lets so many jobs run at once.
func New(atOnce int) *Queue {
	return &Queue{free: max(atOnce, 0), lines: map[job.ClientTag]*line{}}
}

// Take waits for the turn of a job that may run for limit. Call end afterwards.
// A request for the same job is refused until the given time: requests travel in
// the clear, and an eavesdropper could otherwise keep the provider busy.
func (t *Queue) Take(ctx context.Context, asked job.Job, limit time.Duration, until time.Time) (*Turn, error) {
	l, err := t.join(asked, until)
	if err != nil {
		return nil, err
	}
	defer t.leave(l)
	if err := t.log.add(asked, until.Unix()); err != nil {
		return nil, fault.Unavailable("cannot note the request, so it could be replayed after a restart: %v", err)
	}
	own := &Turn{line: l, granted: make(chan struct{}), length: limit + jobWait}
	own.ctx, own.cancel = context.WithCancelCause(ctx)
	t.mu.Lock()
	t.queue = append(t.queue, own)
	t.grant()
	t.mu.Unlock()
	for since, ticks := time.Now(), time.Tick(claimGap); ; {
		select {
		case <-own.granted:
			return own, nil
		case <-ticks:
			t.claim(own, time.Since(since))
		case <-own.ctx.Done():
			t.End(own)
			return nil, context.Cause(own.ctx)
		}
	}
}

// End gives up a turn, or the wait for it.
func (t *Queue) End(own *Turn) {
	own.cancel(nil)
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := slices.Index(t.running, own); i >= 0 {
		t.running = slices.Delete(t.running, i, i+1)
		t.free, own.line.running = t.free+1, own.line.running-1
	}
	t.queue = slices.DeleteFunc(t.queue, func(other *Turn) bool { return other == own })
	t.grant()
}

// Running returns how many jobs have a turn.
func (t *Queue) Running() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.running)
}

// next returns the waiting job that is to get the next place.
func (t *Queue) next() *Turn {
	return slices.MinFunc(t.queue, func(a, b *Turn) int {
		return cmp.Or(cmp.Compare(a.line.running, b.line.running), cmp.Compare(a.line.served, b.line.served))
	})
}

func (t *Queue) grant() {
	for t.free > 0 && len(t.queue) > 0 {
		next := t.next()
		t.queue = slices.DeleteFunc(t.queue, func(other *Turn) bool { return other == next })
		t.running, t.free, t.begun = append(t.running, next), t.free-1, t.begun+1
		next.line.running, next.line.served, next.began = next.line.running+1, t.begun, time.Now()
		close(next.granted)
	}
}

// claim makes room for a waiting job if it is next, and ends a wait that is over.
// A client with no place keeps one job waiting until a whole turn has passed.
func (t *Queue) claim(own *Turn, waited time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !slices.Contains(t.queue, own) {
		return
	}
	patience := jobWait
	if first := slices.IndexFunc(t.queue, func(other *Turn) bool { return other.line == own.line }); own.line.running == 0 && t.queue[first] == own {
		patience += own.length
	}
	if waited >= patience {
		own.cancel(errBusy)
	} else if t.next() == own {
		if loser := t.yielder(own.line); loser != nil {
			loser.cancel(errOusted)
		}
	}
}

// yielder returns the running job that must give way to a line, or nil. No
// client loses its last place within that turn's length.
func (t *Queue) yielder(to *line) (loser *Turn) {
	most := to.running + 1
	for _, r := range slices.Backward(t.running) { // the newest has least to lose
		if r.ctx.Err() != nil {
			return nil // a place is about to come free
		}
		if r.line.running > most {
			loser, most = r, r.line.running
		}
	}
	if loser == nil && to.running == 0 && len(t.running) > 0 && time.Since(t.running[0].began) >= t.running[0].length {
		return t.running[0]
	}
	return loser
}

func (t *Queue) join(asked job.Job, until time.Time) (*line, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sweep(time.Now().Unix())
	l, id := t.lineOf(asked.Client), asked.ID()
	switch _, replayed := l.taken[id]; {
	case replayed:
		return nil, fault.Refuse(http.StatusConflict, job.TakenBefore+"; sign one with a new nonce")
	case len(l.taken) >= maxRemembered-t.remembered:
		return nil, fault.Refuse(http.StatusServiceUnavailable, "too many jobs this epoch")
	case l.waiting >= maxWaiting-t.waiting:
		return nil, fault.Refuse(http.StatusServiceUnavailable, "busy: %d of this client's jobs are waiting", l.waiting)
	}
	l.taken[id] = until.Unix()
	l.waiting++
	t.waiting++
	t.remembered++
	return l, nil
}

func (t *Queue) lineOf(client job.ClientTag) *line {
	if t.lines[client] == nil {
		t.lines[client] = &line{taken: map[mesh.Hash]int64{}}
	}
	return t.lines[client]
}

func (t *Queue) leave(l *line) {
	t.mu.Lock()
	defer t.mu.Unlock()
	l.waiting--
	t.waiting--
}

// sweep forgets, once a minute, the jobs that are too old to be admitted again.
func (t *Queue) sweep(now int64) {
	if now-t.swept <= 60 {
		return
	}
	t.swept, t.remembered = now, 0
	t.log.expire(now)
	maps.DeleteFunc(t.lines, func(_ job.ClientTag, l *line) bool {
		maps.DeleteFunc(l.taken, func(_ mesh.Hash, until int64) bool { return until < now })
		t.remembered += len(l.taken)
		return len(l.taken)+l.waiting+l.running == 0
	})
}
