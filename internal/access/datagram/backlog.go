package datagram

import (
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/net/ipv4"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// takenPerLook is how many datagrams a Server takes from its socket at once, and
	// servedPerLook how many requests it then serves before it looks again.
	takenPerLook  = 32
	servedPerLook = 16
	// maxBacklog bounds the memory of the requests that wait for the processor, at about 10 MB.
	maxBacklog = 1 << 15
	// usualAnswerTime stands for a zero Server.AnswerTime.
	usualAnswerTime = 5 * time.Second
	// stalePercent is how much of that a request may wait for it. A later proof would be of no use.
	stalePercent = 80
)

// backlog is the requests that a Server has taken from its socket and not yet served.
// A server that is behind gets each several times, and would stay behind if it served them all.
type backlog struct {
	line  []admitted // oldest first, from next on
	next  int
	names map[readName]struct{}
}

// admitted is a request from a proven address.
type admitted struct {
	request request
	caller  caller
	arrived time.Time
}

func (a *admitted) name() readName { return readName{a.caller.from.Addr(), a.request.tag} }

func (b *backlog) empty() bool { return b.next == len(b.line) }

// push ignores a request that is there already, or has no room.
func (b *backlog) push(a admitted) {
	if _, there := b.names[a.name()]; there || len(b.names) >= maxBacklog {
		return
	}
	if b.names == nil {
		b.names = map[readName]struct{}{}
	}
	if 2*b.next >= len(b.line) {
		b.line, b.next = b.line[:copy(b.line, b.line[b.next:])], 0
	}
	b.line, b.names[a.name()] = append(b.line, a), struct{}{}
}

// pop returns the oldest request that is not stale.
func (b *backlog) pop(now time.Time, answerTime time.Duration) (admitted, bool) {
	for !b.empty() {
		a := &b.line[b.next]
		b.next++
		if delete(b.names, a.name()); now.Sub(a.arrived) < answerTime*stalePercent/100 {
			return *a, true
		}
	}
	return admitted{}, false
}

// control is a control message, held by value.
type control struct {
	bytes  [64]byte
	length int
}

// intake reads a Server's socket, many datagrams at a time.
type intake struct {
	socket   *ipv4.PacketConn // its ReadBatch serves both families
	messages [takenPerLook]ipv4.Message
	now      time.Time // of the last look
}

func newIntake(socket *net.UDPConn) *intake {
	in := &intake{socket: ipv4.NewPacketConn(socket)}
	for i := range in.messages {
		in.messages[i] = ipv4.Message{Buffers: [][]byte{make([]byte, requestHead+mesh.MaxAddress*3)}, OOB: make([]byte, len(control{}.bytes))}
	}
	return in
}

// receive hands over datagrams that have arrived, and reports whether there may be more.
func (in *intake) receive(wait bool, take func([]byte, caller)) (full bool, err error) {
	flags := syscall.MSG_DONTWAIT
	if wait {
		flags = 0
	}
	n, err := in.socket.ReadBatch(in.messages[:], flags)
	if in.now = time.Now(); errors.Is(err, syscall.EAGAIN) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	for i := range n {
		m := &in.messages[i]
		c := caller{from: m.Addr.(*net.UDPAddr).AddrPort()}
		c.control.length = copy(c.control.bytes[:], replyControl(m.OOB[:m.NN]))
		take(m.Buffers[0][:m.N], c)
	}
	return n == len(in.messages), nil
}
