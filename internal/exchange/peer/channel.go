package peer

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// A Channel carries messages that no verdict waits for. It shares each pair's
// connection, and has its own queues at both ends. When one of them is full the
// message is dropped, so a channel never ends a connection, and slows only that of a peer that floods it.
//
// A peer whose program has no channels is sent nothing on them, and causes no event.
type Channel uint8

// The channels. Their messages are sent only while neither lane has one waiting.
const (
	Alarms Channel = iota
	Bulletins
	channels
)

// MaxChannelMessage is the largest message on a channel, in bytes.
const MaxChannelMessage = 320 << 10

// A Port is this auditor's end of one channel. Its events are as the network's own.
type Port struct {
	network *Network
	channel Channel
	inbox   *inbox
}

// Port returns this auditor's end of a channel.
func (n *Network) Port(c Channel) *Port { return &n.ports[c] }

// Send queues msg for those of the peers that are connected, and never blocks.
// The caller must not change msg afterwards.
func (p *Port) Send(to []mesh.AuditorID, msg []byte) {
	if len(msg) > MaxChannelMessage {
		p.network.cfg.Log.Error("message too large to send", "channel", p.channel, "bytes", len(msg), "limit", MaxChannelMessage)
		return
	}
	for _, id := range to {
		if l := p.network.linkTo(id); l != nil && l.hasChannels {
			l.enqueueOn(p.channel, msg)
		}
	}
}

// Ready receives a value whenever Next may have an event.
func (p *Port) Ready() <-chan struct{} { return p.inbox.ready }

// Next is Network.Next for this channel. Call it from one goroutine only.
func (p *Port) Next(handle func(Event)) { p.inbox.next(handle) }

// Rest holds back a peer's further events on this channel for a time. Call it
// while handling one of them. The peer's other messages go on as before.
func (p *Port) Rest(peer mesh.AuditorID, d time.Duration) { p.inbox.setRest(peer, d) }

// channelQueue is what waits to be written on one channel of one connection.
type channelQueue struct {
	messages [][]byte
	size     int
	written  int // of the first message
}

func (l *link) enqueueOn(c Channel, msg []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if q := &l.backlog.channels[c]; l.ctx.Err() == nil && q.size < channelBacklog {
		q.messages, q.size = append(q.messages, msg), q.size+len(msg)+messageOverhead
		wait.Signal(l.wake)
	}
}

// takeFrame appends the next frame of the queue, which must have one.
func (q *channelQueue) takeFrame(dst []byte, c Channel) []byte {
	first := q.messages[0]
	dst, rest := appendFrame(dst, c.lane(), first[q.written:])
	if q.written = len(first) - len(rest); len(rest) == 0 {
		q.messages[0], q.messages, q.written = nil, q.messages[1:], 0
		q.size -= len(first) + messageOverhead
	}
	return dst
}

// lane returns the kind of the channel's frames. The channels follow the lanes.
func (c Channel) lane() Lane { return lanes + Lane(c) }
