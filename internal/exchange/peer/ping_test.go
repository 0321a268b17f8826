package peer

import (
	"context"
	"errors"
	"math"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// muteConn loses what is written once cut is set, and goes on receiving.
type muteConn struct{ lossyConn }

func (c muteConn) Read(p []byte) (int, error) { return c.Conn.Read(p) }
func (c muteConn) Close() error               { return c.Conn.Close() }

var everyone = rosterOf(3)

func rosterOf(auditors int) (roster mesh.Roster) {
	for id := range auditors {
		roster = append(roster, mesh.Auditor{ID: mesh.AuditorID(id)})
	}
	return roster
}

func TestAPeerThatIsHeardButCannotHearAnswersNoPing(t *testing.T) {
	var cut atomic.Bool
	a, b := pair(t, func(cfg *Config) {
		cfg.Dial = func(ctx context.Context, to mesh.AuditorID, addr string) (net.Conn, error) {
			conn, err := dial(ctx, to, addr)
			return muteConn{lossyConn{conn, &cut}}, err
		}
	})
	if a.Answers(1, time.Hour, everyone) != 0 {
		t.Error("an answer before any ping")
	}
	for _, n := range []node{a, b} {
		n.Ping(1)
		eventually(t, "the peer answers", func() bool { return n.Answers(1, time.Hour, everyone) == 1 })
	}
	cut.Store(true)
	a.Ping(2)
	b.Ping(2)
	a.links()[0].hearPing(kindAnswer, 1) // to the ping before, delayed
	a.links()[0].hearPing(kindAnswer, 3) // to one that is not yet sent
	b.Send(a.member.ID, Urgent, []byte("still heard"))
	a.expect(t, Message)
	if a.Answers(2, time.Hour, everyone) != 0 || b.Answers(2, time.Hour, everyone) != 0 {
		t.Errorf("%d and %d answers across a one-way cut", a.Answers(2, time.Hour, everyone), b.Answers(2, time.Hour, everyone))
	}
}

func TestAPeerThatReconnectsAnswersTheLatestPing(t *testing.T) {
	var away atomic.Bool
	a, b := pair(t, func(cfg *Config) {
		cfg.Dial = func(ctx context.Context, to mesh.AuditorID, addr string) (net.Conn, error) {
			if away.Load() {
				return nil, errors.New("no route")
			}
			return dial(ctx, to, addr)
		}
	})
	away.Store(true)
	a.links()[0].close(errSilent)
	a.expect(t, Down)
	b.expect(t, Down)
	a.Ping(1)
	away.Store(false)
	a.expect(t, Up)
	b.expect(t, Up)
	// An answer leaves ahead of messages, so it is back before this round trip is.
	a.Send(b.member.ID, Urgent, []byte("there"))
	b.expect(t, Message)
	b.Send(a.member.ID, Urgent, []byte("and back"))
	a.expect(t, Message)
	if a.Answers(1, time.Hour, everyone) != 1 {
		t.Error("the peer is back, and has not been asked")
	}
}

func TestOnlyPeersOnTheRosterAreCounted(t *testing.T) {
	a, b, guest := startNode(t, 0, nil), startNode(t, 1, nil), startNode(t, 9, nil)
	introduce(a, b, guest)
	withGuest := append(rosterOf(3), mesh.Auditor{ID: 9})
	a.Ping(1)
	eventually(t, "both answer", func() bool { return a.Answers(1, time.Hour, withGuest) == 2 })
	if a.Answers(1, time.Hour, rosterOf(4)) != 1 {
		t.Error("the guest counts towards a roster that it is not on")
	}
}

func TestPingsAreAnsweredAsTheirRoundsWrapAround(t *testing.T) {
	a, _ := pair(t, nil)
	for round := uint64(math.MaxUint16 - 2); round < math.MaxUint16+3; round++ {
		a.Ping(round)
		eventually(t, "the peer answers", func() bool { return a.Answers(round, time.Hour, everyone) == 1 })
	}
}

func TestAnAnswerCountsForEarlierRoundsAndOnlyOnce(t *testing.T) {
	r := &remote{network: &Network{}}
	r.network.remotes = map[mesh.AuditorID]*remote{0: r}
	for round := range uint64(7) {
		r.network.Ping(round + 1)
	}
	for _, round := range []uint16{5, 5, 6, 4} {
		newLink(r, nil, nil).hearPing(kindAnswer, round)
	}
	for round, want := range map[uint64]int{5: 1, 6: 1, 7: 0} {
		if got := r.network.Answers(round, time.Hour, everyone); got != want {
			t.Errorf("%d answers to round %d, want %d", got, round, want)
		}
	}
}

func TestAnAnswerIsTimedAsItArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ms = time.Millisecond
		r := &remote{network: &Network{}}
		r.network.remotes = map[mesh.AuditorID]*remote{0: r}
		for round := range uint16(3) { // the first answer is lost
			r.network.Ping(uint64(round) + 1)
			if time.Sleep(100 * ms); round > 0 {
				newLink(r, nil, nil).hearPing(kindAnswer, round+1)
			}
		}
		time.Sleep(time.Minute)
		for round, took := range map[uint64]time.Duration{1: 200 * ms, 2: 100 * ms, 3: 100 * ms} {
			if r.network.Answers(round, took, everyone) != 1 || r.network.Answers(round, took-1, everyone) != 0 {
				t.Errorf("the answer to round %d did not take %v", round, took)
			}
		}
		// Auditing that has crashed counts from 1 again.
		if r.network.Ping(1); r.network.Answers(1, time.Hour, everyone) != 0 {
			t.Error("an answer from before the ping counts")
		}
	})
}

func TestAFloodOfPingsQueuesOneAnswer(t *testing.T) {
	l := newLink(&remote{network: &Network{}}, nil, nil)
	for round := range uint16(math.MaxUint16) {
		l.hearPing(kindPing, round)
	}
	if frames := l.takeFrames(nil); len(frames) != headerSize || len(l.takeFrames(nil)) != 0 {
		t.Errorf("%d bytes were queued", len(frames))
	}
}

func TestAnIdleConnectionStaysUp(t *testing.T) {
	a, _ := pair(t, func(cfg *Config) { cfg.Heartbeat = 10 * time.Millisecond })
	l := a.links()[0]
	before := a.Stats().BytesReceived
	eventually(t, "heartbeats arrive", func() bool { return a.Stats().BytesReceived > before+200 })
	if l.ctx.Err() != nil {
		t.Error(context.Cause(l.ctx))
	}
}
