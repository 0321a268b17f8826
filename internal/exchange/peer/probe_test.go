package peer

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

func TestAProbeGetsItsReplyAndIsNoRefusedHandshake(t *testing.T) {
	a, b := pair(t, nil)
	conn, err := net.Dial("tcp", b.member.Addr)
	if err != nil {
		t.Fatal(err)
	}
	counted := &socket{Conn: conn, network: new(Network)}
	if err := Probe(counted, time.Minute); err != nil || counted.network.got.Load() != probeReplyBytes {
		t.Errorf("got %d bytes: %v", counted.network.got.Load(), err)
	}
	if !a.States()[0].Connected {
		t.Error("the pair's connection was displaced")
	}
	if b.Close(); b.Stats().Refused != 0 {
		t.Error("the probe counts as a refused handshake")
	}
}

func TestAProbeFailsOnlyIfThePeerDoesNotReactInTime(t *testing.T) {
	for name, c := range map[string]struct {
		react func(net.Conn)
		want  error
	}{
		"it hangs up":        {func(conn net.Conn) { _ = conn.Close() }, nil},
		"it is silent":       {func(net.Conn) {}, os.ErrDeadlineExceeded},
		"the reply is short": {func(conn net.Conn) { _, _ = conn.Write(probeReply[1:]) }, os.ErrDeadlineExceeded},
	} {
		bubble.Test(t, func(t *testing.T) {
			ours, theirs := net.Pipe()
			go func() {
				_, _ = io.ReadFull(theirs, make([]byte, len(probeRequest)))
				c.react(theirs)
			}()
			if err := Probe(ours, time.Second); !errors.Is(err, c.want) {
				t.Errorf("%s: got %v", name, err)
			}
		})
	}
}
