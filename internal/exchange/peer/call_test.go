package peer

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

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
	if a.Answers() != 0 {
		t.Error("an answer before any call")
	}
	for _, n := range []node{a, b, a} {
		n.Call()
		eventually(t, "the peer answers", func() bool { return n.Answers() == 1 })
	}
	cut.Store(true)
	a.Call()
	b.Call()
	a.links()[0].hearRoll(kindAnswer, 2) // to the call before, delayed
	b.Send(a.member.ID, Urgent, []byte("still heard"))
	a.expect(t, Message)
	if a.Answers() != 0 || b.Answers() != 0 {
		t.Errorf("%d and %d answers across a one-way cut", a.Answers(), b.Answers())
	}
}
