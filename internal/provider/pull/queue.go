// Package pull carries out a daemon's assignments: it copies items from other providers into the store.
//
// queue.go takes orders and keeps each item's status, copy.go moves the bytes,
// and record.go saves what a restart needs.
package pull

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/auditmesh/auditmesh/internal/access/assign"
	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// atOnce is how many items are copied at once, and maxActive how many may wait or run.
	atOnce, maxActive = 4, 1024
	// A copy that gets under slowBytes within slowTime gives up its turn and goes on, beside at most slowAtOnce-1 others.
	slowBytes, slowTime, slowAtOnce = 2 << 20, 15 * time.Second, 16
	// maxTasks bounds the assignments that are remembered, ended ones included.
	maxTasks = 1 << 16
	// keepEnded is how long an assignment is remembered after its end.
	keepEnded = time.Hour
	// How often active assignments are checked for expiry, and ended ones forgotten.
	reviewEvery, forgetEvery = time.Second, time.Minute
)

// Store is what the queue needs of the daemon's store. A draft is an unfinished copy, in a file of its own.
type Store interface {
	// Has reports whether the store has a copy that may be whole.
	Has(ctx context.Context, a assign.Assignment) bool
	// Keep verifies all of that copy, and lets it count as stored under the assignment. It needs no room.
	Keep(ctx context.Context, a assign.Assignment, progress func(verified uint64)) error
	// Begin reserves room for an item, and opens or creates the named draft.
	// The error is upload.ErrNoRoom if it does not fit, and upload.ErrBusy if a later call may work.
	Begin(ctx context.Context, a assign.Assignment, draft string) (Draft, error)
	// Discard deletes a draft, if it exists.
	Discard(draft string)
	// ReadOwn writes a verified range of the copy that the store already has, up to any damage.
	ReadOwn(ctx context.Context, w io.Writer, id mesh.ItemID, size, offset, length uint64) (uint64, error)
}

// Draft is an open draft, with room reserved for the whole item.
type Draft interface {
	// Kept returns how many bytes it had when it was opened. Nothing has verified those since.
	Kept() uint64
	// Finish appends the rest of the item, and puts it in the store if all of it hashes to the item's ID.
	// Its errors include content.ErrMismatch and upload.ErrNoRoom.
	Finish(ctx context.Context, rest io.Reader) error
	// Close gives back the room, and leaves an unfinished file where it is.
	Close()
}

// Config sets up a Queue.
type Config struct {
	Store  Store
	Reader download.Reader
	// Authorized reports whether a key may assign copies. known is false until the daemon has a charter.
	Authorized func(keys.SignKey) (authorized, known bool)
	// Dir is the folder for records. With none, a restart forgets all assignments.
	Dir string
	// Ended hears of each assignment that ends. It must not call the queue.
	Ended func(assign.Status)
	Log   *slog.Logger
}

// Queue has at most one assignment for each item. It is safe for concurrent use.
type Queue struct {
	config  Config
	ctx     context.Context // ends at Close
	stop    context.CancelFunc
	running sync.WaitGroup
	// Stored copies are verified in turns of their own, so that they wait for no slow source.
	turns, slowTurns, checks *semaphore.Weighted
	// Two counts that are read without the lock.
	idleBytes, activeCount atomic.Int64

	mu     sync.Mutex
	tasks  map[mesh.ItemID]*task
	active map[mesh.ItemID]*task
}

// A task is one item's assignment. Queue.mu guards its fields, but for item and saving.
type task struct {
	item mesh.ItemID
	record
	order assign.Order // the latest Fetch
	// begunUnder is the basis that the store was last given.
	begunUnder upload.Basis
	// step is the latest work on the task's draft. See Queue.then.
	step *step
	// interrupt ends the current try, so that the next one takes new sources.
	interrupt context.CancelFunc
	idle      uint64 // its part of Queue.idleBytes
	checking  bool   // Status.Bytes counts the stored copy, and not the draft
	saving    sync.Mutex
}

type step struct {
	cancel context.CancelFunc
	done   chan struct{}
}

// Open returns a queue with the assignments that the last run saved. Start resumes them.
func Open(config Config) *Queue {
	q := &Queue{config: config, tasks: map[mesh.ItemID]*task{}, active: map[mesh.ItemID]*task{}}
	q.turns, q.slowTurns, q.checks = semaphore.NewWeighted(atOnce), semaphore.NewWeighted(slowAtOnce), semaphore.NewWeighted(atOnce)
	q.ctx, q.stop = context.WithCancel(context.Background())
	q.load()
	return q
}

// Start resumes the saved assignments. It must come before Take, and the queue must then be closed.
func (q *Queue) Start() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, t := range q.tasks {
		if t.Status.State.Active() || keepsDraft(t.Status.Cause) {
			q.setIdle(t, t.Status.Bytes)
		}
		if t.Status.State.Active() {
			q.activate(t)
		}
	}
	q.running.Go(func() {
		for wait.For(q.ctx, reviewEvery) {
			q.review()
		}
	})
	q.running.Go(func() {
		for wait.For(q.ctx, forgetEvery) {
			q.forgetOld()
		}
	})
}

// Close stops the copying, and waits for that. The drafts and records stay for the next run.
func (q *Queue) Close() {
	q.mu.Lock()
	q.stop()
	q.mu.Unlock()
	q.running.Wait()
}

// Active returns how many assignments wait or run.
func (q *Queue) Active() int { return int(q.activeCount.Load()) }

// IdleBytes returns the size of the drafts that are not open, and so have no room reserved.
func (q *Queue) IdleBytes() uint64 { return uint64(q.idleBytes.Load()) }

// Take carries out an order whose signature and expiry the caller has checked. digest identifies it, and
// an order that was taken before changes nothing. The only error is upload.ErrBusy.
func (q *Queue) Take(o assign.Order, digest mesh.Hash) (assign.Status, error) {
	status, changed, err := q.take(o, digest)
	if changed != nil {
		q.save(changed)
	}
	return status, err
}

func (q *Queue) take(o assign.Order, digest mesh.Hash) (_ assign.Status, changed *task, _ error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	t, known := q.tasks[o.Item]
	if !known {
		t = &task{item: o.Item, record: record{Draft: rand.Text(), Status: assign.Status{State: assign.Unknown}, Seen: map[mesh.Hash]uint64{}}}
	}
	if _, replayed := t.Seen[digest]; replayed || o.Verb == assign.Ask {
		return t.Status, nil, nil
	}
	adds := o.Verb == assign.Fetch && !t.Status.State.Active()
	if !known && len(q.tasks) >= maxTasks || adds && len(q.active) >= maxActive {
		return assign.Status{}, nil, fmt.Errorf("%w: it has too many assignments", upload.ErrBusy)
	}
	q.tasks[o.Item] = t
	t.Seen[digest] = o.Expires
	switch {
	case o.Verb == assign.Fetch:
		q.assign(t, o)
	case t.Status.State.Active() || t.Status.State == assign.Failed:
		q.end(t, assign.Cancelled, "", "")
	}
	return t.Status, t, nil
}

// assign gives a task a new Fetch order. The caller holds the lock.
func (q *Queue) assign(t *task, o assign.Order) {
	earlier := t.order
	t.order, t.Order, t.Deadline = o, o.Encode(), wallClock().Add(o.Within)
	switch {
	case !t.Status.State.Active() || o.Size != earlier.Size:
		t.Status = assign.Status{Size: o.Size, Bytes: min(t.idle, o.Size)}
		q.activate(t)
	case t.interrupt != nil && !reflect.DeepEqual(o.Sources, earlier.Sources):
		t.interrupt()
	}
}

// activate puts a task in line. The caller holds the lock.
func (q *Queue) activate(t *task) {
	t.Status.State = assign.Queued
	q.active[t.item] = t
	q.activeCount.Store(int64(len(q.active)))
	q.then(t, func(ctx context.Context) { q.run(ctx, t) })
}

// keepsDraft reports whether a failure leaves the draft, since the next order may name better sources or give more time.
func keepsDraft(cause assign.Cause) bool { return cause == assign.NoSource || cause == assign.Expired }

// end stops a task's work, and saves its outcome. The caller holds the lock.
func (q *Queue) end(t *task, state assign.State, cause assign.Cause, detail string) {
	wasActive := t.Status.State.Active()
	t.Status.State, t.Status.Cause, t.Status.Detail, t.Ended = state, cause, detail, wallClock()
	delete(q.active, t.item)
	q.activeCount.Store(int64(len(q.active)))
	if wasActive {
		q.config.Ended(t.Status)
	}
	if t.checking && state != assign.Done {
		t.Status.Bytes = t.idle
	}
	if t.checking = false; keepsDraft(cause) {
		q.setIdle(t, t.Status.Bytes)
	} else {
		q.discard(t)
	}
	q.then(t, func(context.Context) { q.save(t) })
}

// discard deletes a task's draft, once the work on that has stopped. The caller holds the lock.
func (q *Queue) discard(t *task) {
	q.setIdle(t, 0)
	q.then(t, func(context.Context) { q.config.Store.Discard(t.Draft) })
}

func (q *Queue) setIdle(t *task, bytes uint64) {
	q.idleBytes.Add(int64(bytes) - int64(t.idle))
	t.idle = bytes
}

// then cancels a task's current step, and runs work once that has returned. So
// only one goroutine at a time touches a draft. The caller holds the lock.
func (q *Queue) then(t *task, work func(context.Context)) {
	if q.ctx.Err() != nil {
		return
	}
	ctx, cancel := context.WithCancel(q.ctx)
	before, next := t.step, &step{cancel, make(chan struct{})}
	t.step = next
	if before != nil {
		before.cancel()
	}
	q.running.Go(func() {
		defer close(next.done)
		defer cancel()
		if before != nil {
			<-before.done
		}
		work(ctx)
	})
}

// update runs change under the lock, unless the step with this context has been cancelled.
func (q *Queue) update(ctx context.Context, change func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if ctx.Err() == nil {
		change()
	}
}

// review ends the assignments that are out of time, or whose signer has lost its authority.
func (q *Queue) review() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, t := range q.active {
		q.reviewOne(t)
	}
}

// reviewOne reports whether an active task may go on now. The caller holds the lock.
func (q *Queue) reviewOne(t *task) bool {
	authorized, known := q.config.Authorized(t.order.Key)
	if wallClock().After(t.Deadline) {
		q.end(t, assign.Failed, assign.Expired, fmt.Sprintf("the copy was not made within %v", t.order.Within))
	} else if known && !authorized {
		q.end(t, assign.Failed, assign.Unauthorized, fmt.Sprintf("the archive no longer authorizes key %x", t.order.Key))
	}
	return known && t.Status.State.Active()
}

// forgetOld drops the tasks that ended long ago, and whose orders have all expired. If memory is short it
// drops finished ones sooner. Replaying their orders only makes the daemon read its own copy.
func (q *Queue) forgetOld() {
	q.mu.Lock()
	defer q.mu.Unlock()
	now, short := wallClock(), len(q.tasks) > maxTasks/2
	for _, t := range q.tasks {
		early := short && t.Status.State == assign.Done && now.Sub(t.Ended) > forgetEvery
		maps.DeleteFunc(t.Seen, func(_ mesh.Hash, expires uint64) bool { return early || expires < uint64(now.Unix()) })
		if !t.Status.State.Active() && len(t.Seen) == 0 && (early || now.Sub(t.Ended) > keepEnded) {
			q.discard(t)
			q.then(t, func(context.Context) { q.forget(t) })
		}
	}
}

// wallClock returns the time without its monotonic reading, which stands still while the machine sleeps.
func wallClock() time.Time { return time.Now().Round(0) }
