package fetch

import (
	"errors"
	"net"
	"os"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// lastLooks is the time to answer, in units of the time for taking an answer that came during a stall.
const lastLooks = 50

// Excusing returns a Fetcher that gives a provider back the time for which this process stood still
// during a read, up to leeway. A stall delays the request, or hides an answer that came in time.
// It is for challenges, which use no Pool.
func (f *Fetcher) Excusing(stalls *wait.Stalls, leeway time.Duration) *Fetcher {
	other := *f
	other.stalls, other.leeway = stalls, leeway
	return &other
}

// excusingConn moves its session's deadline when that passes. It lies beneath any TLS, which a timeout breaks.
type excusingConn struct {
	net.Conn
	session *session
	// limit is the latest that the deadline may become, and missed the deadline that it is for.
	limit, missed time.Time
}

func (c *excusingConn) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); n > 0 || !c.extend(err) {
			return n, err
		}
	}
}

func (c *excusingConn) Write(p []byte) (written int, _ error) {
	for {
		n, err := c.Conn.Write(p[written:])
		if written += n; !c.extend(err) {
			return written, err
		}
	}
}

// extend reports whether err is a timeout, and the provider now has more time.
func (c *excusingConn) extend(err error) bool {
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return false
	}
	f, deadline, now := c.session.fetcher, c.session.deadline, time.Now()
	if !c.missed.Equal(deadline) {
		// The stall may have outlasted the leeway.
		c.missed, c.limit = deadline, now.Add(max(deadline.Add(f.leeway).Sub(now), f.config.Timeout/lastLooks))
	}
	left := min(deadline.Add(f.stalls.Since(deadline.Add(-f.config.Timeout))).Sub(now), c.limit.Sub(now))
	return left > 0 && c.SetDeadline(now.Add(left)) == nil
}
