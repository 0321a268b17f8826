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

// A read that meets a suspended holder loses a quarter of a second, so it should not wait long for a silent auditor.
// Each offer after the first takes patienceStep off its wait, down to leastPatience once it has maxWatched.
const (
	patienceStep  = roundPatience / (maxWatched - 1)
	leastPatience = 60 * time.Millisecond
)

// An offerRound decides when callers have waited long enough for one round of requests.
type offerRound struct {
	began  time.Time
	roster int // the pool's rosterNumber then
	ended  context.Context
	end    context.CancelFunc
	// mostlyEnded is for a caller in a hurry. It ends no later than ended.
	mostlyEnded context.Context
	endMostly   context.CancelFunc
	// answered is closed at the first answer.
	answered chan struct{}
	// enough servers that offer the same bulletin end the round at once.
	enough int

	mu      sync.Mutex
	first   time.Time // of the answers
	offered map[Server]bulletin.Serial
}

func newOfferRound(p *Pool) *offerRound {
	r := &offerRound{began: p.Now(), roster: p.rosterNumber(), enough: p.allButFaulty(), answered: make(chan struct{}), offered: map[Server]bulletin.Serial{}}
	r.ended, r.end = context.WithCancel(context.Background())
	r.mostlyEnded, r.endMostly = context.WithCancel(r.ended)
	return r
}

// hear takes the result of one request.
func (r *offerRound) hear(s Server, got offer, err error) {
	if _, refused := errors.AsType[*StatusError](err); err != nil && !refused {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.first.IsZero() {
		r.first = time.Now()
		close(r.answered)
		time.AfterFunc(roundPatience, r.end)
	}
	if err != nil {
		return
	}
	r.offered[s] = got.head.Serial
	same := 0
	for _, serial := range r.offered {
		if serial == got.head.Serial {
			same++
		}
	}
	if same >= r.enough {
		r.end()
	} else if others := time.Duration(len(r.offered) - 1); others > 0 {
		time.AfterFunc(max(roundPatience-others*patienceStep, leastPatience)-time.Since(r.first), r.endMostly)
	}
}

// rosterNumber changes whenever the set of servers does.
func (p *Pool) rosterNumber() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.rosters
}

func (p *Pool) faultyCount() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.faulty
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
