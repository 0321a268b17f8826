package reach

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// Package relay has the tests with real relays, and e2e/nat those with a router. These open no socket.

type idlePort chan struct{}

func (p idlePort) Accept() (net.Conn, error) { <-p; return nil, net.ErrClosed }
func (p idlePort) Close() error              { close(p); return nil }
func (p idlePort) Addr() net.Addr            { return &net.TCPAddr{IP: net.IPv4zero, Port: 7500} }

// outside is the archive's view of the home.
type outside struct {
	mu           sync.Mutex
	ip           string
	closed, down bool // the home's port, and the archive
	tests        int
	needsRelay   bool
	listed       string
}

func (o *outside) change(edit func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	edit()
}

func (o *outside) start(t *testing.T, relays ...string) *Listener {
	l := Start(Config{
		Secret: meshtest.Key("attic"), Listener: make(idlePort), Log: slog.New(slog.DiscardHandler),
		NeedsRelay: o.needsRelay, Listed: o.listed,
		Relays: func(context.Context) ([]string, error) { return relays, nil },
		Dial: func(_ context.Context, _, address string) (net.Conn, error) {
			t.Errorf("%s was dialled", address)
			return nil, syscall.ECONNREFUSED
		},
		PublicIP: func(context.Context) (ip netip.Addr, err error) {
			o.change(func() {
				if ip = netip.MustParseAddr(o.ip); o.down {
					err = errors.New("the archive is down")
				}
			})
			return ip, err
		},
		Test: func(_ context.Context, url string) (err error) {
			o.change(func() {
				if o.tests++; o.closed || o.down || relayed.OwnHost(url) != o.ip {
					err = errors.New("the dial-back failed")
				}
			})
			return err
		},
	})
	t.Cleanup(func() { l.Close() })
	return l
}

func nextWithin(l *Listener, limit time.Duration, last string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	return l.Next(ctx, last)
}

func TestTheURLFollowsTheHomesAddressAndNothingElse(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		o := &outside{ip: "203.0.113.1"}
		l := o.start(t)
		first, err := nextWithin(l, time.Second, "")
		if relayed.OwnHost(first) != "203.0.113.1" {
			t.Fatalf("the URL is %q: %v", first, err)
		}
		for _, down := range []bool{false, true, false} {
			o.change(func() { o.down = down })
			if url, err := nextWithin(l, 3*time.Hour, first); err == nil {
				t.Fatalf("the URL changed to %s", url)
			}
		}
		o.change(func() {
			if o.ip = "203.0.113.2"; o.tests > 8 {
				t.Errorf("six hours took %d dial-backs", o.tests)
			}
		})
		if url, err := nextWithin(l, DefaultPatience+time.Minute, first); relayed.OwnHost(url) != "203.0.113.2" {
			t.Errorf("after a change of address, the URL is %q: %v", url, err)
		}
	})
}

func TestANewProviderWithNoRelayGetsNoURLButAListedOneFollowsItsAddress(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		o := &outside{ip: "203.0.113.1", needsRelay: true}
		if url, err := nextWithin(o.start(t), time.Hour, ""); !errors.Is(err, ErrNeedsRelay) {
			t.Errorf("the URL of a new provider is %q: %v", url, err)
		}
		listed := relayed.Address{Key: meshtest.Key("attic").Public().Sign, Direct: "203.0.113.1:7500"}.String()
		o = &outside{ip: "203.0.113.2", needsRelay: true, listed: listed}
		if url, err := nextWithin(o.start(t), time.Hour, listed); relayed.OwnHost(url) != o.ip {
			t.Errorf("the URL of a listed provider is %q: %v", url, err)
		}
	})
}

func TestADaemonWithNoWaySaysWhyAndKeepsLooking(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		o := &outside{ip: "203.0.113.1", closed: true}
		l := o.start(t, "10.0.0.1:7700")
		_, err := nextWithin(l, time.Minute, "")
		if text := fmt.Sprint(err); !strings.Contains(text, "dial-back failed") || !strings.Contains(text, "not allowed") {
			t.Errorf("got %v", err)
		}
		o.change(func() { o.closed = false })
		if _, err := nextWithin(l, time.Minute, ""); err != nil {
			t.Error(err)
		}
	})
}

// The daemon learns a new address from the reception, and has no other way to get it listed. See journal/limits/reception-down.md.
//
// Known issue (harm): While the archive's reception is down, nobody can join or change address. A provider whose address changes then fails, if all of
// its relays fail too, or if it joined with none under an earlier release and the archive suggests none.
// To avoid it: Have the archive suggest relays, or give `--url` a name in DNS that follows your address.
func TestKnownBugAnAddressThatChangesWhileTheReceptionIsDownIsNotFollowed(t *testing.T) {
	var moved string
	bubble.Test(t, func(t *testing.T) {
		o := &outside{ip: "203.0.113.1"}
		l := o.start(t)
		first, err := nextWithin(l, time.Second, "")
		if relayed.OwnHost(first) != "203.0.113.1" {
			t.Fatalf("the URL is %q: %v", first, err)
		}
		o.change(func() { o.ip, o.down = "203.0.113.2", true })
		moved, _ = nextWithin(l, 3*time.Hour, first)
		o.change(func() { o.down = false })
		if url, err := nextWithin(l, DefaultPatience+time.Minute, first); relayed.OwnHost(url) != "203.0.113.2" {
			t.Errorf("once the reception is back, the URL is %q: %v", url, err)
		}
	})
	knownbug.Expect(t, relayed.OwnHost(moved) != "203.0.113.2", "three hours after the change, the new URL is %q", moved)
}
