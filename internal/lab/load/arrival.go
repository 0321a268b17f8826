package load

import (
	"context"
	"net"
	"net/http/httptrace"
	"slices"
	"sync"
	"time"
)

// arrivals notes the connections of one call, so that the kernel can say when its last answer came.
// Hundreds of clients share a core, and the time from then on is mostly spent waiting for the others.
type arrivals struct {
	mu    sync.Mutex
	conns []net.Conn
}

func (a *arrivals) watching(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.conns = append(a.conns, got.Conn)
	}})
}

// sinceLast returns the time since bytes last came on any connection that is still open, or 0 if none is.
func (a *arrivals) sinceLast() time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	var times []time.Duration
	for _, conn := range a.conns {
		if since, open := sinceReceived(conn); open {
			times = append(times, since)
		}
	}
	if len(times) == 0 {
		return 0
	}
	return slices.Min(times)
}
