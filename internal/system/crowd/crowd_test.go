package crowd

import (
	"math"
	"net"
	"net/netip"
	"testing"
)

type fakeConn struct {
	net.Conn
	from   string
	closed bool
}

func (c *fakeConn) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.MustParseAddrPort(c.from))
}

func (c *fakeConn) Close() error { c.closed = true; return nil }

func TestAFloodEvictsOnlyItself(t *testing.T) {
	room := NewRoom(4)
	honest := &fakeConn{from: "192.0.2.1:1"}
	room.Admit(honest)
	var flood []*fakeConn
	for i := range 50 {
		// Different addresses of one /64 are one source.
		c := &fakeConn{from: netip.AddrPortFrom(netip.AddrFrom16([16]byte{0x20, 1, 0xd, 0xb8, 15: byte(i)}), 1).String()}
		flood = append(flood, c)
		room.Admit(c)
	}
	if honest.closed {
		t.Error("the flood pushed out the honest connection")
	}
	for i, c := range flood {
		if want := i < 47; c.closed != want {
			t.Errorf("flood connection %d: closed = %v, want %v", i, c.closed, want)
		}
	}
}

func TestLeavingFreesOnePlace(t *testing.T) {
	room := NewRoom(1)
	first, second := &fakeConn{from: "192.0.2.1:1"}, &fakeConn{from: "192.0.2.1:2"}
	guest := room.Admit(first)
	guest.Leave()
	guest.Leave()
	room.Admit(second)
	room.Admit(&fakeConn{from: "192.0.2.1:3"})
	if first.closed || !second.closed {
		t.Errorf("closed: first %v, second %v; want false, true", first.closed, second.closed)
	}
}

func TestASourceIsJudgedByItsPlaces(t *testing.T) {
	room := NewRoom(5)
	first, second, heavy := &fakeConn{from: "192.0.2.1:1"}, &fakeConn{from: "192.0.2.1:2"}, &fakeConn{from: "192.0.2.2:1"}
	room.Admit(first)
	room.Admit(second)
	guest := room.Admit(heavy)
	if guest.Grow(2); heavy.closed {
		t.Error("a connection that fits was closed")
	}
	if guest.Grow(1); first.closed || second.closed || !heavy.closed || room.size != 2 {
		t.Errorf("closed: %v, %v, heavy %v; %d places taken", first.closed, second.closed, heavy.closed, room.size)
	}
}

func TestAnyNumberOfPlacesWorks(t *testing.T) {
	if l := ListenHTTP(nil, math.MaxInt).(*httpListener); !l.served.TryAcquire(1) {
		t.Error("no connection can be served")
	}
}

// This test is expected to fail, and is skipped when it does. See journal/limits/flood-of-connections.md.
//
// Limit (flood): A flood from a client's own address, or from over a thousand networks, can take its
// connection to an auditor.
// To avoid it: Use a mirror.
func TestLimitAFloodFromItsOwnAddressEvictsAClient(t *testing.T) {
	room, honest := NewRoom(4), &fakeConn{from: "192.0.2.1:1"}
	room.Admit(honest)
	for range 4 {
		room.Admit(&fakeConn{from: "192.0.2.1:2"})
	}
	if !honest.closed {
		t.Fatal("the known bug did not show")
	}
	t.Skip("the client's connection is closed")
}
