// Package reach makes a daemon reachable from the Internet: at its own port, at one
// that the router forwards, and through relays. It reports the URL that lists those ways.
package reach

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// DefaultPatience stands for a zero Config.Patience.
const DefaultPatience = 5 * time.Minute

// ErrNeedsRelay means that the daemon has no URL because of Config.NeedsRelay.
var ErrNeedsRelay = errors.New("a provider whose address is found automatically must list a relay")

// Config sets up a Listener. Only Secret and Listener are required.
type Config struct {
	Secret *keys.Secret
	// Listener is the daemon's own TCP port.
	Listener net.Listener
	// MapPort asks the router to forward that port. It sends discovery packets on the local network.
	MapPort bool
	// Relays returns the host:port of relays to choose from. It is asked again when one must be replaced, and soon after an error.
	Relays func(context.Context) ([]string, error)
	// Pinned, if not empty, are the only relays. They are listed in this order, working or not.
	Pinned []string
	// NeedsRelay keeps a provider that is not yet listed from having a URL with no relay.
	// Its address may change while the archive cannot be told, and only a relay would then carry its reads.
	NeedsRelay bool
	// Listed is the provider's URL in the catalog. Its ways are kept while they work.
	Listed string
	// Granted, if not nil, returns the last URL that the archive has agreed to list.
	Granted func() string
	// InService reports whether the latest verdict lists the provider, so that relays must forward its reads.
	// Without it, one with a Listed URL is taken to be.
	InService func() bool
	// PublicIP returns the address at which others see this machine.
	PublicIP func(context.Context) (netip.Addr, error)
	// Confirm returns nil if others, who are independent of PublicIP and Test, see this machine at an address.
	// Anyone who forwards to the daemon's port passes Test. Without Confirm, PublicIP is believed.
	Confirm func(context.Context, netip.Addr) error
	// Test has a URL dialled from outside, as reception.Client.Test does.
	// Without it, the only direct way is a mapped port with a public address.
	Test func(ctx context.Context, url string) error
	// Allow lists private networks that relays, and the router's outside address, may be in.
	Allow []netip.Prefix
	// Patience is how long a relay may fail before it is replaced. All other periods follow from it.
	Patience time.Duration
	// Dial replaces the system's dialer, as in fetch.Config.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	Log  *slog.Logger
}

// By default these are 5 s, 30 s and an hour.
func (c *Config) retryPause() time.Duration { return c.Patience / 60 }
func (c *Config) checkPause() time.Duration { return c.Patience / 10 }
func (c *Config) calmPause() time.Duration  { return c.Patience * 12 }

// denialTime is longer than a slot, in which every auditor challenges the provider.
func (c *Config) denialTime() time.Duration { return c.Patience * 3 / 2 }

// Listener accepts the connections of all ways. Some must be accepted and served
// before it has a URL, because it tests each way. It is safe for concurrent use.
type Listener struct {
	config   Config
	fetcher  *fetch.Fetcher
	ctx      context.Context
	stop     context.CancelFunc
	tasks    sync.WaitGroup
	arrivals chan arrival
	// redialled says that a tunnel broke and was opened again, as when the home's address changes.
	redialled atomic.Bool
	// called says that somebody from outside has connected to the daemon's own port.
	called   atomic.Bool
	warnings rate.Sometimes

	mu      sync.Mutex
	url     string
	lacking error         // why there is no URL
	changed chan struct{} // closed when url changes
}

type arrival struct {
	conn net.Conn
	err  error
}

// Start returns a Listener, which must be closed.
func Start(config Config) *Listener {
	config.Log, config.Patience = cmp.Or(config.Log, slog.Default()), cmp.Or(config.Patience, DefaultPatience)
	if config.InService == nil {
		config.InService = func() bool { return config.Listed != "" }
	}
	l := &Listener{
		config: config, fetcher: fetch.New(fetch.Config{Allow: config.Allow, OnlyIPv4: true, Dial: config.Dial}),
		arrivals: make(chan arrival), changed: make(chan struct{}), lacking: errors.New("the search has not ended"),
		warnings: rate.Sometimes{Interval: config.calmPause()},
	}
	l.ctx, l.stop = context.WithCancel(context.Background())
	l.tasks.Go(func() {
		for l.ctx.Err() == nil {
			conn, err := config.Listener.Accept()
			if err == nil && !l.called.Load() && l.isOutside(conn.RemoteAddr()) {
				l.called.Store(true)
			}
			l.arrive(conn, err)
		}
	})
	l.tasks.Go(l.run)
	return l
}

func (l *Listener) isOutside(caller net.Addr) bool {
	from, _ := netip.ParseAddrPort(caller.String())
	return from.Addr().Unmap().Is4() && fetch.Permitted(from.Addr().Unmap(), l.config.Allow)
}

func (l *Listener) arrive(conn net.Conn, err error) {
	select {
	case l.arrivals <- arrival{conn, err}:
	case <-l.ctx.Done():
		if err == nil {
			_ = conn.Close()
		}
	}
}

// Accept returns the next connection, whichever way it came.
func (l *Listener) Accept() (net.Conn, error) {
	select {
	case a := <-l.arrivals:
		return a.conn, a.err
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

// Addr returns that of the daemon's own port.
func (l *Listener) Addr() net.Addr { return l.config.Listener.Addr() }

// Close closes the port and the tunnels, and removes the router's mapping.
func (l *Listener) Close() error {
	l.stop()
	defer l.tasks.Wait()
	return l.config.Listener.Close()
}

// Next waits until the daemon has a URL other than last. If ctx ends while it has none, the error says why.
func (l *Listener) Next(ctx context.Context, last string) (string, error) {
	for {
		l.mu.Lock()
		url, lacking, changed := l.url, l.lacking, l.changed
		l.mu.Unlock()
		switch ended := cmp.Or(ctx.Err(), l.ctx.Err()); {
		case url != "" && url != last:
			return url, nil
		case ended != nil && url == "":
			return "", fmt.Errorf("the daemon cannot be reached: %w", lacking)
		case ended != nil:
			return "", ended
		}
		select {
		case <-changed:
		case <-ctx.Done():
		case <-l.ctx.Done():
		}
	}
}

// run looks after the ways until the Listener is closed.
func (l *Listener) run() {
	listed, _ := relayed.Parse(l.config.Listed)
	relays, direct := newRelaySet(l, listed.Relays), newDirectWay(l, listed.Direct)
	defer direct.close()
	for first := true; first || wait.For(l.ctx, l.config.retryPause()); first = false {
		direct.tend(slices.ContainsFunc(relays.listed, (*link).mayWork))
		relays.tend(direct.passes())
		if l.ctx.Err() == nil {
			address := relayed.Address{Key: l.config.Secret.Public().Sign, Direct: direct.host, Relays: relays.hosts()}
			if !direct.passes() && len(address.Relays) == 0 {
				address.Direct = "" // so that a join says why it has no way
			}
			lacking := errors.Join(direct.lacking, relays.lacking)
			if l.config.NeedsRelay && l.config.Listed == "" && len(address.Relays) == 0 {
				address.Direct, lacking = "", fmt.Errorf("%w: %w", ErrNeedsRelay, relays.lacking)
			}
			l.publish(address, lacking)
		}
	}
}

// publish keeps the last URL if no way is left, since that may work again.
func (l *Listener) publish(address relayed.Address, lacking error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := address.Check(); err != nil {
		l.lacking = cmp.Or(lacking, err)
		l.warnings.Do(func() { l.config.Log.Warn("the daemon has found no way to be reached", "error", l.lacking) })
		return
	}
	if address.String() == l.url {
		return
	}
	l.url = address.String()
	close(l.changed)
	l.changed = make(chan struct{})
	l.config.Log.Info("the catalog should list this URL", "url", l.url)
	if address.Direct == "" && len(address.Relays) == 1 {
		l.config.Log.Warn("this provider has only one relay, and fails whenever that does")
	}
}
