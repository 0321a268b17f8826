package pace

import (
	"context"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const testSegment = 1448

// A router passes packets at a fixed rate, and drops those that would wait too long.
type router struct {
	bytesPerSecond int
	holds          time.Duration

	mu               sync.Mutex
	idleFrom         time.Time
	longest          time.Duration
	packets, dropped int
}

// pass returns when a packet that is sent at some time is through.
func (r *router) pass(at time.Time, bytes int) (_ time.Time, passed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	queue := max(r.idleFrom.Sub(at), 0)
	if r.packets++; queue > r.holds {
		r.dropped++
		return at, false
	}
	r.idleFrom, r.longest = at.Add(queue+time.Duration(bytes)*time.Second/time.Duration(r.bytesPerSecond)), max(r.longest, queue)
	return r.idleFrom, true
}

// A routedSocket sends all that it is given through a router, and again what is lost.
type routedSocket struct {
	router    *router
	roundTrip time.Duration
	deaf      bool // its reader has vanished

	mu    sync.Mutex
	state sendState
}

func (r *router) dial(roundTrip time.Duration) *routedSocket {
	through, _ := r.pass(time.Now(), 60)
	took := time.Until(through) + roundTrip
	time.Sleep(took)
	return &routedSocket{router: r, roundTrip: roundTrip, state: sendState{segment: testSegment, least: took, recent: took}}
}

func (s *routedSocket) change(f func(*sendState)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f(&s.state)
}

func (s *routedSocket) Write(p []byte) (int, error) {
	s.change(func(s *sendState) { s.underWay += len(p) })
	for left := len(p); left > 0 && !s.deaf; left -= testSegment {
		s.transmit(min(left, testSegment))
	}
	return len(p), nil
}

func (s *routedSocket) transmit(bytes int) {
	through, passed := s.router.pass(time.Now(), bytes)
	took := time.Until(through) + s.roundTrip
	if !passed {
		time.AfterFunc(took+200*time.Millisecond, func() {
			s.change(func(s *sendState) { s.resent += uint64(bytes) })
			s.transmit(bytes)
		})
		return
	}
	time.AfterFunc(took, func() {
		s.change(func(s *sendState) {
			s.acknowledged, s.underWay = s.acknowledged+uint64(bytes), s.underWay-bytes
			s.least, s.recent = min(s.least, took), s.recent+(took-s.recent)/8
		})
	})
}

func (s *routedSocket) sending() (state sendState, known bool) {
	s.change(func(s *sendState) { state = *s })
	return state, true
}

func (s *routedSocket) receiving() (sendState, bool) { return sendState{}, false }
func (s *routedSocket) offer(int)                    {}

// A rush is readers of one uplink, in virtual time.
type rush struct {
	ctx       context.Context
	uplink    *Uplink
	router    *router
	readers   sync.WaitGroup
	strangers atomic.Int32

	mu      sync.Mutex
	sent    int
	slowest map[byte]time.Duration // by source, the longest wait for a further turn's bytes
}

func newRush(ctx context.Context, mbit int, holds time.Duration) *rush {
	return &rush{ctx: ctx, uplink: new(Uplink), router: &router{bytesPerSecond: mbit * 125_000, holds: holds}, slowest: map[byte]time.Duration{}}
}

func (r *rush) answer(source byte, s *routedSocket) *download {
	from := netip.PrefixFrom(netip.AddrFrom4([4]byte{192, 0, 2, source}), 32)
	return &download{ctx: r.ctx, uplink: r.uplink, w: s, conn: &connection{socket: s, source: from}}
}

// read starts readers that fetch so many bytes over and over, each time on a new connection.
func (r *rush) read(source byte, readers, size int, roundTrip time.Duration) {
	piece := make([]byte, min(size, Piece))
	for range readers {
		r.readers.Go(func() {
			for r.ctx.Err() == nil {
				s := r.router.dial(roundTrip)
				for d, left := r.answer(source, s), size; left > 0 && r.ctx.Err() == nil; left -= len(piece) {
					began := time.Now()
					n, _ := d.Write(piece)
					r.mu.Lock()
					r.sent, r.slowest[source] = r.sent+n, max(r.slowest[source], time.Since(began))
					r.mu.Unlock()
				}
				for state, _ := s.sending(); state.underWay > 0 && wait.For(r.ctx, roundTrip); {
					state, _ = s.sending()
				}
			}
		})
	}
}

func withRush(t *testing.T, mbit int, holds, length time.Duration, begin func(*rush)) (r *rush, used float64) {
	bubble.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), length)
		defer stop()
		r = newRush(ctx, mbit, holds)
		begin(r)
		r.readers.Wait()
		if r.uplink.senders.sending != 0 || r.uplink.senders.waiting != 0 {
			t.Errorf("all are gone, but %d send and %d wait", r.uplink.senders.sending, r.uplink.senders.waiting)
		}
	})
	return r, float64(r.sent) / float64(r.router.bytesPerSecond) / length.Seconds()
}

func TestAnyNumberOfReadersLeavesTheUplinkToChallenges(t *testing.T) {
	const mbit = 2
	for _, size := range []int{5 << 10, content.GroupSize, 1 << 20} {
		for _, holds := range []time.Duration{250 * time.Millisecond, time.Minute} {
			for _, roundTrip := range []time.Duration{10 * time.Millisecond, 200 * time.Millisecond} {
				r, used := withRush(t, mbit, holds, 20*time.Second, func(r *rush) {
					r.read(1, 300, size, roundTrip)
					time.Sleep(8 * time.Second) // only losses show that a queue is short
					r.router.mu.Lock()
					defer r.router.mu.Unlock()
					r.router.packets, r.router.dropped = 0, 0
				})
				lost := float64(r.router.dropped) / float64(r.router.packets)
				outcome := fmt.Sprintf("reads of %d bytes from %v away, on %d Mbit/s that queue %v: a wait of %v, %.2f lost, %.2f of the link used",
					size, roundTrip, mbit, holds, r.router.longest, lost, used)
				// A challenge has 5 s, and with TLS waits in the queue three times.
				if t.Log(outcome); r.router.longest > 1500*time.Millisecond || lost > 0.2 || used < 0.8 {
					t.Error(outcome)
				}
			}
		}
	}
}

func TestOneSourceDoesNotKeepAnotherWaiting(t *testing.T) {
	r, _ := withRush(t, 4, time.Minute, 30*time.Second, func(r *rush) {
		r.read(1, 500, 1<<20, 10*time.Millisecond)
		time.Sleep(5 * time.Second)
		r.read(2, 4, 1<<20, 100*time.Millisecond)
	})
	if t.Log(r.slowest); r.slowest[2] > 4*time.Second { // a reader has 5 s for each group
		t.Errorf("beside 500 downloads from elsewhere, a group took %v", r.slowest[2])
	}
}

func TestReadersAreNotHeldBackOnALinkWithRoom(t *testing.T) {
	for _, roundTrip := range []time.Duration{10 * time.Millisecond, 200 * time.Millisecond, 400 * time.Millisecond} {
		r, used := withRush(t, 20, time.Minute, 15*time.Second, func(r *rush) { r.read(1, 64, 1<<20, roundTrip) })
		if t.Log(r.slowest, used); r.slowest[1] > fetch.DefaultTimeout || used < 0.6 {
			t.Errorf("from %v away, a group took %v, and %.2f of the link was used", roundTrip, r.slowest[1], used)
		}
	}
}

func TestReadersThatVanishKeepNoPlace(t *testing.T) {
	r, used := withRush(t, 4, time.Minute, 25*time.Second, func(r *rush) {
		for range 64 {
			s := r.router.dial(0)
			s.deaf = true
			r.readers.Go(func() { _, _ = r.answer(1, s).Write(make([]byte, Piece)) })
		}
		r.read(1, 1, 64<<20, 10*time.Millisecond)
	})
	if t.Log(r.slowest, used); r.slowest[1] > 4*time.Second || used < 0.7 {
		t.Errorf("a group took %v, and %.2f of the link was used", r.slowest[1], used)
	}
}

// An uploadingSocket sends through a router all that it is offered, and is read at once.
type uploadingSocket struct {
	*routedSocket
	offered int
}

func (s *uploadingSocket) offer(bytes int) { s.offered = bytes }

func (s *uploadingSocket) receiving() (sendState, bool) {
	state, _ := s.sending()
	state.underWay = 0
	return state, true
}

func (s *uploadingSocket) Read([]byte) (int, error) {
	for state, _ := s.sending(); state.underWay+testSegment <= s.offered; state, _ = s.sending() {
		_, _ = s.Write(make([]byte, testSegment))
	}
	time.Sleep(pollEvery)
	return 0, nil
}

func TestUploadsFillTheDownlinkAndKeepItsQueueShort(t *testing.T) {
	for _, mbit := range []int{2, 20} {
		for _, count := range []int{1, upload.MaxAtOnce} {
			for _, roundTrip := range []time.Duration{10 * time.Millisecond, 200 * time.Millisecond} {
				var link Downlink
				r, used := withRush(t, mbit, time.Minute, 20*time.Second, func(r *rush) {
					for range count {
						r.readers.Go(func() {
							s := &uploadingSocket{r.router.dial(roundTrip), 1 << 20}
							conn := &connection{socket: s}
							body := link.Receive(context.WithValue(r.ctx, connectionKey{}, func() *connection { return conn }), s)
							for r.ctx.Err() == nil {
								_, _ = body.Read(nil)
							}
							state, _ := s.sending()
							r.mu.Lock()
							defer r.mu.Unlock()
							r.sent += int(state.acknowledged)
						})
						time.Sleep(time.Second / 2) // each joins behind the others' queue
					}
				})
				outcome := fmt.Sprintf("%d uploads from %v away on %d Mbit/s: a wait of %v, and %.2f of the link used", count, roundTrip, mbit, r.router.longest, used)
				if t.Log(outcome); r.router.longest > time.Second || used < 0.7 {
					t.Error(outcome)
				}
			}
		}
	}
}

func TestBurstsOfSmallFilesLeaveAThinLineToChallenges(t *testing.T) {
	for _, kbit := range []int{256, 512} {
		for steady := range 2 { // readers that keep the line from being idle
			r, _ := withRush(t, 1, time.Minute, 45*time.Second, func(r *rush) {
				r.router.bytesPerSecond = kbit * 125
				r.read(2, steady, 1<<20, 20*time.Millisecond)
				for wait.For(r.ctx, 12*time.Second) {
					var burst sync.WaitGroup
					for range 48 {
						burst.Go(func() { _, _ = r.answer(1, r.router.dial(20*time.Millisecond)).Write(make([]byte, 15_000)) })
					}
					burst.Wait()
				}
			})
			if t.Log(kbit, steady, r.router.longest); r.router.longest > 1500*time.Millisecond {
				t.Errorf("on %d kbit/s, beside %d steady readers, the router's queue reached %v", kbit, steady, r.router.longest)
			}
		}
	}
}

func TestABurstIsSoonLetThroughOnALinkWithRoom(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	withRush(t, 100, time.Minute, time.Minute, func(r *rush) {
		began := time.Now()
		for range 48 {
			r.readers.Go(func() { _, _ = r.answer(1, r.router.dial(roundTrip)).Write(make([]byte, 15_000)) })
		}
		r.readers.Wait()
		if t.Log(time.Since(began)); time.Since(began) > 12*roundTrip {
			t.Errorf("48 small files took %v", time.Since(began))
		}
	})
}

func TestOnlyLossesLeaveASinglePlace(t *testing.T) {
	for resent, want := range map[uint64]int{0: leastPlaces, testSegment: 1} {
		w, now := new(width), time.Unix(1e9, 0)
		for range 100 {
			f := flight{sent: now, delivered: 2 * testSegment, resent: resent}
			now = now.Add(time.Second)
			w.learn(now, f, w.now(), 16)
		}
		if w.now() != want {
			t.Errorf("with %d bytes of each flight sent again, there are %d places, want %d", resent, w.now(), want)
		}
	}
}

// Otherwise a relay's tunnel stalls. See journal/bugs/relays/short-queue-stalls-tunnels.md.
func TestAThinLineWithAVeryShortQueueLosesFewPackets(t *testing.T) {
	r, used := withRush(t, 1, 100*time.Millisecond, 30*time.Second, func(r *rush) {
		r.router.bytesPerSecond = 350 * 125
		r.read(1, 16, 1<<20, 10*time.Millisecond)
	})
	lost := float64(r.router.dropped) / float64(r.router.packets)
	if t.Log(lost, used); lost > 0.2 || used < 0.8 {
		t.Errorf("%.2f of the packets were lost, and %.2f of the link was used", lost, used)
	}
}

// See journal/bugs/providers/lossless-downloads-starve-new-ones.md.
func TestDownloadsWithoutLossesDoNotKeepNewOnesWaiting(t *testing.T) {
	for _, sound := range []int{1, leastPlaces - 1, leastPlaces} {
		r, _ := withRush(t, 2, 4*time.Second, time.Minute, func(r *rush) {
			r.read(1, sound, 32<<20, 10*time.Millisecond)
			time.Sleep(5 * time.Second)
			senders := &r.uplink.senders
			senders.mu.Lock()
			senders.width = width{places: 1, crowded: true, lost: time.Now()} // as after a brief spell of losses
			senders.mu.Unlock()
			r.read(2, 4, 32<<20, 10*time.Millisecond)
		})
		if t.Log(r.slowest); r.slowest[2] > 2500*time.Millisecond {
			t.Errorf("beside %d sound downloads, a new one waited %v for a turn", sound, r.slowest[2])
		}
	}
}

// besideALossyReader times some bytes of an answer on a fast link, after a lead, while another reader's own line drops packets.
func besideALossyReader(t *testing.T, lead, size int) (took time.Duration) {
	const roundTrip = 2 * time.Millisecond
	withRush(t, 100, time.Minute, time.Minute, func(r *rush) {
		policer := &router{bytesPerSecond: 60_000, holds: 100 * time.Millisecond}
		for range 4 {
			r.readers.Go(func() { _, _ = r.answer(1, policer.dial(roundTrip)).Write(make([]byte, 4<<20)) })
		}
		time.Sleep(8 * time.Second)
		answer := r.answer(2, r.router.dial(roundTrip))
		for _, bytes := range []int{lead, size} {
			began := time.Now()
			if _, err := answer.Write(make([]byte, bytes)); err != nil {
				t.Error(err)
			}
			took = time.Since(began)
		}
	})
	return took
}

func TestLossesAtOneReadersEndDoNotHoldOthersBack(t *testing.T) {
	const runs = 16 // the order of the turns differs
	var total time.Duration
	for range runs {
		total += besideALossyReader(t, 4*Piece, 5<<20)
	}
	if t.Log(total / runs); total/runs > 3*time.Second {
		t.Errorf("a further 5 MB took %v on average", total/runs)
	}
}

// See journal/bugs/providers/lossy-reader-slows-all.md.
//
// Limit (delay): While one reader's own line loses many packets, each new connection to that daemon waits for that reader's turn.
// A download can take about three seconds longer.
// To avoid it: Nothing is needed, since readers also try other holders.
func TestLimitANewConnectionWaitsForALossyReadersTurn(t *testing.T) {
	took := besideALossyReader(t, 0, 15_000)
	knownbug.Expect(t, took > 20*time.Millisecond, "15 kB took %v", took)
}
