package peer

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/wait"

	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// remote is another member. It outlives its connections, so reconnecting
// earns a peer no fresh budget.
type remote struct {
	Member
	self     mesh.AuditorID
	network  *Network
	ctx      context.Context
	stop     context.CancelFunc
	budget   *rate.Limiter
	link     atomic.Pointer[link]
	answered atomic.Uint64 // the latest round of our pings that it has answered
	trouble  atomic.Pointer[string]
	swap     sync.Mutex // orders changes of link with their reports to the inbox
}

func (n *Network) startRemote(self mesh.AuditorID, m Member, peers int) *remote {
	share := max(totalRate/peers, minPeerRate)
	r := &remote{Member: m, self: self, network: n, budget: rate.NewLimiter(rate.Limit(share), peerBurst)}
	ctx, cancel := context.WithCancel(n.ctx)
	r.ctx = ctx
	r.stop = func() {
		cancel()
		r.detach(nil, errors.New("peer is no longer a member"))
	}
	if dials(self, m.ID) {
		n.tasks.Go(r.keepDialing)
	}
	return r
}

// dials reports whether a opens the connection between a and b. Exactly one of
// a pair does, and everyone dials about half of its peers.
func dials(a, b mesh.AuditorID) bool {
	return (a < b) == ((a+b)%2 == 0)
}

func (r *remote) keepDialing() {
	pause := minRedial
	for {
		began := time.Now()
		if l, err := r.network.call(r); err != nil {
			r.note(err)
		} else if r.serve(l); time.Since(began) > maxRedial {
			pause = minRedial
		}
		// The pause counts from the start of the attempt: one that timed out
		// is followed by the next at once.
		if !wait.For(r.ctx, pause/2+rand.N(pause/2)-time.Since(began)) {
			return
		}
		pause = min(2*pause, maxRedial)
	}
}

// serve makes l the pair's connection and reads from it until it ends.
func (r *remote) serve(l *link) {
	if !r.attach(l) {
		l.close(r.ctx.Err())
		return
	}
	r.network.tasks.Go(func() { l.close(l.writeLoop()) })
	r.detach(l, l.readLoop())
}

// attach prefers the new connection: its dialer has given up on the old one.
func (r *remote) attach(l *link) bool {
	r.swap.Lock()
	defer r.swap.Unlock()
	if r.ctx.Err() != nil {
		return false
	}
	if old := r.link.Swap(l); old != nil {
		old.close(errors.New("peer connected again"))
	}
	l.sendPing()
	r.network.inbox.connected(r.ID, l)
	return true
}

// detach ends l. A nil l stands for whichever link is current.
func (r *remote) detach(l *link, why error) {
	r.swap.Lock()
	defer r.swap.Unlock()
	if l == nil {
		if l = r.link.Load(); l == nil {
			return
		}
	}
	l.close(why)
	if r.link.CompareAndSwap(l, nil) {
		r.note(context.Cause(l.ctx))
		r.network.inbox.connected(r.ID, nil)
	}
}

func (r *remote) note(err error) {
	text := err.Error()
	r.trouble.Store(&text)
	r.network.cfg.Log.Debug("no connection to peer", "peer", r.ID, "error", err)
}
