package sim

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// maxLatency is the longest one-way trip in the calm.
const maxLatency = 100 * time.Millisecond

// A network has a one-way link for each pair of processes.
type network struct {
	links [][]link // by sender, then receiver
	// noticed says whether connections close when their link is cut. If not,
	// messages vanish and nobody is told.
	noticed bool
}

type link struct {
	latency time.Duration
	cut     bool
	dark    []exchange.Kind // kinds of message that are lost
}

func (l *link) darkFor(data []byte) bool {
	if len(l.dark) == 0 {
		return false
	}
	packet, err := replica.Decode(data)
	return err == nil && slices.Contains(l.dark, packet.Message.Kind())
}

func (n *network) wire(w *world) {
	n.links = make([][]link, len(w.processes))
	for from := range n.links {
		n.links[from] = make([]link, len(w.processes))
		for to := range n.links[from] {
			n.links[from][to].latency = w.between(time.Millisecond, maxLatency*9/10)
		}
	}
}

func (n *network) link(from, to *process) *link { return &n.links[from.index][to.index] }

// passes reports whether a message from one process can now reach another.
func (n *network) passes(from, to *process) bool {
	return !n.link(from, to).cut && !from.shuns(to) && !to.shuns(from)
}

// connected reports whether p's transport would report q as up.
func (n *network) connected(p, q *process) bool {
	return q.life != nil && !p.shuns(q) && !q.shuns(p) && (!n.noticed || n.passes(p, q) && n.passes(q, p))
}

// reconnect tells every process, after a trip, which of its peers are up.
func (w *world) reconnect() {
	for _, p := range w.processes {
		p.later(w.upTo(maxLatency), p.checkPeers)
	}
}

func (p *process) checkPeers() {
	for id, twins := range p.w.byID {
		up := slices.ContainsFunc(twins, func(q *process) bool { return q.id != p.id && p.w.net.connected(p, q) })
		if p.life == nil || up == p.life.peers[id] {
			continue
		}
		if p.life.peers[id] = up; up {
			p.handle(p.life.machine.PeerUp(p.clock(), mesh.AuditorID(id)))
		} else {
			p.handle(p.life.machine.PeerDown(p.clock(), mesh.AuditorID(id)))
		}
	}
}

// post sends data to every process with an ID.
func (w *world) post(from *process, id mesh.AuditorID, data []byte) {
	for _, to := range w.byID[id] {
		if to.id == from.id || !w.net.passes(from, to) || w.stormy() && w.chance(w.Loss) {
			continue
		}
		if w.net.link(from, to).darkFor(data) {
			continue
		}
		w.carry(from, to, data)
		if w.stormy() && w.chance(w.Loss) {
			w.carry(from, to, data)
		}
	}
}

func (w *world) carry(from, to *process, data []byte) {
	trip := w.net.link(from, to).latency + w.upTo(maxLatency/10)
	if w.stormy() && w.chance(0.2) {
		trip += w.upTo(w.Delay)
	}
	w.after(trip, func() { to.run(func() { to.receive(from, data) }) })
}

func (p *process) receive(from *process, data []byte) {
	w := p.w
	w.fingerprint = w.fingerprint*1_000_003 + uint64(w.now) + uint64(p.index)<<32 + uint64(crc32.ChecksumIEEE(data))
	if w.trace != nil {
		packet, _ := replica.Decode(data)
		w.tracef("%v <- %v epoch %d %T %.200v", p, from, packet.Epoch, packet.Message, describe(packet.Message))
	}
	if !p.hear(from.id, data) {
		return
	}
	fx, err := p.life.machine.Receive(p.clock(), from.id, data)
	if err != nil {
		w.monitor.refused(p, from, err)
	}
	// Liars are read all the same, which only helps them.
	if fx.Rest > 0 && p.intact() && from.intact() {
		w.failf("%v stopped reading from the honest %v", p, from)
	}
	p.handle(fx)
}
