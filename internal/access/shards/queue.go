package shards

import (
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// A queue shares out requests or memory among the reads of a Reader. Those whose callers wait go first, the
// longest waiting first. A read whose caller is busy gets only what nobody waits for, so a stalled client holds nobody up.
type queue struct {
	mu         sync.Mutex
	used, most int
	waiting    []*ticket // oldest first
}

// A ticket is one read's place in a queue. The read's lock guards refused and since, and since does not change while it waits.
type ticket struct {
	since   time.Time     // when the read's caller began to wait, or zero
	turn    chan struct{} // is signalled when it should ask again
	refused bool          // in the present round of asking
	waits   bool          // guarded by the queue's lock
}

// take reports whether the read gets an amount. The last one that fits may go over the limit.
func (q *queue) take(t *ticket, amount int) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	hasTurn := len(q.waiting) == 0 || q.waiting[0] == t || !t.since.IsZero() && t.since.Before(q.waiting[0].since)
	if hasTurn && q.used < q.most {
		q.used += amount
		return true
	}
	if t.refused = true; !t.waits && !t.since.IsZero() {
		at, _ := slices.BinarySearchFunc(q.waiting, t.since, func(other *ticket, since time.Time) int {
			if other.since.After(since) {
				return 1
			}
			return -1
		})
		q.waiting, t.waits = slices.Insert(q.waiting, at, t), true
	}
	return false
}

// add changes what is in use without asking.
func (q *queue) add(amount int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.used += amount
	q.callNext()
}

// leave gives up a read's place, if it has one.
func (q *queue) leave(t *ticket) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if t.waits {
		at := slices.Index(q.waiting, t)
		q.waiting, t.waits = slices.Delete(q.waiting, at, at+1), false
		q.callNext()
	}
}

func (q *queue) callNext() {
	if len(q.waiting) > 0 && q.used < q.most {
		wait.Signal(q.waiting[0].turn)
	}
}
