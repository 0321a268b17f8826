package peer

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

const testMaxMessage = 1 << 20

var dial = Dialer(fetch.Loopback)

type node struct {
	*Network
	member Member
}

func startNode(t testing.TB, id mesh.AuditorID, edit func(*Config)) node {
	t.Helper()
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	secret := keys.Generate()
	cfg := Config{Secrets: []*keys.Secret{secret}, Dial: dial, Listener: listener, MaxMessage: testMaxMessage, Heartbeat: 5 * time.Second, Log: slog.New(slog.DiscardHandler)}
	if edit != nil {
		edit(&cfg)
	}
	network, err := Start(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(network.Close)
	return node{network, Member{ID: id, Key: secret.Public().Sign, Addr: listener.Addr().String()}}
}

func introduce(nodes ...node) {
	var members []Member
	for _, n := range nodes {
		members = append(members, n.member)
	}
	for _, n := range nodes {
		n.SetMembers(members)
	}
}

func (n node) await(t testing.TB) (event Event) {
	t.Helper()
	for event.Kind == 0 {
		select {
		case <-n.Ready():
			n.Next(func(e Event) { event = e })
		case <-time.After(time.Minute):
			t.Fatal("no event")
		}
	}
	return event
}

func (n node) expect(t testing.TB, kind EventKind) Event {
	t.Helper()
	event := n.await(t)
	if event.Kind != kind {
		t.Fatalf("got event %d from %d, want %d", event.Kind, event.Peer, kind)
	}
	return event
}

// pair returns two connected nodes, of which the first dialed.
func pair(t testing.TB, edit func(*Config)) (a, b node) {
	a, b = startNode(t, 0, edit), startNode(t, 2, edit)
	introduce(b, a)
	a.expect(t, Up)
	b.expect(t, Up)
	return a, b
}

func eventually(t *testing.T, what string, ok func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !ok(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("never happened: " + what)
		}
	}
}

func TestEveryPairSharesOneConnection(t *testing.T) {
	var nodes []node
	for id := range mesh.AuditorID(7) {
		nodes = append(nodes, startNode(t, id, nil))
		for other := range id {
			if dials(id, other) == dials(other, id) {
				t.Fatalf("%d and %d disagree on who dials", id, other)
			}
		}
	}
	introduce(nodes...)
	for _, n := range nodes {
		heard := map[mesh.AuditorID]bool{}
		for range len(nodes) - 1 {
			heard[n.expect(t, Up).Peer] = true
		}
		if len(heard) != len(nodes)-1 || heard[n.member.ID] {
			t.Fatalf("%d is connected to %v", n.member.ID, heard)
		}
	}
}

func TestMessagesArriveWholeAndInOrder(t *testing.T) {
	a, b := pair(t, nil)
	sizes := []int{0, 1, chunkSize - 1, chunkSize, chunkSize + 1, 2 * chunkSize, testMaxMessage, 7}
	for lane := range lanes {
		for i, size := range sizes {
			a.Send(b.member.ID, lane, bytes.Repeat([]byte{byte(i)}, size))
		}
		for i, size := range sizes {
			if got := b.expect(t, Message); got.Peer != a.member.ID || !bytes.Equal(got.Data, bytes.Repeat([]byte{byte(i)}, size)) {
				t.Fatalf("message %d: got %d bytes, want %d", i, len(got.Data), size)
			}
		}
	}
	if sent := a.Stats().BytesSent; sent < 2*testMaxMessage {
		t.Errorf("counted %d bytes", sent)
	}
}

func TestOnlyMembersPassTheHandshake(t *testing.T) {
	for name, c := range map[string]struct {
		mesh         mesh.Hash
		fakeA, fakeB bool
		trouble      string
	}{
		"stranger dials":   {fakeA: true, trouble: "bad certificate"},
		"stranger answers": {fakeB: true, trouble: "different key"},
		"another mesh":     {mesh: mesh.Hash{1}, trouble: "protocol"},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := startNode(t, 0, func(cfg *Config) { cfg.Mesh = c.mesh }), startNode(t, 2, nil)
			realA, realB := a.member, b.member
			if c.fakeA {
				realA.Key[0]++
			}
			if c.fakeB {
				realB.Key[0]++
			}
			b.SetMembers([]Member{realA, b.member})
			a.SetMembers([]Member{a.member, realB})
			eventually(t, "refusal", func() bool { return b.Stats().Refused > 0 && strings.Contains(a.States()[0].Trouble, c.trouble) })
			if len(a.Ready())+len(b.Ready()) > 0 {
				t.Error("a connection was reported")
			}
		})
	}
}

func TestConnectionsFollowTheRoster(t *testing.T) {
	a, b := pair(t, nil)
	c := startNode(t, 3, nil)
	introduce(a, b, c)
	if got := a.expect(t, Up); got.Peer != c.member.ID {
		t.Fatalf("%d came up", got.Peer)
	}
	introduce(a, c) // b is not told, and keeps trying
	if got := a.expect(t, Down); got.Peer != b.member.ID {
		t.Fatalf("%d went down", got.Peer)
	}
	eventually(t, "the removed member is cut off", func() bool { return len(b.links()) == 0 })
	if states := a.States(); len(states) != 1 || !states[0].Connected {
		t.Fatalf("states: %+v", states)
	}
}

func TestAFormerKeyIsAcceptedOnlyWhileItIsListed(t *testing.T) {
	a, b := startNode(t, 0, nil), startNode(t, 2, nil)
	rekeyed := a
	rekeyed.member.Key, rekeyed.member.Former = keys.Generate().Public().Sign, a.member.Key
	introduce(b, rekeyed)
	b.expect(t, Up)
	rekeyed.member.Former = keys.SignKey{}
	refused := b.Stats().Refused
	b.SetMembers([]Member{rekeyed.member, b.member})
	b.expect(t, Down)
	eventually(t, "the old key is refused", func() bool { return b.Stats().Refused > refused })
}

func TestTheRosterCannotSteerADialToLoopback(t *testing.T) {
	a, b := startNode(t, 0, func(cfg *Config) { cfg.Dial = Dialer(nil) }), startNode(t, 2, nil)
	introduce(b, a)
	eventually(t, "refusal", func() bool { return strings.Contains(a.States()[0].Trouble, fetch.ErrForbidden.Error()) })
}

// lossyConn loses everything in both directions once cut is set, as a dead
// router does: with no error and no close.
type lossyConn struct {
	net.Conn
	cut *atomic.Bool
}

func (c lossyConn) Write(p []byte) (int, error) {
	if c.cut.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c lossyConn) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); !c.cut.Load() || os.IsTimeout(err) {
			return n, err
		}
		time.Sleep(time.Millisecond)
	}
}

func (c lossyConn) Close() error {
	if c.cut.Load() {
		return c.SetDeadline(time.Now())
	}
	return c.Conn.Close()
}

func TestASilentPartitionIsNoticedAndHealed(t *testing.T) {
	var cut atomic.Bool
	a, b := pair(t, func(cfg *Config) {
		cfg.Heartbeat = 250 * time.Millisecond
		cfg.Dial = func(ctx context.Context, to mesh.AuditorID, addr string) (net.Conn, error) {
			if cut.Load() {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			conn, err := dial(ctx, to, addr)
			return lossyConn{conn, &cut}, err
		}
	})
	cut.Store(true)
	b.expect(t, Down)
	if trouble := b.States()[0].Trouble; trouble != errSilent.Error() {
		t.Errorf("trouble: %q", trouble)
	}
	cut.Store(false)
	a.expect(t, Down)
	a.expect(t, Up)
	b.expect(t, Up)
	a.Send(b.member.ID, Urgent, []byte("back"))
	b.expect(t, Message)
}

func TestAVoteOvertakesBulkData(t *testing.T) {
	a, b := pair(t, nil)
	const count = 20
	for range count {
		a.Send(b.member.ID, Bulk, make([]byte, testMaxMessage))
	}
	a.Send(b.member.ID, Urgent, []byte("vote"))
	ahead := 0
	for len(b.expect(t, Message).Data) == testMaxMessage {
		ahead++
	}
	if ahead > count/2 {
		t.Errorf("%d of %d bulk messages came before the vote", ahead, count)
	}
}

func TestAPeerThatDoesNotReadIsDropped(t *testing.T) {
	a, b := pair(t, nil)
	msg := make([]byte, testMaxMessage)
	for range 96 {
		a.Send(b.member.ID, Bulk, msg)
		if held := a.excess.Load(); held > sharedBacklog {
			t.Fatalf("%d bytes are queued", held)
		}
	}
	a.expect(t, Down)
}

func TestAnOversizedMessageEndsTheConnection(t *testing.T) {
	a, b := startNode(t, 0, nil), startNode(t, 2, func(cfg *Config) { cfg.MaxMessage = 100 })
	introduce(b, a)
	a.expect(t, Up)
	b.expect(t, Up)
	a.Send(b.member.ID, Bulk, make([]byte, 101))
	b.expect(t, Down)
}

func TestTheLimitOnMessagesCanBeLowered(t *testing.T) {
	a, b := startNode(t, 0, nil), startNode(t, 2, nil)
	b.LimitMessages(100)
	introduce(b, a)
	a.expect(t, Up)
	b.expect(t, Up)
	a.Send(b.member.ID, Bulk, make([]byte, 100))
	b.expect(t, Message)
	a.Send(b.member.ID, Bulk, make([]byte, 101))
	b.expect(t, Down)
}

func TestIdleStrangersCannotLockOutAMember(t *testing.T) {
	a, b := startNode(t, 0, nil), startNode(t, 2, nil)
	for range maxHandshakes + 20 {
		conn, err := dial(t.Context(), 0, b.member.Addr)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
	}
	introduce(b, a)
	b.expect(t, Up)
	eventually(t, "strangers are evicted", func() bool { return b.Stats().Refused >= 20 })
}

func TestAFloodDoesNotStarveAnHonestPeer(t *testing.T) {
	in := newInbox()
	const flooder, honest = 1, 2
	in.connected(flooder, &link{})
	for range 100 {
		if err := in.deliver(t.Context(), flooder, Urgent, nil); err != nil {
			t.Fatal(err)
		}
	}
	for range 10 {
		in.next(func(Event) {})
	}
	in.connected(honest, &link{})
	var first mesh.AuditorID
	in.next(func(e Event) { first = e.Peer })
	if first != honest {
		t.Error("the honest peer waited behind the flood")
	}
}

func TestARestingPeerWaitsAndOthersDoNot(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := &Network{inbox: newInbox()}
		const flooder, honest = 1, 2
		n.inbox.connected(flooder, &link{})
		if err := n.inbox.deliver(t.Context(), flooder, Urgent, nil); err != nil {
			t.Fatal(err)
		}
		n.Next(func(e Event) { n.Rest(e.Peer, time.Minute) })
		n.inbox.connected(honest, &link{})
		began, waited := time.Now(), map[mesh.AuditorID]time.Duration{}
		for len(waited) < 2 {
			<-n.Ready()
			n.Next(func(e Event) { waited[e.Peer] = time.Since(began) })
		}
		if waited[honest] != 0 || waited[flooder] != time.Minute {
			t.Fatalf("the peers waited %v", waited)
		}
	})
}

func TestABrokenOffMessageIsChargedAtTheNextConnection(t *testing.T) {
	a, b := pair(t, nil)
	frame, _ := appendFrame(nil, Bulk, make([]byte, 2*chunkSize))
	l := a.links()[0]
	if _, err := l.conn.Write(bytes.Repeat(frame, 3)); err != nil {
		t.Fatal(err)
	}
	// A ping after the frames shows when they have been read.
	a.Ping(1)
	eventually(t, "the frames are read", func() bool { return a.Answers(1, time.Hour, everyone) == 1 })
	l.close(errSilent)
	eventually(t, "the loss is noted", func() bool {
		b.inbox.mu.Lock()
		defer b.inbox.mu.Unlock()
		return b.inbox.boxes[a.member.ID].overhead == 3*chunkSize+connectionOverhead
	})
	b.expect(t, Down)
	if up := b.expect(t, Up); up.Overhead != 3*chunkSize+connectionOverhead {
		t.Errorf("the peer is charged %d bytes", up.Overhead)
	}
}

func TestARestingPeerGetsNoNewConnection(t *testing.T) {
	for _, restedDials := range []bool{true, false} {
		rested, other := pair(t, nil)
		if !restedDials {
			rested, other = other, rested
		}
		rested.Send(other.member.ID, Urgent, nil)
		for handled := false; !handled; {
			<-other.Ready()
			other.Next(func(e Event) { other.Rest(e.Peer, time.Hour); handled = true })
		}
		rested.links()[0].close(errSilent)
		eventually(t, "refusal", func() bool {
			return other.Stats().Refused > 0 || other.States()[0].Trouble == errResting.Error()
		})
		eventually(t, "no link is left", func() bool { return len(other.links()) == 0 })
	}
}

func TestNothingIsReadAheadOfAFullMailbox(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, _ := unwritten(t)
		n.inbox = newInbox()
		r := n.remotes[0]
		r.budget = rate.NewLimiter(rate.Inf, 0)
		var sent []byte
		for range 3 {
			for rest := make([]byte, fullMessage); len(rest) > 0; {
				sent, rest = appendFrame(sent, Bulk, rest)
			}
		}
		l, unread := r.link.Load(), bytes.NewBuffer(sent)
		l.conn = unread
		n.inbox.connected(r.ID, l)
		go func() { _ = l.readLoop() }()
		synctest.Wait()
		if read := len(sent) - unread.Len(); read != len(sent)/3 {
			t.Errorf("%d bytes were read, with messages of %d", read, fullMessage)
		}
		l.close(errSilent)
	})
}

func TestAFullMailboxPushesBack(t *testing.T) {
	in := newInbox()
	in.connected(1, &link{})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	taken := 0
	for in.deliver(ctx, 1, Bulk, make([]byte, 1000)) == nil {
		if taken += 1000; taken > 2*inboxQuota {
			t.Fatal("the mailbox has no limit")
		}
	}
}

func FuzzFrames(f *testing.F) {
	frame, _ := appendFrame(nil, Bulk, []byte("hello"))
	f.Add(append(frame, heartbeat...))
	onChannel, _ := appendFrame(nil, lanes, make([]byte, 101))
	f.Add(onChannel)
	f.Add(append(appendPing(nil, kindPing, 7), frame...))
	f.Fuzz(func(t *testing.T, data []byte) {
		frames := frameReader{r: bytes.NewReader(data), maxMessage: 100, pinged: func(byte, uint16) {}}
		for {
			lane, msg, err := frames.next()
			if err != nil {
				return
			}
			limit := 100
			if lane >= lanes {
				limit = MaxChannelMessage
			}
			if again, _ := appendFrame(nil, lane, msg); len(msg) > limit || (msg != nil && !bytes.Contains(data, again)) {
				t.Fatalf("made up the message %x", msg)
			}
		}
	})
}

// BenchmarkRoundTrip times one small message there and back.
func BenchmarkRoundTrip(b *testing.B) {
	x, y := pair(b, nil)
	for b.Loop() {
		x.Send(y.member.ID, Urgent, make([]byte, 100))
		y.Send(x.member.ID, Urgent, y.expect(b, Message).Data)
		x.expect(b, Message)
	}
}

// BenchmarkFullMesh connects 100 members and reports the cost of one end of
// one connection, after each has carried a message of a batch's size.
func BenchmarkFullMesh(b *testing.B) {
	const size, ends = 100, 100 * 99
	inUse := func() float64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc + m.StackInuse)
	}
	for b.Loop() {
		before := inUse()
		var nodes []node
		for id := range mesh.AuditorID(size) {
			nodes = append(nodes, startNode(b, id, nil))
		}
		introduce(nodes...)
		for _, n := range nodes {
			for up := 0; up < size-1; {
				if event := n.await(b); event.Kind == Up {
					n.Send(event.Peer, Bulk, make([]byte, 4<<10))
					up++
				}
			}
		}
		b.ReportMetric((inUse()-before)/ends, "bytes/end")
		for _, n := range nodes {
			n.Close()
		}
	}
}
