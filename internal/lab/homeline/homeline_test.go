package homeline

import (
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// connect returns both ends of a new connection to a home.
func connect(t *testing.T, l *Line) (home, outside net.Conn) {
	inner, outside := net.Pipe()
	t.Cleanup(func() { inner.Close() })
	return l.cross(inner), outside
}

func TestConnectionsShareTheUplink(t *testing.T) {
	for _, shape := range []Shape{DSL, Cable, Fibre, Cable.Crowded(0.9, 0)} {
		synctest.Test(t, func(t *testing.T) {
			line, began := New(shape), time.Now()
			var senders sync.WaitGroup
			for range 4 {
				home, outside := connect(t, line)
				go func() { _, _ = io.Copy(io.Discard, outside) }()
				senders.Go(func() { _, _ = home.Write(make([]byte, int(shape.Up/8))) })
			}
			senders.Wait()
			if took := time.Since(began); took < 480*time.Millisecond || took > 500*time.Millisecond {
				t.Errorf("%+v sent half a second's bytes in %v", shape, took)
			}
		})
	}
}

func TestANewConnectionCostsTwoRoundTripsAndAUsedOneCostsOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		home, outside := connect(t, New(Satellite))
		go func() { _, _ = io.Copy(home, home) }()
		for _, trips := range []time.Duration{2, 1, 1} {
			began := time.Now()
			_, _ = outside.Write([]byte("?"))
			_, _ = outside.Read(make([]byte, 1))
			if took := time.Since(began); took != trips*Satellite.RoundTrip {
				t.Errorf("an exchange took %v; want %d round trips", took, trips)
			}
		}
	})
}
