package peer

import (
	"errors"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

var errBehind = errors.New("peer left too much unread")

// backlog is what waits to be written to one connection.
type backlog struct {
	queues  [lanes][]parcel
	written [lanes]int // of each queue's first message
	// own and common are the bytes held for this peer alone, and for others too.
	own, common int
	excess      int // the part of own that is counted in Network.excess
	ignored     int // bytes sent since the peer last took a whole message
	// channels count towards none of the totals above.
	channels [channels]channelQueue
}

type parcel struct {
	data   []byte
	common bool
}

// count adds a parcel to the totals, or with a sign of -1 takes it off.
func (b *backlog) count(p parcel, sign int) {
	b.own += sign * messageOverhead
	if p.common {
		b.common += sign * len(p.data)
	} else {
		b.own += sign * len(p.data)
	}
}

// takeFrame appends the next frame of a lane, which must have one.
func (b *backlog) takeFrame(dst []byte, lane Lane) []byte {
	queue := b.queues[lane]
	dst, rest := appendFrame(dst, lane, queue[0].data[b.written[lane]:])
	if b.written[lane] = len(queue[0].data) - len(rest); len(rest) == 0 {
		b.count(queue[0], -1)
		queue[0], b.queues[lane], b.written[lane], b.ignored = parcel{}, queue[1:], 0, 0
	}
	return dst
}

// Send queues msg for one peer and never blocks. The caller must not change
// msg afterwards. A message for a peer that is not connected is dropped.
func (n *Network) Send(to mesh.AuditorID, lane Lane, msg []byte) {
	n.SendAll([]mesh.AuditorID{to}, lane, msg)
}

// SendAll is Send for several peers, which share one copy.
func (n *Network) SendAll(to []mesh.AuditorID, lane Lane, msg []byte) {
	if len(msg) > n.cfg.MaxMessage {
		n.cfg.Log.Error("message too large to send", "peers", to, "bytes", len(msg), "limit", n.cfg.MaxMessage)
		return
	}
	for _, id := range to {
		if l := n.linkTo(id); l != nil {
			if err := l.enqueue(lane, parcel{msg, len(to) > 1}); err != nil {
				l.close(err)
			}
		}
	}
	for n.excess.Load() > sharedBacklog {
		l := n.mostBehind()
		if l == nil {
			return
		}
		if !l.giveWay() {
			l.close(errBehind)
		}
	}
}

func (n *Network) linkTo(id mesh.AuditorID) *link {
	n.mu.RLock()
	defer n.mu.RUnlock()
	if r := n.remotes[id]; r != nil {
		return r.link.Load()
	}
	return nil
}

// mostBehind returns the link that has most of the shared backlog, if any has some.
func (n *Network) mostBehind() (worst *link) {
	most := 0
	for _, l := range n.links() {
		l.mu.Lock()
		if l.backlog.excess > most {
			worst, most = l, l.backlog.excess
		}
		l.mu.Unlock()
	}
	return worst
}

// enqueue returns an error if the peer is too far behind to stay connected.
func (l *link) enqueue(lane Lane, p parcel) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ctx.Err() != nil {
		return nil
	}
	b := &l.backlog
	b.queues[lane] = append(b.queues[lane], p)
	b.count(p, 1)
	l.account()
	wait.Signal(l.wake)
	if b.ignored += len(p.data); b.ignored > maxIgnored || b.common > commonBacklog*int(l.remote.network.maxMessage.Load()) {
		return errBehind
	}
	return nil
}

// giveWay forgets the newest bulk message, and reports whether the link can stay.
// The oldest always stays, so a slow peer still gets one after another.
func (l *link) giveWay() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	queue := l.backlog.queues[Bulk]
	last := len(queue) - 1
	if last < 1 {
		return l.backlog.excess == 0 // it may have been written meanwhile
	}
	l.backlog.count(queue[last], -1)
	queue[last], l.backlog.queues[Bulk] = parcel{}, queue[:last]
	l.account()
	return true
}

// account brings the network's total up to date with this link's backlog.
func (l *link) account() {
	network := l.remote.network
	if excess := max(l.backlog.own-int(network.maxMessage.Load()), 0); excess != l.backlog.excess {
		network.excess.Add(int64(excess - l.backlog.excess))
		l.backlog.excess = excess
	}
}
