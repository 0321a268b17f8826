package remote

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
)

// roundPatience is how long a round waits for its slowest server, after the first has answered.
// The first answer is not enough, since it may be a liar's old bulletin.
const roundPatience = 750 * time.Millisecond

// An offerRound decides when callers have waited long enough for one round of requests.
type offerRound struct {
	began  time.Time
	roster int // the pool's rosterNumber then
	ended  context.Context
	end    context.CancelFunc
	// enough servers that offer the same bulletin end the round at once.
	enough int

	mu       sync.Mutex
	answered bool
	offered  map[bulletin.Serial]int
}

func newOfferRound(p *Pool) *offerRound {
	r := &offerRound{began: p.Now(), roster: p.rosterNumber(), enough: p.allButFaulty(), offered: map[bulletin.Serial]int{}}
	r.ended, r.end = context.WithCancel(context.Background())
	return r
}

// hear takes the result of one request.
func (r *offerRound) hear(got offer, err error) {
	if _, refused := errors.AsType[*StatusError](err); err != nil && !refused {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.answered {
		r.answered = true
		time.AfterFunc(roundPatience, r.end)
	}
	if err != nil {
		return
	}
	r.offered[got.head.Serial]++
	if r.offered[got.head.Serial] >= r.enough {
		r.end()
	}
}

// rosterNumber changes whenever the set of servers does.
func (p *Pool) rosterNumber() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.rosters
}

// allButFaulty returns how many of the pool's servers are sure to include a quorum of auditors.
// Without the roster's servers, it returns the number of all.
func (p *Pool) allButFaulty() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.options.Only {
		return len(p.servers)
	}
	return len(p.servers) - p.faulty
}
