package datagram

import (
	"time"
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
