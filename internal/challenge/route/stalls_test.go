package route

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// stoppedConn is a connection of a process that stands still for a time.
type stoppedConn struct {
	net.Conn
	standStill func()
}

func (c stoppedConn) Read(p []byte) (int, error) {
	c.standStill()
	return c.Conn.Read(p)
}

func (c stoppedConn) Write(p []byte) (int, error) {
	c.standStill()
	return c.Conn.Write(p)
}

func TestAnAuditorsOwnStallTakesNoTimeFromAProvider(t *testing.T) {
	const ms, leeway = time.Millisecond, time.Second
	for what, c := range map[string]struct {
		lag, from, until time.Duration // of the answer, and of the stall
		want             mesh.Outcome
		endsBy           time.Duration
	}{
		"it delays the request":       {4500 * ms, 0, 900 * ms, mesh.Pass, 5400 * ms},
		"it hides the answer":         {4500 * ms, 4400 * ms, 5300 * ms, mesh.Pass, 5300 * ms},
		"it outlasts the leeway":      {4500 * ms, 4400 * ms, 9000 * ms, mesh.Pass, 9000 * ms},
		"late, with no stall":         {5010 * ms, 0, 0, mesh.NoAnswer, 5000 * ms},
		"later than the stall":        {5400 * ms, 1000 * ms, 1300 * ms, mesh.NoAnswer, 5310 * ms},
		"silent, beside a long stall": {time.Hour, 1000 * ms, 4000 * ms, mesh.NoAnswer, 6000 * ms},
		"silent, past the leeway":     {time.Hour, 4400 * ms, 9000 * ms, mesh.NoAnswer, 9100 * ms},
	} {
		test := func(t *testing.T, s *site) {
			s.conduct = func(uint64) (time.Duration, string) { return c.lag, "" }
			began, dial := time.Now(), s.network.Fetch.Dial
			standStill := func() {
				if at := time.Since(began); at >= c.from {
					time.Sleep(c.until - at)
				}
			}
			s.network.Fetch.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := dial(ctx, network, address)
				return stoppedConn{conn, standStill}, err
			}
			read := s.readOf(0, audit.Planned)
			read.Leeway = leeway
			s.Begin(t.Context(), []audit.Read{read})
			for ended := false; !ended; standStill() {
				s.Wait(t.Context(), siteTick, func(_ audit.ReadID, got mesh.Outcome, _ []byte, _ audit.Ways) {
					if ended = true; got != c.want || time.Since(began) > c.endsBy+2*siteTick {
						t.Errorf("%v after %v", got, time.Since(began))
					}
				})
			}
		}
		t.Run(what, func(t *testing.T) { withSite(t, test) })
	}
}
