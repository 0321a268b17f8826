// Package portmap asks the home's router to forward a TCP port, with NAT-PMP (RFC 6886) or UPnP.
package portmap

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// Lease is how long a mapping is asked to last. A router may grant less.
const Lease = time.Hour

// callLimit is the time to find a router and get a mapping from it, for each protocol.
const callLimit = 15 * time.Second

// A router speaks one of the protocols.
type router interface {
	// forward returns what the router has granted. Its port may differ from the one asked for.
	forward(ctx context.Context, inside, outside uint16) (grant, error)
	remove(ctx context.Context, inside, outside uint16) error
}

type grant struct {
	outside netip.AddrPort
	lasts   time.Duration
}

// Mapping is one forwarded port. Once it is made, it renews itself halfway through each lease. Set its fields only before that.
type Mapping struct {
	// Inside is the port on this machine, and Outside the one to ask the router for.
	Inside, Outside uint16
	// Seed decides which other ports are tried if Outside is taken, so that a restart gets the same one.
	Seed uint64

	mu      sync.Mutex
	router  router // nil unless the last Renew succeeded
	renewal context.CancelFunc
}

// Renew makes or renews the mapping, and returns the router's outside address.
// That is not public if the router is itself behind NAT.
func (m *Mapping) Renew(ctx context.Context) (netip.AddrPort, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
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
	outside, noUPnP := m.ask(ctx, func(ctx context.Context) (router, error) { return findUPnP(ctx, m.Seed) })
	if noUPnP != nil {
		return outside, fmt.Errorf("NAT-PMP: %w; UPnP: %w", noPMP, noUPnP)
	}
	return outside, nil
}

func (m *Mapping) ask(ctx context.Context, find func(context.Context) (router, error)) (netip.AddrPort, error) {
	call, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	found, err := find(call)
	if err = errors.Join(err, call.Err()); err != nil {
		return netip.AddrPort{}, err
	}
	granted, err := found.forward(call, m.Inside, m.Outside)
	if err == nil {
		m.router, m.Outside = found, granted.outside.Port()
		m.renewAfter(ctx, max(granted.lasts, time.Second)/2)
	}
	return granted.outside, err
}

// renewAfter calls Renew after a pause, and again while that fails, until ctx ends or the mapping is removed.
func (m *Mapping) renewAfter(ctx context.Context, pause time.Duration) {
	m.stopRenewing()
	renewing, stop := context.WithCancel(ctx)
	m.renewal = stop
	go func() {
		for wait.For(renewing, pause) {
			_, _ = m.Renew(ctx) // a success replaces this goroutine, and the owner's next call reports a failure
		}
	}()
}

func (m *Mapping) stopRenewing() {
	if m.renewal != nil {
		m.renewal()
	}
}

// Remove ends the mapping, if there is one. End the context of Renew first.
func (m *Mapping) Remove(ctx context.Context) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.stopRenewing(); m.router == nil {
		return nil
	}
	return m.router.remove(ctx, m.Inside, m.Outside)
}
