package peer

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

const (
	starPeers = 299
	starBeat  = 2500 * time.Millisecond
	lost      = time.Hour
)

// everyone is a star's peers, and then its centre.
var everyone = rosterOf(starPeers + 1)

func rosterOf(auditors int) (roster mesh.Roster) {
	for id := range auditors {
		roster = append(roster, mesh.Auditor{ID: mesh.AuditorID(id)})
	}
	return roster
}

// star is one auditor of 300 with real links that carry only pings. Its peers
// are in no trouble of their own, so they take turns until it asks.
type star struct {
	*Network
	delays   [starPeers][2]atomic.Int64 // from the centre, and to it
	received atomic.Int64
}

// wire carries one direction of a link.
type wire struct {
	to    *link
	delay *atomic.Int64
	count *atomic.Int64

	lastAt      time.Time     // when the latest frame arrives
	lastArrived chan struct{} // closed once it has
}

func (*wire) Read([]byte) (int, error) { panic("frames are handed over by Write") }

func (w *wire) Write(frame []byte) (int, error) {
	p := ping{stamp: frame[1], echo: frame[2], beats: int(frame[0] & maxBeats), asks: frame[0]&pingAsks != 0}
	delay := time.Duration(w.delay.Load())
	if delay == lost {
		return len(frame), nil
	}
	at, arrived, ahead := time.Now().Add(delay+40*time.Millisecond), make(chan struct{}), w.lastArrived
	together := at.Equal(w.lastAt)
	w.lastAt, w.lastArrived = at, arrived
	time.AfterFunc(time.Until(at), func() {
		defer close(arrived)
		if together { // timers of one instant fire in any order, and TCP keeps that of the frames
			<-ahead
		}
		if w.to.ctx.Err() == nil {
			w.count.Add(1)
			w.to.sock.heard.Store(true)
			w.to.remote.heard.Store(int64(time.Since(w.to.remote.network.began)))
			w.to.hearPing(p)
		}
	})
	return len(frame), nil
}

func withStar(t *testing.T, test func(*star)) { withStarOf(t, starPeers, starBeat, test) }

func withStarOf(t *testing.T, peers int, beat time.Duration, test func(*star)) {
	bubble.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		var tasks sync.WaitGroup
		defer tasks.Wait()
		defer stop()
		network := func() *Network {
			return &Network{cfg: Config{Heartbeat: beat, MaxLag: time.Second}, began: time.Now(), ctx: ctx, remotes: map[mesh.AuditorID]*remote{}}
		}
		end := func(n *Network, id mesh.AuditorID) *link {
			r := &remote{Member: Member{ID: id}, network: n, pulse: pulse{network: n}}
			l := newLink(r, &socket{Conn: closedConn{}}, nil)
			n.remotes[id] = r
			r.link.Store(l)
			r.pulse.setLinked(true)
			context.AfterFunc(ctx, func() { l.close(nil) })
			return l
		}
		s := &star{Network: network()}
		for id := range mesh.AuditorID(peers) {
			far := network()
			ours, theirs := end(s.Network, id), end(far, 0)
			ours.conn = &wire{to: theirs, delay: &s.delays[id][0], count: new(atomic.Int64)}
			theirs.conn = &wire{to: ours, delay: &s.delays[id][1], count: &s.received}
			for _, l := range []*link{ours, theirs} {
				tasks.Go(func() {
					_ = l.writeLoop()
					l.remote.pulse.setLinked(false)
				})
			}
			tasks.Go(func() {
				for time.Sleep(rand.N(beat)); ctx.Err() == nil; time.Sleep(beat) {
					theirs.beat(far.roundOf(peers), max(silentBeats, int(minSilence/beat)))
				}
			})
		}
		tasks.Go(s.heartbeat)
		s.watch(time.Minute+rand.N(beat), func() {})
		test(s)
	})
}

func (s *star) slow(peers int, from, to time.Duration) {
	for i := range peers {
		s.delays[i][0].Store(int64(from))
		s.delays[i][1].Store(int64(to))
	}
}

// watch looks at the network as often as auditing does.
func (s *star) watch(span time.Duration, look func()) {
	for range span / (100 * time.Millisecond) {
		time.Sleep(100 * time.Millisecond)
		s.Silence(everyone)
		look()
	}
}

func (s *star) linked() int {
	linked := 0
	for _, l := range s.links() {
		if l.ctx.Err() == nil {
			linked++
		}
	}
	return linked
}

func TestPeersThatTakeTurnsCostLittleAndStayInReach(t *testing.T) {
	withStar(t, func(s *star) {
		before := s.received.Load()
		s.watch(time.Minute, func() {
			if silence := s.Silence(everyone); silence > 1200*time.Millisecond || s.Lagged(s.began) {
				t.Fatalf("on a healthy link, a silence of %v or a lag", silence)
			}
		})
		if pings := s.received.Load() - before; pings > 26*60 || s.linked() != starPeers {
			t.Errorf("%d pings in a minute, and %d peers left", pings, s.linked())
		}
	})
}

// Auditing takes any silence over the time to answer for a gap.
func TestAHealthyMeshHasNoGaps(t *testing.T) {
	for _, c := range []struct{ auditors, answerMillis int }{
		{7, 200}, {10, 200}, {10, 400}, {10, 600}, {10, 700}, {31, 600}, {31, 800}, {31, 1000}, {31, 1200}, {61, 1000}, {61, 2000}, {300, 5000},
	} {
		answer, roster := time.Duration(c.answerMillis)*time.Millisecond, rosterOf(c.auditors)
		withStarOf(t, c.auditors-1, answer/2, func(s *star) {
			for range 1000 {
				time.Sleep(23 * time.Millisecond)
				if silence := s.Silence(roster); silence > answer {
					t.Fatalf("%+v: a silence of %v", c, silence)
				}
			}
		})
	}
}

func TestAPartitionShowsThoughPeersTakeTurns(t *testing.T) {
	for _, c := range []struct {
		peers    int
		from, to time.Duration
		within   time.Duration // for which a quorum may still seem in reach
	}{
		{starPeers, lost, lost, 0},
		{starPeers, 0, lost, 0},
		{100, lost, lost, 2500 * time.Millisecond},
		{starPeers, lost, 0, 3750 * time.Millisecond},
	} {
		withStar(t, func(s *star) {
			cut := time.Now()
			s.slow(c.peers, c.from, c.to)
			span := 17 * time.Second
			if c.to != lost {
				span = 20 * time.Second // each peer is still heard until it has missed our ping and hung up
			}
			s.watch(span, func() {
				if after := time.Since(cut) - s.Silence(everyone); after > c.within {
					t.Fatalf("%+v: a quorum seemed in reach %v after the cut", c, after)
				}
			})
			if left := s.linked(); left != starPeers-c.peers {
				t.Errorf("%+v: %d peers are left", c, left)
			}
		})
	}
}

func TestOwnLagShowsThoughPeersTakeTurns(t *testing.T) {
	for _, delays := range [][2]time.Duration{{1300 * time.Millisecond, 0}, {0, 1300 * time.Millisecond}} {
		withStar(t, func(s *star) {
			s.slow(starPeers, delays[0], delays[1])
			if s.watch(7*time.Second, func() {}); !s.Lagged(time.Now().Add(-5 * time.Second)) {
				t.Errorf("%v: no lag", delays)
			}
			s.slow(starPeers, 0, 0)
			if s.watch(15*time.Second, func() {}); s.Lagged(time.Now().Add(-5*time.Second)) || s.asking.Load() || s.linked() != starPeers {
				t.Errorf("%v: the trouble outlasted its cause", delays)
			}
		})
	}
}

// When all that an auditor sends is lost, the third peer to say so may be a heartbeat late.
func TestOnePeerThatNewlyMissesOurPingsHasEveryoneAskedOnce(t *testing.T) {
	withStar(t, func(s *star) {
		s.slow(1, 2*time.Second, 0)
		var asking time.Duration
		s.watch(5*time.Minute, func() {
			if s.asking.Load() {
				asking += 100 * time.Millisecond
			}
		})
		if asking == 0 || asking > starBeat || s.linked() != starPeers {
			t.Errorf("everyone was asked for %v, and %d peers are left", asking, s.linked())
		}
	})
}

func TestLiarsThatFallSilentFakeNoTrouble(t *testing.T) {
	for _, delay := range []time.Duration{lost, 2 * time.Second} {
		withStar(t, func(s *star) {
			s.slow(99, delay, delay)
			s.watch(time.Minute, func() {
				if silence := s.Silence(everyone); silence > starBeat+500*time.Millisecond || s.Lagged(s.began) {
					t.Fatalf("delay %v: a silence of %v or a lag", delay, silence)
				}
			})
		})
	}
}

type closedConn struct{ net.Conn }

func (closedConn) Close() error { return nil }

// Loss of what an auditor sends can show only once it has sent something.
func TestPingsLeaveThroughoutAHeartbeat(t *testing.T) {
	withStar(t, func(s *star) {
		s.watch(time.Minute, func() {
			var last time.Duration
			for _, l := range s.links() {
				l.remote.pulse.mu.Lock()
				last = max(last, l.remote.pulse.sent)
				l.remote.pulse.mu.Unlock()
			}
			if gap := time.Since(s.began) - last; gap > starBeat*3/5 {
				t.Fatalf("no ping left for %v", gap)
			}
		})
	})
}
