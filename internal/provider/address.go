package provider

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// The provider's key does not show that a daemon is the one that clients reach: an old machine
// may still run after a move. So before it signs anything about a copy, the daemon asks the
// catalog's address for a random item, and sees whether something else answers in its place.
// Silence shows nothing, since many routers do not let a machine reach its own public address.
// The auditor that takes the daemon's word asks that address too, from outside.

var errAnotherDaemon = errors.New("another daemon answers at this provider's address, so this one admits nothing; stop it if the provider has moved")

// A probe is a request that the daemon expects from itself.
type probe struct {
	item    mesh.ItemID
	arrived atomic.Bool
}

// isProbe reports whether a read is the expected probe, and notes its arrival.
func (s *Server) isProbe(id mesh.ItemID) bool {
	p := s.probe.Load()
	if p == nil || p.item != id {
		return false
	}
	p.arrived.Store(true)
	return true
}

// checkAddress returns an error if another server answers at the provider's address.
func (a *admitter) checkAddress(ctx context.Context) error {
	p := new(probe)
	_, _ = rand.Read(p.item[:]) // it never fails
	a.server.probe.Store(p)
	defer a.server.probe.Store(nil)
	switch err := a.verdicts.ReadAtAddress(ctx, p.item); {
	case p.arrived.Load():
	case errors.Is(err, fetch.ErrMissing):
		return errAnotherDaemon
	case fetch.Denied(err):
		return fmt.Errorf("another server answers at this provider's address, so the daemon leaves its losses to the auditors: %w", err)
	}
	return nil
}
