package fetch

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

func TestProbesLeaveFromTheDefaultAddressOncePeersHaveLongShutOutAWorkingSource(t *testing.T) {
	const provider, peer = someV4 + ":80", "10.8.0.2:7400"
	for name, c := range map[string]struct {
		toProvider bool
		everyNth   int // of the probes from the source get through
		passes     bool
	}{
		"the peer shuts it out":  {toProvider: true, everyNth: 10_000, passes: true},
		"its line is down":       {everyNth: 10_000},
		"its line is overloaded": {toProvider: true, everyNth: 97},
	} {
		bubble.Test(t, func(t *testing.T) {
			f, second := New(Config{Allow: Anywhere, Sources: []netip.Addr{netip.MustParseAddr("198.51.100.9")}}), 0
			f.dialer.connect = func(_ context.Context, source, target netip.AddrPort, _ time.Time) (Socket, error) {
				open := map[string]bool{provider: c.toProvider || second == 0, peer: second%c.everyNth == 0}
				if source.IsValid() && !open[target.String()] {
					return nil, net.ErrClosed
				}
				conn, _ := net.Pipe()
				return pipeSocket{conn}, nil
			}
			var err error
			for ; second < 400; second++ {
				_, _ = f.dialer.dial(t.Context(), provider, time.Now().Add(time.Second))
				_, err = f.Probe(t.Context(), peer, time.Second)
				time.Sleep(time.Second)
			}
			if (err == nil) != c.passes {
				t.Errorf("when %s, a probe gives %v", name, err)
			}
		})
	}
}
