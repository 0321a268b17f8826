package reach

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/reception"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// A calledPort gets a connection every six minutes, which is a slot.
type calledPort struct {
	idlePort
	from string
}

type call struct {
	net.Conn
	from string
}

func (c call) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.from), Port: 1} }

func (p calledPort) Accept() (net.Conn, error) {
	select {
	case <-p.idlePort:
		return nil, net.ErrClosed
	case <-time.After(6 * time.Minute):
		conn, _ := net.Pipe()
		return call{conn, p.from}, nil
	}
}

// keepsDeniedWay reports whether a relayed daemon lists its own port for a while, when the reception sees it at an address and fails every test.
func keepsDeniedWay(t *testing.T, seen, caller string, while time.Duration) (keeps bool) {
	bubble.Test(t, func(t *testing.T) {
		secret := meshtest.Key("attic")
		listed := relayed.Address{Key: secret.Public().Sign, Direct: "203.0.113.1:7500", Relays: someRelays[:2]}.String()
		l := Start(Config{
			Secret: secret, Listener: calledPort{make(idlePort), caller}, Listed: listed, Pinned: someRelays[:2], Log: slog.New(slog.DiscardHandler),
			Dial:     func(context.Context, string, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED },
			PublicIP: func(context.Context) (netip.Addr, error) { return netip.ParseAddr(seen) },
			Test:     func(context.Context, string) error { return &reception.Rejection{Status: http.StatusBadRequest} },
		})
		defer l.Close()
		go func() {
			for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
				conn.Close()
			}
		}()
		_, err := nextWithin(l, while, listed)
		keeps = err != nil
	})
	return keeps
}

func TestTheReceptionsWordAloneUnlistsNoPortThatIsCalled(t *testing.T) {
	for _, seen := range []string{"203.0.113.1", "203.0.113.2", "10.0.0.1"} {
		if !keepsDeniedWay(t, seen, "198.51.100.9", 5*time.Hour) {
			t.Errorf("said to be at %s, it gives up a port at which auditors call", seen)
		}
		if keepsDeniedWay(t, seen, "192.168.1.5", 2*DefaultPatience+time.Minute) {
			t.Errorf("said to be at %s, it keeps a port that only its own network reaches", seen)
		}
	}
}

// Limit (delay): A lying reception can leave a daemon with only its relays, if nobody calls at its own port
// from a public address for ten minutes, as when it holds no copies.
// To avoid it: Give `--url`.
func TestLimitALyingReceptionUnlistsAPortThatNobodyCalls(t *testing.T) {
	knownbug.Expect(t, !keepsDeniedWay(t, "203.0.113.1", "127.0.0.1", time.Hour), "the URL has only relays")
}
