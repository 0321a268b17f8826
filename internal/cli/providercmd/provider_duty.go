package providercmd

import (
	"sync/atomic"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/upkeep/duty"
	"github.com/auditmesh/auditmesh/internal/upkeep/prune"
)

// ownVerdicts is what the parts of a daemon that follows a mesh know of its verdicts.
type ownVerdicts struct {
	*duty.Follower
	client *client.Client
	newest atomic.Pointer[ownVerdict]
	// listing is the last result of Placements, which pruning uses too.
	listing atomic.Pointer[prune.Listing]
}

// ownVerdict is a verdict with the provider's row, or nil if it has none.
type ownVerdict struct {
	*client.Verdict
	row *client.Provider
}
