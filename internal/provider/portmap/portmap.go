// Package portmap asks the home's router to forward a TCP port, with NAT-PMP (RFC 6886) or UPnP.
package portmap

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"
)

// Lease is how long a mapping lasts unless it is renewed.
const Lease = time.Hour

// callLimit is the time to find a router and get a mapping from it, for each protocol.
const callLimit = 15 * time.Second

// A router speaks one of the protocols.
type router interface {
	// forward returns the outside address. Its port may differ from the one asked for.
	forward(ctx context.Context, inside, outside uint16) (netip.AddrPort, error)
	remove(ctx context.Context, inside, outside uint16) error
}

// Mapping is one forwarded port. It is for one goroutine.
type Mapping struct {
	// Inside is the port on this machine, and Outside the one to ask the router for.
	Inside, Outside uint16

	router router // nil unless the last Renew succeeded
}

// Renew makes or renews the mapping, and returns the router's outside address.
// That is not public if the router is itself behind NAT.
func (m *Mapping) Renew(ctx context.Context) (netip.AddrPort, error) {
	if known := m.router; known != nil {
		if outside, err := m.ask(ctx, func(context.Context) (router, error) { return known, nil }); err == nil || ctx.Err() != nil {
			return outside, err
		}
		m.router = nil
	}
	outside, noPMP := m.ask(ctx, findPMP)
	if noPMP == nil {
		return outside, nil
	}
	outside, noUPnP := m.ask(ctx, findUPnP)
	if noUPnP != nil {
		return outside, fmt.Errorf("NAT-PMP: %w; UPnP: %w", noPMP, noUPnP)
	}
	return outside, nil
}

func (m *Mapping) ask(ctx context.Context, find func(context.Context) (router, error)) (netip.AddrPort, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	found, err := find(ctx)
	if err = errors.Join(err, ctx.Err()); err != nil {
		return netip.AddrPort{}, err
	}
	outside, err := found.forward(ctx, m.Inside, m.Outside)
	if err == nil {
		m.router, m.Outside = found, outside.Port()
	}
	return outside, err
}

// Remove ends the mapping, if there is one.
func (m *Mapping) Remove(ctx context.Context) error {
	if m.router == nil {
		return nil
	}
	return m.router.remove(ctx, m.Inside, m.Outside)
}
