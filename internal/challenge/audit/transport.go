package audit

import (
	"context"
	"net/netip"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Transport makes a Runner's reads. It is called on one goroutine.
type Transport interface {
	// Begin starts reads, and waits for no provider. It must not keep the slice.
	Begin(ctx context.Context, reads []Read)
	// Wait hands over outcomes as they arrive, those that already have included.
	// It returns after the given time, or when ctx ends. Each read gets one
	// outcome, within its patience and leeway or before its slot must close. Data is valid only during the call.
	Wait(ctx context.Context, d time.Duration, answer func(id ReadID, outcome mesh.Outcome, data []byte, ways Ways))
	// Reset waits for the reads under way, whose context has ended, and drops their outcomes.
	Reset()
}

// Ways says how a read went, beyond its outcome.
type Ways struct {
	// ExtraTries counts the requests beyond the first.
	ExtraTries int
	// Hearsay says that the bad data came only through relays.
	Hearsay bool
	// Declined says that the outcome is NoAnswer, but that the daemon answered that it does not serve the copy.
	// Batches report that as silence, and so do votes. It is followed up and rechecked as quickly as bad data.
	Declined bool
	// Address, if valid, is where the provider's own host gave a verified answer. A relay's is left out.
	Address netip.Addr
}
