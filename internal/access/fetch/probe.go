package fetch

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"time"
)

// Probe opens a connection to host:port the way a read does, with the same guard and
// sources. It makes one try, which must succeed within the given time.
//
// It tests connections and not the resolver, so a name that
// cannot be looked up is tried at the addresses that it last had.
func (f *Fetcher) Probe(ctx context.Context, address string, within time.Duration) (net.Conn, error) {
	host, port, err := splitAddress(ctx, address)
	if err != nil {
		return nil, err
	}
	d := f.dialer
	addrs, err := d.names.lookup(ctx, host, time.Now().Add(within))
	if err != nil {
		if addrs = d.names.lastKnown(host); addrs == nil {
			return nil, err
		}
	}
	targets, deadline := d.permitted(addrs, port), time.Now().Add(within)
	if len(targets) == 0 {
		return nil, fmt.Errorf("%s: %w", host, ErrForbidden)
	}
	return first(ctx, len(targets), f.config.Timeout/headStarts, false, func(ctx context.Context, i int) (net.Conn, error) {
		return d.probe(ctx, targets[i], deadline, within/4)
	})
}

// probe connects to a peer from a source address, as a read would.
//
// Sources are for providers, and may have no way to a peer that is on a VPN. The
// default address is then tried too, after a head start. See routes.
func (d *dialer) probe(ctx context.Context, peer netip.AddrPort, deadline time.Time, headStart time.Duration) (net.Conn, error) {
	if d.config.Dial != nil || len(d.config.Sources) == 0 {
		return d.attempt(ctx, peer, deadline)
	}
	source, err := d.source(peer.Addr())
	if err != nil { // no source is of the peer's family
		return d.connect(ctx, netip.AddrPort{}, peer, deadline)
	}
	toPeer, tries := route{source.Addr(), peer}, 1
	if d.routes.lacks(toPeer) {
		tries = 2
	}
	began := time.Now()
	return first(ctx, tries, headStart, false, func(ctx context.Context, try int) (net.Conn, error) {
		if try == 1 {
			return d.connect(ctx, netip.AddrPort{}, peer, deadline.Add(time.Since(began)))
		}
		conn, err := d.connect(ctx, source, peer, deadline)
		d.routes.probed(toPeer, err == nil, time.Now())
		return conn, err
	})
}
