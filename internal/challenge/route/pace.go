package route

import (
	"cmp"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/datagram"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// pace is how long a daemon takes to answer. A connection that stands in for a silent
// datagram must begin early enough to get that time, and no earlier, since it adds load.
type pace struct {
	passes, connections floor
	// The times of its last read over a connection, and of its last two by datagram.
	connection time.Duration
	datagrams  [2]time.Duration
}

// floor is the least of some times: in epoch, and in the last one before that had any. A passing
// overload does not raise both, so it does not bring connections that would prolong it.
type floor struct {
	epoch        mesh.Epoch
	last, before time.Duration
}

func (f *floor) note(epoch mesh.Epoch, took time.Duration) {
	if epoch != f.epoch {
		f.epoch, f.last, f.before = epoch, took, f.last
	}
	f.last = min(f.last, took)
}

// note takes a read that passed.
func (p *pace) note(epoch mesh.Epoch, took time.Duration, byConnection bool) {
	took = max(took, 1) // 0 is for none
	if p.passes.note(epoch, took); byConnection {
		p.connections.note(epoch, took)
		p.connection = took
	} else {
		p.datagrams = [2]time.Duration{took, p.datagrams[0]}
	}
}

// usual returns what the daemon has needed for every read since an earlier epoch.
func (p *pace) usual() time.Duration { return min(p.passes.last, p.passes.before) }

// quiet returns for how many turns a silent datagram is not resent. If answers are queued on their
// way, each resend would add to the queue. One late answer says nothing: a packet may have been lost.
func (p *pace) quiet(patience time.Duration) int {
	return min(int(min(p.datagrams[0], p.datagrams[1])*3/2*datagram.Turns/patience), mostQuietTurns)
}

// needs returns the time that a connection should have, of a read's patience.
func (p *pace) needs(patience time.Duration) time.Duration {
	c := &p.connections
	return min(max(min(c.last, cmp.Or(c.before, c.last)), p.usual())+patience/datagram.Turns/2, patience)
}

// allowance returns how long a connection that stands in may take, if the slot can wait.
// More would let the provider sit out an outage that fails an ordinary read.
func (p *pace) allowance(patience time.Duration) time.Duration {
	if p.connection == 0 {
		return patience
	}
	return min(max(patience*leastTurns/datagram.Turns, max(p.connection, p.needs(patience))+patience/datagram.Turns), patience)
}

// turns returns after how many a connection must stand in for a datagram that is sent
// now, with so much of the slot left. It is 0 if there is no time to wait for the datagram.
func (p *pace) turns(patience, left time.Duration) int {
	turn := max(patience/datagram.Turns, 1)
	// Counting on all that is left would have the connections of half a slot begin together.
	turns := int(min((max(left, 0)/2+patience-p.needs(patience))/turn, usualTurns))
	// After its usual time comes a turn for one resend, which shows whether it has the request.
	if usual := int(p.usual() / turn); usual > 0 && turns < usual+2 {
		return 0
	}
	return turns
}
