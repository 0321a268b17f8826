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
	Member   // as first listed; addrs is Addr with the present Also
	addrs    atomic.Pointer[[]string]
	network  *Network
	ctx      context.Context
	stop     context.CancelFunc
	budget   *rate.Limiter
	link     atomic.Pointer[link]
	answered atomic.Uint64 // the latest round of our pings that it has answered
	answers  roundTimes
	trouble  atomic.Pointer[string]
	swap     sync.Mutex // orders changes of link with their reports to the inbox
}

func (n *Network) startRemote(self mesh.AuditorID, m Member, peers int) *remote {
	share := max(totalRate/peers, minPeerRate)
	r := &remote{Member: m, network: n, budget: rate.NewLimiter(rate.Limit(share), peerBurst)}
	ctx, cancel := context.WithCancel(n.ctx)
	r.ctx = ctx
	r.stop = func() {
		cancel()
		r.detach(nil, errors.New("peer is no longer a member"))
	}
	if r.setAddresses(m); dials(self, m.ID) {
		n.tasks.Go(r.keepDialing)
	}
	return r
}

func (r *remote) setAddresses(m Member) {
	addrs := append([]string{m.Addr}, m.Also...)
	r.addrs.Store(&addrs)
}

// dials reports whether a opens the connection between a and b. Exactly one of
// a pair does, and everyone dials about half of its peers.
func dials(a, b mesh.AuditorID) bool {
	return (a < b) == ((a+b)%2 == 0)
}

func (r *remote) keepDialing() {
	longest := maxRedial
	if r.Standby {
		longest = maxStandbyRedial
	}
	for pause, failures := minRedial, 0; ; pause = min(2*pause, longest) {
		// An address is kept for as long as it works.
		began, addrs := time.Now(), *r.addrs.Load()
		if l, err := r.network.call(r, addrs[failures%len(addrs)]); err != nil {
			failures++
			r.note(err)
		} else if r.serve(l); time.Since(began) > maxRedial {
			pause = minRedial
		}
		// The pause counts from the start of the attempt: one that timed out
		// is followed by the next at once.
		if !wait.For(r.ctx, pause/2+rand.N(pause/2)-time.Since(began)) {
			return
		}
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
	r.announce(l)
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
		r.announce(nil)
	}
}

// announce tells the layer above of the member's link, which is nil if it has none.
func (r *remote) announce(l *link) {
	if r.Standby {
		return
	}
	r.network.inbox.connected(r.ID, l)
	if l != nil && !l.hasChannels {
		l = nil
	}
	for c := range channels {
		r.network.ports[c].inbox.connected(r.ID, l)
	}
}

func (r *remote) note(err error) {
	text := err.Error()
	r.trouble.Store(&text)
	r.network.cfg.Log.Debug("no connection to peer", "peer", r.ID, "error", err)
}
