// Package crowd bounds the connections that strangers hold open.
//
// A plain cap lets one host take every place and lock the rest out. Here a
// newcomer always gets in, and another connection is closed to make room: an
// idle one if that is fair, or else the oldest of the source that holds the most.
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
	// These have guests of all sources, by when they came to rest.
	idle, waiting party
}

// party is some guests, oldest first.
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
	room    *Room
	conn    net.Conn
	source  netip.Prefix
	place   *list.Element // nil once the connection has left
	resting *party        // the room's idle or waiting guests, or nil
	rest    *list.Element // in resting
	places  int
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

// SetIdle says whether the connection is between requests, so that closing it would waste no work.
func (g *Guest) SetIdle(idle bool) {
	if idle {
		g.restAmong(&g.room.idle)
	} else {
		g.restAmong(nil)
	}
}

func (g *Guest) restAmong(others *party) {
	g.room.mu.Lock()
	defer g.room.mu.Unlock()
	if g.wake(); others != nil && g.place != nil {
		g.resting, g.rest = others, others.PushBack(g)
		others.places += g.places
	}
}

func (g *Guest) wake() {
	if g.resting != nil {
		g.resting.Remove(g.rest)
		g.resting.places -= g.places
		g.resting = nil
	}
}

func (r *Room) resize(g *Guest, by int) {
	g.places += by
	if g.resting != nil {
		g.resting.places += by
	}
	r.sources[g.source].places += by
	r.size += by
}

// makeRoom frees places. A connection that has the room to itself may outgrow it.
func (r *Room) makeRoom(places int) (evicted []*Guest) {
	for limit := min(r.limit, affordable()); r.size+places > limit; {
		g := r.nextToGo()
		if places == 0 && g.places == r.size {
			break
		}
		r.remove(g)
		evicted = append(evicted, g)
	}
	return evicted
}

// transferPlaces is the most that one honest upload or download takes.
const transferPlaces = 8

// nextToGo returns the connection to close. Many callers that each leave one connection idle, or wait on one, must not
// cut off the one that is sending. Nor may a flood close connections that others wait on, or are about to reuse.
func (r *Room) nextToGo() *Guest {
	largest := r.largestSource()
	own, othersIdle := largest.first(), r.idle.places
	for e := largest.Back(); e != nil; e = e.Prev() {
		if g := e.Value.(*Guest); g.resting == &r.idle {
			own = g
			othersIdle -= g.places
		}
	}
	switch {
	case othersIdle >= largest.places:
		return r.idle.first()
	case own.resting == nil && largest.places <= transferPlaces && r.waiting.Len() > 0:
		return r.waiting.first()
	}
	return own
}

func (p *party) first() *Guest { return p.Front().Value.(*Guest) }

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
	g.wake()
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
