package peer

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// muteConn loses what is written once cut is set, and goes on receiving.
type muteConn struct{ lossyConn }

func (c muteConn) Read(p []byte) (int, error) { return c.Conn.Read(p) }
func (c muteConn) Close() error               { return c.Conn.Close() }

func TestAPeerThatIsHeardButCannotHearAnswersNoCall(t *testing.T) {
	var cut atomic.Bool
	a, b := pair(t, func(cfg *Config) {
		cfg.Dial = func(ctx context.Context, to mesh.AuditorID, addr string) (net.Conn, error) {
			conn, err := dial(ctx, to, addr)
			return muteConn{lossyConn{conn, &cut}}, err
		}
	})
	if a.Answers(everyone) != 0 {
		t.Error("an answer before any call")
	}
	for _, n := range []node{a, b, a} {
		n.Call()
		eventually(t, "the peer answers", func() bool { return n.Answers(everyone) == 1 })
	}
	cut.Store(true)
	a.Call()
	b.Call()
	a.links()[0].hearRoll(kindAnswer, 2) // to the call before, delayed
	b.Send(a.member.ID, Urgent, []byte("still heard"))
	a.expect(t, Message)
	if a.Answers(everyone) != 0 || b.Answers(everyone) != 0 {
		t.Errorf("%d and %d answers across a one-way cut", a.Answers(everyone), b.Answers(everyone))
	}
}

func TestAPeerThatReconnectsAnswersTheLatestCall(t *testing.T) {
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
	a.Call()
	away.Store(false)
	a.expect(t, Up)
	b.expect(t, Up)
	// An answer leaves ahead of messages, so it is back before this round trip is.
	a.Send(b.member.ID, Urgent, []byte("there"))
	b.expect(t, Message)
	b.Send(a.member.ID, Urgent, []byte("and back"))
	a.expect(t, Message)
	if a.Answers(everyone) != 1 {
		t.Error("the peer is back, and has not been asked")
	}
}

func TestOnlyPeersOnTheRosterMakeAQuorum(t *testing.T) {
	a, b, guest := startNode(t, 0, nil), startNode(t, 1, nil), startNode(t, 9, nil)
	introduce(a, b, guest)
	withGuest := append(rosterOf(3), mesh.Auditor{ID: 9})
	a.Call()
	eventually(t, "both answer", func() bool { return a.Answers(withGuest) == 2 })
	eventually(t, "a quorum with the guest is heard", func() bool {
		since := time.Since(a.began)
		return a.Silence(withGuest) < since
	})
	if since := time.Since(a.began); a.Answers(rosterOf(4)) != 1 || a.Silence(rosterOf(4)) < since {
		t.Error("the guest counts towards a roster that it is not on")
	}
}
