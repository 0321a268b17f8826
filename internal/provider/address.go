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
// catalog's address for a random item, and sees whether that request arrives here.

// probeTries is how often the daemon asks an address that does not answer.
const probeTries = 3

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

// proveAddress returns nil if the provider's address has just led to this daemon.
func (a *admitter) proveAddress(ctx context.Context) (err error) {
	p := new(probe)
	_, _ = rand.Read(p.item[:]) // it never fails
	a.server.probe.Store(p)
	defer a.server.probe.Store(nil)
	for range probeTries {
		err = a.verdicts.ReadAtAddress(ctx, p.item)
		if p.arrived.Load() {
			return nil
		} else if errors.Is(err, fetch.ErrMissing) {
			return errAnotherDaemon
		}
	}
	return fmt.Errorf("this daemon cannot reach itself at the provider's address, so it leaves its losses to the auditors: %w", err)
}
