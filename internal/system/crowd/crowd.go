// Package crowd bounds the connections that strangers hold open.
//
// A plain cap lets one host take every place and lock the rest out. Here a
// newcomer always gets in, and the oldest connection of the source that holds
// the most is closed to make room.
package crowd

import (
	"container/list"
	"net"
	"net/netip"
	"sync"
)

// Room holds at most a fixed number of places.
type Room struct {
	limit int

	mu      sync.Mutex
	size    int
	sources map[netip.Prefix]*party
}

// party is one source's tickets, oldest first.
type party struct {
	list.List
	places int
}

// NewRoom returns an empty room with limit places.
func NewRoom(limit int) *Room {
	return &Room{limit: limit, sources: map[netip.Prefix]*party{}}
}

// Ticket is one connection's place in a Room.
type Ticket struct {
	room   *Room
	conn   net.Conn
	source netip.Prefix
	place  *list.Element // nil once the connection has left
	places int
}

// Admit gives conn a place, closing another connection if the room is full.
func (r *Room) Admit(conn net.Conn) *Ticket {
	t := &Ticket{room: r, conn: conn, source: Source(conn.RemoteAddr().String())}
	r.mu.Lock()
	evicted := r.makeRoom(1)
	if r.sources[t.source] == nil {
		r.sources[t.source] = new(party)
	}
	t.place = r.sources[t.source].PushBack(t)
	r.resize(t, 1)
	r.mu.Unlock()
	closeAll(evicted)
	return t
}

// Grow gives the connection more places. To make room, it may itself be closed.
func (t *Ticket) Grow(places int) {
	t.room.mu.Lock()
	if t.place != nil {
		t.room.resize(t, places)
	}
	evicted := t.room.makeRoom(0)
	t.room.mu.Unlock()
	closeAll(evicted)
}

func (r *Room) resize(t *Ticket, by int) {
	t.places += by
	r.sources[t.source].places += by
	r.size += by
}

// makeRoom frees places. A connection that has the room to itself may outgrow it.
func (r *Room) makeRoom(places int) (evicted []*Ticket) {
	for r.size+places > r.limit {
		t := r.largestSource().Front().Value.(*Ticket)
		if places == 0 && t.places == r.size {
			break
		}
		r.remove(t)
		evicted = append(evicted, t)
	}
	return evicted
}

func closeAll(evicted []*Ticket) {
	for _, t := range evicted {
		_ = t.conn.Close()
	}
}

// Leave frees the place without closing the connection. It may be called twice.
func (t *Ticket) Leave() {
	t.room.mu.Lock()
	defer t.room.mu.Unlock()
	t.room.remove(t)
}

func (r *Room) remove(t *Ticket) {
	if t.place == nil {
		return
	}
	queue := r.sources[t.source]
	queue.Remove(t.place)
	t.place = nil
	r.resize(t, -t.places)
	if queue.Len() == 0 {
		delete(r.sources, t.source)
	}
}

func (r *Room) largestSource() *party {
	var largest *party
	for _, queue := range r.sources {
		if largest == nil || queue.places > largest.places {
			largest = queue
		}
	}
	return largest
}

// Source maps "host:port" to what one party is taken to control: an IPv4
// address or an IPv6 /64. Anything else maps to the zero prefix.
func Source(remote string) netip.Prefix {
	addrPort, err := netip.ParseAddrPort(remote)
	if err != nil {
		return netip.Prefix{}
	}
	addr := addrPort.Addr().Unmap()
	prefix, _ := addr.Prefix(min(addr.BitLen(), 64))
	return prefix
}
