package relay

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// A cancelled wait at the limiter is not refunded while later ones are queued.
//
// Known issue (delay): Readers that hang up put a relay's `--rate` in debt. It can then stand idle for minutes, while
// downloads and uploads through it wait.
func TestKnownBugReadersThatHangUpPutTheRateInDebt(t *testing.T) {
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
	knownbug.Expect(t, took > 3*time.Second, "on the idle relay, a second's worth of bytes took %v", took)
}
