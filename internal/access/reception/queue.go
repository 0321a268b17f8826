package reception

import (
	"maps"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/request"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

const (
	// maxQueued bounds the requests that wait. Newcomers may take half of the places, so they cannot crowd out members.
	maxQueued = 4096
	// queuedPerNetwork bounds those from one network.
	queuedPerNetwork = 32
	// maxBatch is how many the service gets at once.
	maxBatch = 512
	// forgetAfter is how long a request waits once its sender has stopped repeating it.
	forgetAfter = 3 * hold
)

// A queue holds the newest unanswered request of each key. It is safe for concurrent use.
type queue struct {
	mu      sync.Mutex
	waiting map[keys.SignKey]*entry
}

type entry struct {
	Received
	id       mesh.Hash
	number   uint64
	network  netip.Prefix
	repeated time.Time
	answered chan struct{} // closed once answer is set
	answer   request.Signed[request.Answer]
}

func newQueue() *queue {
	return &queue{waiting: map[keys.SignKey]*entry{}}
}

// add queues a request, or returns the entry that it has already.
func (q *queue) add(e *entry, newcomer bool) (*entry, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.forgetOld()
	switch old := q.waiting[e.Request.Key]; {
	case old == nil && !q.hasRoom(e.network, newcomer):
		return nil, &Rejection{http.StatusTooManyRequests, "too many requests are waiting; try again later"}
	case old != nil && old.id == e.id:
		old.repeated = time.Now()
		return old, nil
	case old != nil && old.number >= e.number:
		return nil, &Rejection{http.StatusConflict, "a newer request of this provider is waiting"}
	}
	e.repeated, e.answered = time.Now(), make(chan struct{})
	q.waiting[e.Request.Key] = e
	return e, nil
}

func (q *queue) forgetOld() {
	limit := time.Now().Add(-forgetAfter)
	maps.DeleteFunc(q.waiting, func(_ keys.SignKey, e *entry) bool { return e.repeated.Before(limit) })
}

func (q *queue) hasRoom(network netip.Prefix, newcomer bool) bool {
	if len(q.waiting) >= maxQueued || newcomer && len(q.waiting) >= maxQueued/2 {
		return false
	}
	neighbors := 0
	for _, e := range q.waiting {
		if e.network == network {
			neighbors++
		}
	}
	return neighbors < queuedPerNetwork
}

// batch returns some of the requests. They stay queued.
func (q *queue) batch() (batch []Received) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.forgetOld()
	for _, e := range q.waiting { // in random order, so that none is left out for good
		if batch = append(batch, e.Received); len(batch) == maxBatch {
			break
		}
	}
	return batch
}

// answer hands answers, by their requests' IDs, to whoever waits for them.
func (q *queue) answer(answers map[mesh.Hash]request.Signed[request.Answer]) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for key, e := range q.waiting {
		if answer, found := answers[e.id]; found {
			e.answer = answer
			close(e.answered)
			delete(q.waiting, key)
		}
	}
}
