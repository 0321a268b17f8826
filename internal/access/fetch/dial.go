package fetch

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// maxAddresses is how many addresses of one name are tried.
	maxAddresses = 3
	// nameLifetime is how long a name's addresses are reused.
	nameLifetime = time.Minute
	// maxNames bounds the cache of names.
	maxNames = 1 << 16
)

// dialer connects to providers. It resolves names itself and dials only the
// literal addresses that it checked, so a name cannot change in between.
type dialer struct {
	config  Config
	traffic traffic

	mu    sync.Mutex
	names map[string]resolved
}

type resolved struct {
	addrs []netip.Addr
	until time.Time
}

func newDialer(config Config) *dialer {
	if config.Resolve == nil {
		config.Resolve = func(ctx context.Context, host string) ([]netip.Addr, error) {
			return net.DefaultResolver.LookupNetIP(ctx, "ip", host)
		}
	}
	return &dialer{config: config, names: make(map[string]resolved)}
}

// dial tries the permitted addresses of host:port in turn, each with a share
// of the time left. If the provider failed at any, that is the error.
func (d *dialer) dial(ctx context.Context, address string, deadline time.Time) (*countedConn, error) {
	targets, err := d.targets(ctx, address, deadline)
	for i, target := range targets {
		share := time.Until(deadline) / time.Duration(len(targets)-i)
		conn, failure := d.attempt(ctx, target, share)
		if failure == nil {
			return &countedConn{conn, &d.traffic}, nil
		}
		if err == nil || OutcomeOf(err) == mesh.NotAsked {
			err = failure
		}
	}
	if OutcomeOf(err) == mesh.NotAsked && ctx.Err() == nil && evasive(address, targets, err) {
		return nil, fmt.Errorf("%s has only IPv6 addresses, which this machine cannot reach: %s", address, err.Error())
	}
	return nil, err
}

// evasive reports whether a name leads only to IPv6, which err says that this
// machine lacks. That is held against the provider: it can point its name there
// whenever it is down, and would then go unasked and keep its standing.
func evasive(address string, targets []netip.AddrPort, err error) bool {
	if _, notLiteral := netip.ParseAddrPort(address); notLiteral == nil || len(targets) == 0 || targets[0].Addr().Is4() {
		return false
	}
	return slices.ContainsFunc([]error{errNoSource, syscall.ENETUNREACH, syscall.EADDRNOTAVAIL, syscall.EAFNOSUPPORT},
		func(lack error) bool { return errors.Is(err, lack) })
}

var errNoSource = errors.New("no source address can reach it")

func (d *dialer) attempt(ctx context.Context, target netip.AddrPort, limit time.Duration) (net.Conn, error) {
	if d.config.Dial != nil {
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		return d.config.Dial(ctx, "tcp", target.String())
	}
	source, err := d.source(target.Addr())
	if err != nil {
		return nil, err
	}
	conn, err := connect(ctx, source, target, time.Now().Add(limit))
	if errors.Is(err, syscall.ENETUNREACH) && !routed(ctx, source, target) {
		return nil, local(err)
	}
	return conn, err
}

// Socket is a TCP connection that a Fetcher can look into and reset.
type Socket interface {
	net.Conn
	syscall.Conn
	SetLinger(seconds int) error
}

// Connect opens a socket as a Fetcher does, but with no guard. It is for a
// Config.Dial that only changes the address.
func Connect(ctx context.Context, target netip.AddrPort) (Socket, error) {
	return connect(ctx, netip.AddrPort{}, target, time.Time{})
}

// routed tells a missing local route from a forged ICMP message, which gives
// the same error. Connecting a UDP socket only consults the routing table.
func routed(ctx context.Context, source, target netip.AddrPort) bool {
	conn, err := new(net.Dialer).DialUDP(ctx, "udp", source, target)
	return err == nil && conn.Close() == nil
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

// targets returns the addresses to try, IPv4 first, or why there are none.
func (d *dialer) targets(ctx context.Context, address string, deadline time.Time) ([]netip.AddrPort, error) {
	host, service, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	port, err := net.DefaultResolver.LookupPort(ctx, "tcp", service)
	if err != nil {
		return nil, err
	}
	addrs, err := d.lookup(ctx, host, deadline)
	if err != nil {
		return nil, err
	}
	var targets []netip.AddrPort
	for _, addr := range addrs {
		if Permitted(addr, d.config.Allow) {
			targets = append(targets, netip.AddrPortFrom(addr.Unmap(), uint16(port)))
		}
	}
	if len(targets) == 0 {
		return nil, fmt.Errorf("%s: %w", host, ErrForbidden)
	}
	slices.SortStableFunc(targets, func(a, b netip.AddrPort) int { return a.Addr().BitLen() - b.Addr().BitLen() })
	return targets[:min(len(targets), maxAddresses)], nil
}

func (d *dialer) lookup(ctx context.Context, host string, deadline time.Time) ([]netip.Addr, error) {
	if addr, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{addr}, nil
	}
	d.mu.Lock()
	known := d.names[host]
	d.mu.Unlock()
	if time.Now().Before(known.until) {
		return known.addrs, nil
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	addrs, err := d.config.Resolve(ctx, host)
	if err != nil {
		return nil, err
	}
	addrs = slices.Clone(addrs[:min(len(addrs), 4*maxAddresses)])
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.names) >= maxNames {
		clear(d.names)
	}
	d.names[host] = resolved{addrs, time.Now().Add(nameLifetime)}
	return addrs, nil
}
