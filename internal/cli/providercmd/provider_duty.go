package providercmd

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/upkeep/prune"
)

// ownVerdicts is the provider.Verdicts of a daemon that follows a mesh.
type ownVerdicts struct {
	client *client.Client
	key    *client.Key
	newest atomic.Pointer[ownVerdict]
	// listing is the last result of Placements, which pruning uses too.
	listing atomic.Pointer[prune.Listing]

	current *ownVerdict // nil before the first verdict
	id      client.ProviderID
	duty    provider.Duty
}

// ownVerdict is a verdict with the provider's row, or nil if it has none.
type ownVerdict struct {
	*client.Verdict
	row *client.Provider
}

func (o *ownVerdicts) Latest(ctx context.Context) (provider.Duty, bool) {
	v, genesis := o.newest.Load(), o.client.Genesis()
	switch {
	case v == nil: // a daemon that starts later has only to wait for its first verdict
		first := genesis.Schedule.First
		now, _, _ := genesis.Schedule.At(time.Now())
		return provider.Duty{Catalog: genesis.Catalog.Seq}, now == first
	case v.row == nil:
		return provider.Duty{}, false
	case v != o.current:
		duty := provider.Duty{Epoch: v.Epoch, Catalog: v.CatalogVersion(), Copies: o.duty.Copies}
		if o.current == nil || duty.Catalog != o.duty.Catalog {
			account, err := v.Account(ctx, v.row.ID)
			if err != nil || account == nil {
				return provider.Duty{}, false
			}
			duty.Copies = account.Copies
		}
		postponed, err := v.Postponed(ctx)
		if err != nil {
			return provider.Duty{}, false
		}
		duty.Postponed = postponed.Last()
		o.current, o.id, o.duty = v, v.row.ID, duty
	}
	return o.duty, true
}

// Placements returns the copies that the provider should hold, by the verdict that Latest last chose. It also
// saves them in o.listing, for pruning. Before the first verdict it reads the genesis catalog, and sets o.id from that.
func (o *ownVerdicts) Placements(ctx context.Context) (_ client.ProviderID, placements []client.Placement, err error) {
	add := func(p client.Placement) error {
		placements = append(placements, p)
		return nil
	}
	if o.current == nil {
		o.id, err = o.client.FoundingPlacements(ctx, o.key, add)
	} else if err = o.current.Placements(ctx, o.id, add); err == nil {
		o.listing.Store(&prune.Listing{Provider: o.id, Epoch: o.current.Epoch, Placements: placements})
	}
	return o.id, placements, err
}

func (o *ownVerdicts) Notify(ctx context.Context) error {
	var latest *client.Verdict
	if o.current != nil {
		latest = o.current.Verdict
	}
	return o.client.NotifyUnserved(ctx, latest, o.key, o.id)
}
