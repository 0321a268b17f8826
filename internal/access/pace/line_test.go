package pace

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

var farAuditors = NewLandmarks("http://203.0.113.1:7401", "http://203.0.113.2:7401", "https://third.example", "https://fourth.example")

// handshake is a Dialer whose packets wait in the router.
func (r *router) handshake(roundTrip time.Duration) Dialer {
	return func(ctx context.Context, _ string) (net.Conn, error) {
		through, passed := r.pass(time.Now(), 60)
		if !passed {
			through = through.Add(time.Second)
		}
		if !wait.Until(ctx, through.Add(roundTrip)) {
			return nil, ctx.Err()
		}
		conn, _ := net.Pipe()
		return conn, nil
	}
}

// Write sends bytes whose acknowledgements nobody looks at.
func (r *router) Write(p []byte) (int, error) {
	r.pass(time.Now(), len(p))
	return len(p), nil
}

// useLine gives the readers a whole Line, until they are done.
func (r *rush) useLine(config Config) *Line {
	line := NewLine(config)
	r.uplink = &line.Uplink
	r.readers.Go(func() { <-r.ctx.Done(); line.Close() })
	return line
}

func (r *rush) useTestedLine(roundTrip time.Duration) *Line {
	return r.useLine(Config{Landmarks: func() *Landmarks { return farAuditors }, Dial: r.router.handshake(roundTrip)})
}

// readUnseen starts endless downloads, on connections about which the system says nothing.
func (r *rush) readUnseen(readers int) {
	for range readers {
		d := &download{ctx: r.ctx, uplink: r.uplink, w: r.router, conn: &connection{peer: public}}
		r.readers.Go(func() {
			for piece := make([]byte, Piece); ; r.count(Piece) {
				if _, err := d.Write(piece); err != nil {
					return
				}
			}
		})
	}
}

func (r *rush) count(bytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sent += bytes
}

// A proxiedSocket ends at a reverse proxy on the same machine, which takes all at once and sends it on.
type proxiedSocket struct {
	*routedSocket
	taken uint64
}

func (s *proxiedSocket) Write(p []byte) (int, error) {
	s.change(func(*sendState) { s.taken += uint64(len(p)) })
	return s.routedSocket.Write(p)
}

func (s *proxiedSocket) sending() (seen sendState, known bool) {
	s.change(func(*sendState) {
		seen = sendState{segment: testSegment, acknowledged: s.taken, least: time.Microsecond, recent: time.Microsecond}
	})
	return seen, true
}

// challengeThroughProxy shows the line a request from this machine that has no sign of a proxy, and lets a second pass.
func (r *rush) challengeThroughProxy(line *Line) {
	line.Crosses((&http.Request{ProtoMajor: 1, ProtoMinor: 1}).WithContext(context.WithValue(r.ctx, connectionKey{}, func() *connection { return new(connection) })))
	time.Sleep(time.Second)
}

func TestAPeerOnThisMachineIsNotPacedForAuditorsThatNeverAnswered(t *testing.T) {
	withRush(t, 2, time.Minute, time.Minute, func(r *rush) {
		line := r.useLine(Config{Landmarks: func() *Landmarks { return farAuditors }, Dial: r.router.handshake(time.Hour)})
		r.challengeThroughProxy(line)
		time.Sleep(firstPatience) // for the first test of the line to end
		if line.crosses(new(connection)) || !line.crosses(&connection{forDistant: true}) {
			t.Error("only a request that shows a proxy should be paced")
		}
		if line.gauge.reached.Store(true); line.crosses(&connection{dialled: true}) {
			t.Error("a fetch from this machine is paced")
		}
	})
}

// rushThroughProxy returns the longest wait in the router when 300 reads come at once.
func rushThroughProxy(t *testing.T, afterAChallenge, showsItself bool) time.Duration {
	const readers = 300
	r, _ := withRush(t, 2, time.Minute, time.Minute, func(r *rush) {
		if line := r.useTestedLine(30 * time.Millisecond); afterAChallenge {
			r.challengeThroughProxy(line)
		}
		for range readers {
			s := &proxiedSocket{routedSocket: &routedSocket{router: r.router}}
			d := &download{ctx: r.ctx, uplink: r.uplink, w: s, conn: &connection{socket: s, forDistant: showsItself}}
			r.readers.Go(func() { n, _ := d.Write(make([]byte, content.GroupSize)); r.count(n) })
		}
	})
	if r.sent != readers*content.GroupSize {
		t.Errorf("%d bytes were sent", r.sent)
	}
	return r.router.longest
}

func TestBehindAReverseProxyReadsLeaveTheUplinkToChallenges(t *testing.T) {
	for _, showsItself := range []bool{false, true} {
		if waited := rushThroughProxy(t, !showsItself, showsItself); waited > fetch.DefaultTimeout/5 {
			t.Errorf("the proxy shows itself: %v; a challenge would wait %v", showsItself, waited)
		}
	}
}

func TestTheFirstReadsThroughAProxyThatAddsNoHeaderLeaveTheUplinkToChallenges(t *testing.T) {
	if waited := rushThroughProxy(t, false, false); waited > fetch.DefaultTimeout/5 {
		t.Errorf("a challenge would wait %v", waited)
	}
}

func TestUnseenDownloadsUseTheUplinkAndKeepItsQueueShort(t *testing.T) {
	for _, mbit := range []int{1, 2, 20} {
		for _, readers := range []int{1, 8} {
			for _, roundTrip := range []time.Duration{10 * time.Millisecond, 300 * time.Millisecond} {
				r, used := withRush(t, mbit, time.Minute, 90*time.Second, func(r *rush) {
					r.useTestedLine(roundTrip)
					r.readUnseen(readers)
				})
				outcome := fmt.Sprintf("%d downloads on %d Mbit/s, %v from the auditors: a wait of %v, and %.2f of the link used", readers, mbit, roundTrip, r.router.longest, used)
				if t.Log(outcome); r.router.longest > 1500*time.Millisecond || used < 0.65 {
					t.Error(outcome)
				}
			}
		}
	}
}

// eagerSender sends through a router as much as is read.
type eagerSender struct{ *router }

func (s eagerSender) Read(p []byte) (int, error) { return s.Write(p) }

func TestUnseenUploadsUseTheDownlinkAndKeepItsQueueShort(t *testing.T) {
	r, used := withRush(t, 2, time.Minute, time.Minute, func(r *rush) {
		body := r.useTestedLine(30*time.Millisecond).pace(r.ctx, &connection{peer: public}, eagerSender{r.router})
		for piece := make([]byte, Piece); r.sent < 100<<20; r.count(Piece) {
			if _, err := body.Read(piece); err != nil {
				return
			}
		}
	})
	if r.router.longest > time.Second || used < 0.65 {
		t.Errorf("a wait of %v, and %.2f of the link used", r.router.longest, used)
	}
}

func TestAuditorsThatGoSilentDoNotSlowDownloads(t *testing.T) {
	_, used := withRush(t, 20, time.Minute, time.Minute, func(r *rush) {
		var silent atomic.Value // each in turn is the first that the daemon tries in some ten seconds
		began, handshake := time.Now(), r.router.handshake(30*time.Millisecond)
		var period atomic.Int64
		r.useLine(Config{Landmarks: func() *Landmarks { return farAuditors }, Dial: func(ctx context.Context, address string) (net.Conn, error) {
			if now := int64(time.Since(began) / (10 * time.Second)); period.Swap(now) != now {
				silent.Store(address)
			}
			if silent.Load() == address {
				<-ctx.Done()
			}
			return handshake(ctx, address)
		}})
		r.readUnseen(4)
	})
	if used < 0.65 {
		t.Errorf("%.2f of the link was used", used)
	}
}

func TestAnAuditorInTheProvidersOwnHomeHidesNoQueue(t *testing.T) {
	r, used := withRush(t, 2, time.Minute, 20*time.Second, func(r *rush) {
		r.useLine(Config{Landmarks: func() *Landmarks { return farAuditors }, Dial: func(ctx context.Context, address string) (net.Conn, error) {
			if near, _ := net.Pipe(); address == "203.0.113.1:7401" {
				return near, nil
			}
			return r.router.handshake(250*time.Millisecond)(ctx, address)
		}})
		r.readUnseen(3)
	})
	if r.router.longest > 1500*time.Millisecond || used < 0.6 {
		t.Errorf("a wait of %v, and %.2f of the link used", r.router.longest, used)
	}
}

func TestALineThatCannotBeTestedKeepsItsFirstRate(t *testing.T) {
	refuse := func(context.Context, string) (net.Conn, error) { return nil, errors.New("refused") }
	for limit, want := range map[uint64]int{0: firstRate, 500_000: 500_000} {
		r, _ := withRush(t, 20, time.Minute, time.Minute, func(r *rush) {
			r.useLine(Config{DownloadRate: limit, Landmarks: func() *Landmarks { return farAuditors }, Dial: refuse})
			r.readUnseen(4)
		})
		if rate := r.sent / 60; rate < want*95/100 || rate > want*105/100 {
			t.Errorf("with a limit of %d it sent %d bytes a second", limit, rate)
		}
	}
}

func TestAnIdleLineIsNotTested(t *testing.T) {
	var last time.Duration
	withRush(t, 2, time.Minute, time.Hour, func(r *rush) {
		began, only := time.Now(), NewLandmarks("https://auditor.example")
		r.useLine(Config{Landmarks: func() *Landmarks { return only }, Dial: func(ctx context.Context, address string) (net.Conn, error) {
			last = time.Since(began)
			return r.router.handshake(0)(ctx, address)
		}})
		_, _ = (&download{ctx: r.ctx, uplink: r.uplink, w: r.router, conn: &connection{peer: public}}).Write(make([]byte, 5*Piece))
	})
	if last == 0 || last > 2*linger {
		t.Errorf("after a download of a second, the last test came at %v", last)
	}
}

func TestADaemonThatKnowsNoAuditorKnowsAProxyByItsRequests(t *testing.T) {
	for request, want := range map[string]bool{
		"GET / HTTP/1.1": false, "GET / HTTP/1.0": true, "PUT / HTTP/1.0": false, "GET / HTTP/1.1\r\nVia: 1.1 proxy": true,
		"GET / HTTP/1.1\r\nX-Forwarded-For: 127.0.0.1, 198.51.100.7": true, "GET / HTTP/1.0\r\nX-Forwarded-For: 127.0.0.1": false,
	} {
		r, err := http.ReadRequest(bufio.NewReader(strings.NewReader(request + "\r\n\r\n")))
		if err != nil {
			t.Fatal(err)
		}
		line, conn := NewLine(Config{}), &connection{socket: new(routedSocket)}
		crosses := line.Crosses(r.WithContext(context.WithValue(t.Context(), connectionKey{}, func() *connection { return conn })))
		if paced := line.Uplink.valve.governs(conn); crosses != want || paced != want {
			t.Errorf("%q: crosses the line: %v; paced: %v", request, crosses, paced)
		}
	}
}

func TestChallengesBehindAProxyThatNamesNoReaderWaitForNoOtherRead(t *testing.T) {
	withRush(t, 2, time.Minute, time.Minute, func(r *rush) {
		line, conn, began := r.useLine(Config{}), &connection{forDistant: true}, time.Now()
		request := new(http.Request).WithContext(context.WithValue(r.ctx, connectionKey{}, func() *connection { return conn }))
		for range 640 {
			_ = line.InTurn(request, 900, func() {})
		}
		if waited := time.Since(began); waited > 0 {
			t.Errorf("a challenge behind 640 small files waits %v", waited)
		}
	})
}

type ends struct {
	net.Conn
	remote, local string
}

func (e ends) RemoteAddr() net.Addr { return &net.TCPAddr{IP: netip.MustParseAddr(e.remote).AsSlice()} }
func (e ends) LocalAddr() net.Addr  { return &net.TCPAddr{IP: netip.MustParseAddr(e.local).AsSlice()} }

func TestWhichTransfersNeedAValve(t *testing.T) {
	for _, c := range []struct {
		peer, auditor string
		seen, want    bool
	}{
		{"198.51.100.7", "auditor.example", true, false},
		{"198.51.100.7", "auditor.example", false, true},
		{"198.51.100.7", "", false, true},
		{"127.0.0.1", "auditor.example", true, true},
		{"172.17.0.1", "203.0.113.1", true, true},
		{"198.51.100.1", "203.0.113.1", true, true}, // the machine's own address
		{"10.0.0.7", "10.0.0.1", true, false},
		{"10.0.0.7", "10.0.0.1", false, true},
		{"127.0.0.1", "auditor-1", true, true},
		{"127.0.0.1", "localhost", false, false},
	} {
		auditors := NewLandmarks("http://" + c.auditor + ":7401")
		line, conn := NewLine(Config{Landmarks: func() *Landmarks { return auditors }}), newConnection(ends{remote: c.peer, local: "198.51.100.1"})
		if line.gauge.reached.Store(true); c.seen {
			conn.socket = new(routedSocket)
		}
		if got := line.Uplink.valve.governs(conn); got != c.want {
			t.Errorf("%+v: %v", c, got)
		}
	}
}
