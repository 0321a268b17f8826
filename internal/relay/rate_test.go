package relay

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

// A cancelled wait at the limiter is not refunded while later ones are queued.
func TestReadersThatHangUpLeaveTheRateNoDebt(t *testing.T) {
	var took time.Duration
	bubble.Test(t, func(*testing.T) {
		limits := must(newTraffic(Config{Rate: piece}))
		transfer := func() net.Conn {
			near, far := net.Pipe()
			go func() { _, _ = far.Write(make([]byte, piece)) }()
			return limits.meter(near, trip{listed: true})
		}
		var waiting []net.Conn
		for range 60 {
			conn := transfer()
			waiting = append(waiting, conn)
			go func() { _, _ = conn.Read(make([]byte, piece)) }()
			synctest.Wait()
		}
		for _, conn := range waiting {
			conn.Close()
			synctest.Wait()
		}
		began := time.Now()
		must(transfer().Read(make([]byte, piece)))
		took = time.Since(began)
	})
	if took > 3*time.Second {
		t.Errorf("on the idle relay, a second's worth of bytes took %v", took)
	}
}
