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
	n := startNode(t, 0, nil)
	ours, theirs := net.Pipe()
	counted, probed := &socket{Conn: ours, network: new(Network)}, make(chan error, 1)
	go func() { probed <- Probe(counted, time.Minute) }()
	n.welcome(t.Context(), theirs, n.lobby.Admit(theirs))
	if err := <-probed; err != nil || counted.network.got.Load() != probeReplyBytes || n.Stats().Refused != 0 {
		t.Errorf("got %d bytes, with %d refused: %v", counted.network.got.Load(), n.Stats().Refused, err)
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
