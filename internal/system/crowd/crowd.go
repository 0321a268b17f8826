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

// party is one source's guests, oldest first.
type party struct {
	list.List
	places int
}

// NewRoom returns an empty room with limit places, or as many as the process has descriptors for.
func NewRoom(limit int) *Room {
	return &Room{limit: limit, sources: map[netip.Prefix]*party{}}
}

// A Guest is one connection in a Room.
type Guest struct {
	room   *Room
	conn   net.Conn
	source netip.Prefix
	place  *list.Element // nil once the connection has left
	places int
}

// Admit gives conn a place, closing another connection if the room is full.
func (r *Room) Admit(conn net.Conn) *Guest {
	g := &Guest{room: r, conn: conn, source: Source(conn.RemoteAddr().String())}
	r.mu.Lock()
	evicted := r.makeRoom(1)
	if r.sources[g.source] == nil {
		r.sources[g.source] = new(party)
	}
	g.place = r.sources[g.source].PushBack(g)
	r.resize(g, 1)
	r.mu.Unlock()
	closeAll(evicted)
	return g
}

// Grow gives the connection more places. To make room, it may itself be closed.
func (g *Guest) Grow(places int) {
	g.room.mu.Lock()
	if g.place != nil {
		g.room.resize(g, places)
	}
	evicted := g.room.makeRoom(0)
	g.room.mu.Unlock()
	closeAll(evicted)
}

func (r *Room) resize(g *Guest, by int) {
	g.places += by
	r.sources[g.source].places += by
	r.size += by
}

// makeRoom frees places. A connection that has the room to itself may outgrow it.
func (r *Room) makeRoom(places int) (evicted []*Guest) {
	for limit := min(r.limit, affordable()); r.size+places > limit; {
		g := r.largestSource().Front().Value.(*Guest)
		if places == 0 && g.places == r.size {
			break
		}
		r.remove(g)
		evicted = append(evicted, g)
	}
	return evicted
}

func closeAll(evicted []*Guest) {
	for _, g := range evicted {
		_ = g.conn.Close()
	}
}

// Leave frees the place without closing the connection. It may be called twice.
func (g *Guest) Leave() {
	g.room.mu.Lock()
	defer g.room.mu.Unlock()
	g.room.remove(g)
}

func (r *Room) remove(g *Guest) {
	if g.place == nil {
		return
	}
	queue := r.sources[g.source]
	queue.Remove(g.place)
	g.place = nil
	r.resize(g, -g.places)
	if queue.Len() == 0 {
		delete(r.sources, g.source)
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
