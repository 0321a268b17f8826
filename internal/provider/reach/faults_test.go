package reach

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/reception"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

// startWith is start for a daemon with other settings. Its relays refuse connections.
func (o *outside) startWith(t *testing.T, config Config) *Listener {
	config.Secret, config.Listener, config.Log = meshtest.Key("attic"), make(idlePort), slog.New(slog.DiscardHandler)
	if config.Dial == nil {
		config.Dial = func(context.Context, string, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED }
	}
	config.PublicIP = func(context.Context) (ip netip.Addr, _ error) {
		o.change(func() { ip = netip.MustParseAddr(o.ip) })
		return ip, nil
	}
	if config.Test == nil {
		config.Test = func(context.Context, string) error { return nil }
	}
	l := Start(config)
	t.Cleanup(func() { l.Close() })
	return l
}

var someRelays = []string{"198.51.100.1:7700", "198.51.100.2:7700", "198.51.100.3:7700", "198.51.100.4:7700"}

func TestABusyReceptionLeavesAnOpenPortListed(t *testing.T) {
	var next string
	bubble.Test(t, func(t *testing.T) {
		var tests atomic.Int32
		l := (&outside{ip: "203.0.113.1"}).startWith(t, Config{Pinned: someRelays[:1], Test: func(context.Context, string) error {
			if tests.Add(1) == 2 {
				return &reception.Rejection{Status: http.StatusTooManyRequests}
			}
			return nil
		}})
		first, err := nextWithin(l, time.Minute, "")
		if relayed.OwnHost(first) == "" {
			t.Fatalf("the first URL is %q: %v", first, err)
		}
		next, _ = nextWithin(l, 3*time.Hour, first)
	})
	if next != "" {
		t.Errorf("the URL changes to %q", next)
	}
}

// The usual sign of a new address is that a tunnel is dialled again.
func TestClosedRelaysHideNoNewAddress(t *testing.T) {
	notices := func(relays []string) (took time.Duration) {
		bubble.Test(t, func(t *testing.T) {
			o := &outside{ip: "203.0.113.1"}
			listed := relayed.Address{Key: meshtest.Key("attic").Public().Sign, Direct: o.ip + ":7500", Relays: relays}.String()
			l := o.startWith(t, Config{Listed: listed, Relays: func(context.Context) ([]string, error) { return relays, nil }})
			time.Sleep(time.Minute)
			o.change(func() { o.ip = "203.0.113.2" })
			moved := time.Now()
			if url, err := nextWithin(l, 2*time.Hour, listed); relayed.OwnHost(url) != "203.0.113.2" {
				t.Fatalf("the URL is %q: %v", url, err)
			}
			took = time.Since(moved)
		})
		return took
	}
	if took := notices(nil); took > DefaultPatience {
		t.Fatal("with no relays it takes", took)
	}
	took := notices(someRelays[:2])
	if took > DefaultPatience {
		t.Errorf("it takes %v", took)
	}
}

// Join waits for 30 s.
func TestHungRelaysDoNotHoldBackAWayThatWorks(t *testing.T) {
	search := func(dial func(context.Context, string, string) (net.Conn, error)) (err error) {
		bubble.Test(t, func(t *testing.T) {
			l := (&outside{ip: "203.0.113.1"}).startWith(t, Config{Dial: dial, Relays: func(context.Context) ([]string, error) { return someRelays, nil }})
			_, err = nextWithin(l, 30*time.Second, "")
		})
		return err
	}
	if err := search(nil); err != nil {
		t.Fatal("with relays that refuse at once:", err)
	}
	err := search(func(context.Context, string, string) (net.Conn, error) {
		unanswered, _ := net.Pipe()
		return unanswered, nil
	})
	if err != nil {
		t.Errorf("its own port is open, and after 30 s the error is: %v", err)
	}
}

// Join waits for 30 s.
func TestAFailedRequestForRelaysIsReportedAndRepeatedWhileAJoinWaits(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var asked atomic.Int32
		down := errors.New("the reception is down")
		closed := func(context.Context, string) error { return syscall.ECONNREFUSED }
		l := (&outside{ip: "203.0.113.1"}).startWith(t, Config{Test: closed, Relays: func(context.Context) ([]string, error) {
			asked.Add(1)
			return nil, down
		}})
		if _, err := nextWithin(l, 29*time.Second, ""); !errors.Is(err, down) || asked.Load() < 3 {
			t.Errorf("after %d requests, the error is %v", asked.Load(), err)
		}
	})
}
