package reach

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

func TestTheReceptionsWordAloneListsNoAddress(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const home, other = "203.0.113.1", "203.0.113.2"
		var said, seen atomic.Value
		said.Store(other)
		seen.Store(home)
		l := Start(Config{
			Secret: meshtest.Key("attic"), Listener: make(idlePort), Log: slog.New(slog.DiscardHandler),
			PublicIP: func(context.Context) (netip.Addr, error) { return netip.ParseAddr(said.Load().(string)) },
			Test:     func(context.Context, string) error { return nil },
			Confirm: func(_ context.Context, ip netip.Addr) error {
				if ip.String() != seen.Load() {
					return errors.New("the auditors see another")
				}
				return nil
			},
		})
		defer l.Close()
		if url, err := nextWithin(l, time.Hour, ""); err == nil {
			t.Fatalf("the first URL is %s", url)
		}
		said.Store(home)
		first, _ := nextWithin(l, time.Minute, "")
		said.Store(other)
		if url, err := nextWithin(l, 3*time.Hour, first); err == nil || relayed.OwnHost(first) != home {
			t.Fatalf("the URL changed from %q to %q", first, url)
		}
		seen.Store(other)
		if url, err := nextWithin(l, DefaultPatience+time.Minute, first); relayed.OwnHost(url) != other {
			t.Errorf("after a real move, the URL is %q: %v", url, err)
		}
	})
}
