package crowd

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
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

// guestFrom admits a connection from the address with the given number.
func guestFrom(room *Room, address int) (*fakeConn, *Guest) {
	conn := &fakeConn{from: fmt.Sprintf("10.0.%d.%d:1", address/256, address%256)}
	return conn, room.Admit(conn)
}

func TestIdleConnectionsMakeRoomForOneThatIsSending(t *testing.T) {
	room := NewRoom(64)
	sender, sending := guestFrom(room, 0)
	var idlers []*fakeConn
	for address := 1; address <= 1000; address++ {
		conn, guest := guestFrom(room, address)
		guest.SetIdle(true)
		idlers = append(idlers, conn)
		if address == 500 {
			sending.Grow(5)
		}
	}
	if sender.closed {
		t.Error("the sender was cut off")
	}
	for i, conn := range idlers {
		if want := i < len(idlers)-58; conn.closed != want {
			t.Fatalf("idle connection %d: closed = %v, want %v", i, conn.closed, want)
		}
	}
}

func TestAFloodFromOneSourceSparesOthersIdleConnections(t *testing.T) {
	for _, floodIdles := range []bool{false, true} {
		room := NewRoom(16)
		honest, guest := guestFrom(room, 0)
		guest.SetIdle(true)
		for range 100 {
			_, guest := guestFrom(room, 1)
			guest.SetIdle(floodIdles)
		}
		if honest.closed {
			t.Errorf("a flood took a connection that was about to be reused; its own were idle: %v", floodIdles)
		}
	}
}

func TestAFloodFromAHundredNetworksEndsNoWait(t *testing.T) {
	room := NewRoom(1024)
	var waiters []*fakeConn
	for address := range 200 {
		conn, guest := guestFrom(room, 1000+address)
		guest.restAmong(&room.waiting)
		waiters = append(waiters, conn)
	}
	for i := range 10_000 {
		guestFrom(room, i%100)
	}
	if slices.ContainsFunc(waiters, func(c *fakeConn) bool { return c.closed }) {
		t.Error("a client that waits lost its place")
	}
}

func TestAProxyLosesItsIdleConnectionsBeforeADownload(t *testing.T) {
	room := NewRoom(16)
	download, _ := guestFrom(room, 1)
	for range 100 {
		_, guest := guestFrom(room, 1)
		guest.SetIdle(true)
	}
	if download.closed {
		t.Error("the download was cut off")
	}
}

func TestTheCountOfIdlePlacesStaysRight(t *testing.T) {
	room, random := NewRoom(20), rand.New(rand.NewPCG(1, 0))
	var guests []*Guest
	for range 5000 {
		_, guest := guestFrom(room, random.IntN(12))
		guests = append(guests, guest)
		switch other := guests[max(0, len(guests)-1-random.IntN(30))]; random.IntN(5) {
		case 0:
			other.Grow(random.IntN(3))
		case 1:
			other.Leave()
		case 2:
			other.restAmong(&room.waiting)
		default:
			other.SetIdle(random.IntN(3) > 0)
		}
		idle := 0
		for e := room.idle.Front(); e != nil; e = e.Next() {
			idle += e.Value.(*Guest).places
		}
		if idle != room.idle.places || idle < room.idle.Len() || room.size > 20 {
			t.Fatalf("%d idle connections have %d places, counted as %d, of %d", room.idle.Len(), idle, room.idle.places, room.size)
		}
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
// connection to an auditor. One from over a hundred can end its wait for a verdict, and it then asks again.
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
