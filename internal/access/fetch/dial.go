package fetch

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/oserr"
)

const (
	// headStarts is the time to answer, in units of the head start that one address
	// of a name has on the next: 250 ms by default, as RFC 8305 advises.
	headStarts = 20
	// A handshake that meets silence is begun again after each of the first
	// redials quarters of the time to answer, unless the system is as quick: it
	// sends a lost first packet again after systemRetry.
	redials     = 2
	systemRetry = time.Second
)

// dialer connects to providers. It resolves names itself and dials only the
// literal addresses that it checked, so a name cannot change in between.
type dialer struct {
	config  Config
	names   *names
	traffic traffic
	connect func(ctx context.Context, source, target netip.AddrPort, deadline time.Time) (Socket, error)
	routes  routes
}

// dial connects to one of the permitted addresses of host:port. If the provider
// failed at any, that is the error.
func (d *dialer) dial(ctx context.Context, address string, deadline time.Time) (*countedConn, error) {
	host, port, err := splitAddress(ctx, address)
	if err != nil {
		return nil, err
	}
	addrs, err := d.names.lookup(ctx, host, deadline)
	if err == nil && d.config.OnlyIPv4 {
		addrs, err = onlyIPv4(host, addrs)
	}
	if err != nil {
		return nil, err
	}
	targets := d.permitted(addrs, port)
	if len(targets) == 0 {
		return nil, fmt.Errorf("%s: %w", host, ErrForbidden)
	}
	conn, err := d.race(ctx, targets, deadline)
	if err != nil {
		return nil, err
	}
	return &countedConn{conn, &d.traffic}, nil
}

// Dial opens a connection to host:port the way a read does, with the same guard. Traffic does not count its bytes.
func (f *Fetcher) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := f.dialer.dial(ctx, address, time.Now().Add(f.config.Timeout))
	if err != nil {
		return nil, err
	}
	return conn.Conn, nil
}

func splitAddress(ctx context.Context, address string) (host string, port uint16, err error) {
	host, service, err := net.SplitHostPort(address)
	if err != nil {
		return "", 0, err
	}
	number, err := net.DefaultResolver.LookupPort(ctx, "tcp", service)
	return host, uint16(number), err
}

// onlyIPv4 takes addresses that have IPv4 first, and returns those.
func onlyIPv4(host string, addrs []netip.Addr) ([]netip.Addr, error) {
	if i := slices.IndexFunc(addrs, netip.Addr.Is6); i >= 0 {
		addrs = addrs[:i]
	}
	if len(addrs) == 0 {
		return nil, fmt.Errorf("%s %w", host, ErrNoIPv4)
	}
	return addrs, nil
}

// CheckIPv4 returns ErrNoIPv4 if a provider's URL leads only to IPv6, or
// the error of a lookup that failed. It opens no connection.
func (f *Fetcher) CheckIPv4(ctx context.Context, url string) error {
	place, err := ParsePlace(url)
	if err != nil {
		return err
	}
	addrs, err := f.dialer.names.lookup(ctx, place.host, time.Now().Add(f.config.Timeout))
	if err == nil {
		_, err = onlyIPv4(place.host, addrs)
	}
	return err
}

// race returns the first connection that any target accepts. Each is tried once
// the one before has failed or had its head start, so a dead one costs little.
func (d *dialer) race(ctx context.Context, targets []netip.AddrPort, deadline time.Time) (net.Conn, error) {
	return first(ctx, len(targets), d.config.Timeout/headStarts, false, func(ctx context.Context, i int) (net.Conn, error) {
		quarter, tries := d.config.Timeout/4, 1
		if quarter < systemRetry {
			tries += redials
		}
		return first(ctx, tries, quarter, true, func(ctx context.Context, _ int) (net.Conn, error) { return d.attempt(ctx, targets[i], deadline) })
	})
}

// first returns the first connection that one of n tries makes, and closes any
// other. A try begins when the one before has had its head start, or has failed.
// If failure is final, it ends them all: a refusal earns no second chance.
func first(ctx context.Context, n int, headStart time.Duration, final bool, try func(context.Context, int) (net.Conn, error)) (_ net.Conn, err error) {
	if n == 1 {
		return try(ctx, 0)
	}
	ctx, cancel := context.WithCancel(ctx)
	type result struct {
		conn net.Conn
		err  error
	}
	results, running := make(chan result), 0
	defer func() {
		cancel()
		for range running {
			if loser := <-results; loser.err == nil {
				_ = loser.conn.Close()
			}
		}
	}()
	for begun := 0; running > 0 || begun < n; {
		var next <-chan time.Time
		if begun < n {
			go func(i int) {
				conn, err := try(ctx, i)
				results <- result{conn, err}
			}(begun)
			begun, running, next = begun+1, running+1, time.After(headStart)
		}
		select {
		case <-next:
		case r := <-results:
			if running--; r.err == nil || final {
				return r.conn, r.err
			} else if err == nil || OutcomeOf(err) == mesh.NotAsked {
				err = r.err
			}
		}
	}
	return nil, err
}

var errNoSource = errors.New("no source address can reach it")

func (d *dialer) attempt(ctx context.Context, target netip.AddrPort, deadline time.Time) (conn net.Conn, err error) {
	var source netip.AddrPort
	if d.config.Dial != nil {
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		conn, err = d.config.Dial(ctx, "tcp", target.String())
	} else if source, err = d.source(target.Addr()); err == nil {
		conn, err = d.connect(ctx, source, target, deadline)
	}
	if err == nil && source.IsValid() {
		d.routes.reachedProvider(source.Addr(), time.Now())
	}
	// No packet gives these errors, except that an ICMPv6 message can give the second.
	if oserr.Is(err, syscall.EPERM) || oserr.Is(err, syscall.EACCES) && target.Addr().Is4() {
		err = refusedHere(err)
	}
	return conn, err
}

// refusedHere marks a connection that never left this machine.
func refusedHere(err error) error {
	if errors.As(err, new(localError)) {
		return err
	}
	return local(fmt.Errorf("this machine's routes or firewall refuse it: %w", err))
}

// Socket is a TCP connection that a Fetcher can reset.
type Socket interface {
	net.Conn
	SetLinger(seconds int) error
}

// Connect opens a socket as a Fetcher does, but with no guard. It is for a
// Config.Dial that only changes the address.
func Connect(ctx context.Context, target netip.AddrPort) (Socket, error) {
	return connect(ctx, netip.AddrPort{}, target, time.Time{})
}

// source picks a local address of the target's family. With sources set it
// never falls back to the default address, which the operator wants hidden.
func (d *dialer) source(target netip.Addr) (netip.AddrPort, error) {
	n := len(d.config.Sources)
	if n == 0 {
		return netip.AddrPort{}, nil
	}
	first := rand.IntN(n)
	for i := range n {
		if addr := d.config.Sources[(first+i)%n]; addr.Is4() == target.Is4() {
			return netip.AddrPortFrom(addr, 0), nil
		}
	}
	return netip.AddrPort{}, local(fmt.Errorf("%v: %w", target, errNoSource))
}

// permitted returns the addresses that pass the guard, in order.
func (d *dialer) permitted(addrs []netip.Addr, port uint16) (targets []netip.AddrPort) {
	for _, addr := range addrs {
		if Permitted(addr, d.config.Allow) {
			targets = append(targets, netip.AddrPortFrom(addr, port))
		}
	}
	return targets
}
