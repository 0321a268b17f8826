package remote

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
)

// roundPatience is how long a round waits for its slowest server, after the first has answered.
// The first answer is not enough, since it may be a liar's old bulletin.
const roundPatience = 750 * time.Millisecond

// A draw says how many random auditors a round asks, and how many of their offers end it. Liars may be the quickest,
// so each is chosen such that, if a third are faulty, enough of them are so for at most one client in 729.
type draw struct {
	size, enough int
	routers      int // of size, those that are asked only for a route
}

var (
	// plainDraw is for rounds that run in the background.
	plainDraw = draw{size: maxWatched, enough: maxWatched}
	// readDraw spares a read the wait for one or two silent auditors.
	readDraw = draw{size: 11, enough: 9, routers: routesAtOnce}
	// searchDraw spares it the wait for four. Beside a search, five more requests hardly count.
	searchDraw = draw{size: 16, enough: 12, routers: routesAtOnce}
)

// An offerRound decides when callers have waited long enough for one round of requests.
type offerRound struct {
	began  time.Time
	roster int // the pool's rosterNumber then
	ended  context.Context
	end    context.CancelFunc
	// answered is closed at the first answer.
	answered chan struct{}
	// enough servers that offer the same bulletin end the round at once.
	enough int
	// drawn are the random auditors whose offers count towards draw.enough.
	// The last of them, routers, are asked only for a route, which brings an offer.
	drawn, routers []Server
	draw           draw

	mu      sync.Mutex
	first   time.Time // of the answers
	offered map[Server]bulletin.Serial
	awaited []Server // the named servers that have yet to answer or fail
	counted int      // offers by the drawn
}

func newOfferRound(p *Pool, d draw) *offerRound {
	r := &offerRound{
		began: p.Now(), roster: p.rosterNumber(), draw: d, enough: p.allButFaulty(), answered: make(chan struct{}), offered: map[Server]bulletin.Serial{},
	}
	r.ended, r.end = context.WithCancel(context.Background())
	return r
}

// hear takes the result of one request.
func (r *offerRound) hear(s Server, got offer, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.awaited = slices.DeleteFunc(r.awaited, func(named Server) bool { return named == s })
	if _, refused := errors.AsType[*StatusError](err); (err == nil || refused) && r.first.IsZero() {
		r.first = time.Now()
		close(r.answered)
		time.AfterFunc(roundPatience, r.end)
	}
	same := 0
	if err == nil {
		if _, again := r.offered[s]; !again && slices.Contains(r.drawn, s) {
			r.counted++
		}
		r.offered[s] = got.head.Serial
		for _, serial := range r.offered {
			if serial == got.head.Serial {
				same++
			}
		}
	}
	if same >= r.enough || r.counted >= r.draw.enough && len(r.awaited) == 0 {
		r.end()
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
