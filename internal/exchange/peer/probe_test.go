package peer

import (
	"crypto/tls"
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
	n.welcome(t.Context(), n.newSocket(theirs), n.lobby.Admit(theirs))
	if err := <-probed; err != nil || counted.network.got.Load() != probeReplyBytes || n.Stats().Refused != 0 {
		t.Errorf("got %d bytes, with %d refused: %v", counted.network.got.Load(), n.Stats().Refused, err)
	}
}

func TestAProbePassesOnlyIfThePeerItselfRepliesInTime(t *testing.T) {
	skipRequest := func(conn net.Conn) { _, _ = io.ReadFull(conn, make([]byte, len(probeRequest))) }
	refuse := func(conn net.Conn) { _ = tls.Server(conn, new(tls.Config)).Handshake() }
	for name, c := range map[string]struct {
		react func(net.Conn)
		want  error
	}{
		"a peer that knows no probes": {func(conn net.Conn) { refuse(conn); _ = conn.Close() }, nil},
		"a firewall that hangs up":    {func(conn net.Conn) { skipRequest(conn); _ = conn.Close() }, io.EOF},
		"a proxy's error page":        {func(conn net.Conn) { skipRequest(conn); _, _ = io.WriteString(conn, "HTTP/1.1 503") }, errNotAPeer},
		"silence":                     {skipRequest, os.ErrDeadlineExceeded},
		"a reply whose end is lost":   {func(conn net.Conn) { refuse(conn); _, _ = conn.Write(probeReply[:probeReplyBytes/2]) }, os.ErrDeadlineExceeded},
	} {
		bubble.Test(t, func(t *testing.T) {
			ours, theirs := net.Pipe()
			go c.react(theirs)
			if err := Probe(ours, time.Second); !errors.Is(err, c.want) {
				t.Errorf("%s: got %v", name, err)
			}
		})
	}
}
