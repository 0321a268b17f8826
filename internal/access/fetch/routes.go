package fetch

import (
	"net/netip"
	"sync"
	"time"
)

// A route is given up once every probe on it has failed for lostAfter, and at least lostProbes
// have. An overloaded line lets some through well before then, since the auditor reads less.
const (
	lostAfter  = 5 * time.Minute
	lostProbes = 20
)

// route leads from a source address to a peer.
type route struct {
	source netip.Addr
	peer   netip.AddrPort
}

// routes tells a peer that a source address cannot reach from trouble with the source's own line.
// Only in the first case does the source go on reaching providers. It is safe for concurrent use.
type routes struct {
	mu        sync.Mutex
	providers map[netip.Addr]time.Time // when each source last reached one
	peers     map[route]misses         // those that a probe has passed on, and that are not given up
}

// misses are the probes that have failed since the last that passed.
type misses struct {
	count int
	since time.Time
}

func (r *routes) reachedProvider(source netip.Addr, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.providers == nil {
		r.providers = map[netip.Addr]time.Time{}
	}
	r.providers[source] = now
}

func (r *routes) probed(to route, passed bool, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.peers == nil {
		r.peers = map[route]misses{}
	}
	switch missed, known := r.peers[to]; {
	case passed:
		r.peers[to] = misses{}
	case !known:
	case missed.count == 0:
		r.peers[to] = misses{1, now}
	case missed.count >= lostProbes && r.providers[to.source].Sub(missed.since) >= lostAfter:
		delete(r.peers, to)
	default:
		r.peers[to] = misses{missed.count + 1, missed.since}
	}
}

// lacks reports whether a source has reached a provider, and has no route to a peer.
func (r *routes) lacks(to route) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, known := r.peers[to]
	return !known && !r.providers[to.source].IsZero()
}
