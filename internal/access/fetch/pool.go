package fetch

import (
	"net"
	"slices"
	"sync"
	"time"
)

// Pool keeps connections open between reads. Each serves one provider's URL, even
// where several share a host. It is safe for concurrent use.
type Pool struct {
	most    int
	idleFor time.Duration

	mu      sync.Mutex
	idle    map[string][]kept // by URL, oldest first
	count   int
	sweeper *time.Timer // runs while count > 0
}

type kept struct {
	socket net.Conn // beneath any TLS
	stream net.Conn
	since  time.Time
}

// NewPool returns a pool of at most so many connections, each of which is closed
// once it has been idle for between one and two times idleFor.
func NewPool(most int, idleFor time.Duration) *Pool {
	return &Pool{most: most, idleFor: idleFor, idle: map[string][]kept{}}
}

// Keeping returns a Fetcher that takes connections from a pool and leaves them
// there, and shares everything else with f. A request that finds its connection
// closed is sent again on a new one, so such a read does not stand for a first one.
func (f *Fetcher) Keeping(pool *Pool) *Fetcher {
	other := *f
	other.pool = pool
	return &other
}

func (p *Pool) take(url string) (c kept, ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	idle := p.idle[url]
	if len(idle) == 0 {
		return c, false
	}
	c = idle[len(idle)-1]
	p.idle[url], p.count = slices.Delete(idle, len(idle)-1, len(idle)), p.count-1
	return c, true
}

// put reports whether there was room. A full pool evicts nothing: an auditor asks
// every provider in turn, so the oldest connection is the one that it needs next.
func (p *Pool) put(url string, c kept) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.count >= p.most {
		return false
	}
	p.idle[url], p.count = append(p.idle[url], c), p.count+1
	if p.sweeper == nil {
		p.sweeper = time.AfterFunc(p.idleFor, func() { p.sweep(p.idleFor) })
	}
	return true
}

// CloseIdle closes the connections that are in the pool.
func (p *Pool) CloseIdle() { p.sweep(0) }

func (p *Pool) sweep(age time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for url, idle := range p.idle {
		for len(idle) > 0 && time.Since(idle[0].since) >= age {
			reset(idle[0].socket)
			idle, p.count = slices.Delete(idle, 0, 1), p.count-1
		}
		if p.idle[url] = idle; len(idle) == 0 {
			delete(p.idle, url)
		}
	}
	if p.count > 0 {
		p.sweeper.Reset(p.idleFor)
	} else if p.sweeper != nil {
		p.sweeper.Stop()
		p.sweeper = nil
	}
}
