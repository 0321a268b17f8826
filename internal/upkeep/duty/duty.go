// Package duty follows the verdicts for a provider's daemon, and says what each expects of it.
package duty

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/upkeep/prune"
)

// Hooks tell the rest of the daemon what a Follower learns. All must be set.
type Hooks struct {
	// Verdict hears of each new verdict, with the provider's row if it has one. It must not block.
	Verdict func(*client.Verdict, *client.Provider)
	// Charters hears of the newest verdict's charters, at each look that has them all.
	Charters func(context.Context, *mesh.Charters)
	// Listing hears of each list of the provider's copies that a verdict has proved.
	Listing func(*prune.Listing)
}

// A Follower is one daemon's view of the mesh. One goroutine may call Look, while another uses it as a provider.Verdicts.
type Follower struct {
	client *client.Client
	key    *client.Key
	hooks  Hooks
	own    ownRow
	newest atomic.Pointer[ownVerdict]

	current *ownVerdict // nil before the first verdict
	id      client.ProviderID
	duty    provider.Duty
}

// ownVerdict is a verdict with the provider's row, or nil if it has none.
type ownVerdict struct {
	*client.Verdict
	row *client.Provider
}

// NewFollower returns the follower for the provider that has a key.
func NewFollower(c *client.Client, key *client.Key, hooks Hooks) *Follower {
	return &Follower{client: c, key: key, hooks: hooks, own: ownRow{key: key.Public().Sign}}
}

// Look looks once for a new verdict, as provider.Follow asks.
func (f *Follower) Look(ctx context.Context) (*mesh.Charters, provider.Standing, error) {
	v, err := f.client.Poll(ctx)
	if errors.Is(err, client.ErrState) {
		err = fmt.Errorf("%w: %w", provider.ErrState, err)
	}
	if err != nil {
		return nil, f.own.Standing, err
	}
	if v.Epoch > f.own.Epoch {
		if err = f.own.update(ctx, v.Epoch, v); err == nil {
			f.hooks.Verdict(v, f.own.Row)
			f.newest.Store(&ownVerdict{v, f.own.Row})
		}
	}
	charters, unfetched := v.Charters(ctx)
	if unfetched == nil {
		f.hooks.Charters(ctx, charters)
	}
	return charters, f.own.Standing, errors.Join(err, unfetched)
}

// Latest implements provider.Verdicts.
func (f *Follower) Latest(ctx context.Context) (provider.Duty, bool) {
	v, genesis := f.newest.Load(), f.client.Genesis()
	switch {
	case v == nil: // a daemon that starts later has only to wait for its first verdict
		first := genesis.Schedule.First
		now, _, _ := genesis.Schedule.At(time.Now())
		return provider.Duty{Catalog: genesis.Catalog.Seq}, now == first
	case v.row == nil:
		return provider.Duty{}, false
	case v != f.current:
		duty := provider.Duty{Epoch: v.Epoch, Catalog: v.CatalogVersion(), Copies: f.duty.Copies}
		if f.current == nil || duty.Catalog != f.duty.Catalog {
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
		f.current, f.id, f.duty = v, v.row.ID, duty
	}
	return f.duty, true
}

// Placements returns the copies that the provider should hold, by the verdict that Latest last chose.
// Before the first verdict it reads the genesis catalog, and sets f.id from that.
func (f *Follower) Placements(ctx context.Context) (_ client.ProviderID, placements []client.Placement, err error) {
	add := func(p client.Placement) error {
		placements = append(placements, p)
		return nil
	}
	if f.current == nil {
		f.id, err = f.client.FoundingPlacements(ctx, f.key, add)
	} else if err = f.current.Placements(ctx, f.id, add); err == nil {
		f.hooks.Listing(&prune.Listing{Provider: f.id, Epoch: f.current.Epoch, Placements: placements})
	}
	return f.id, placements, err
}

// Notify implements provider.Verdicts.
func (f *Follower) Notify(ctx context.Context) error {
	var latest *client.Verdict
	if f.current != nil {
		latest = f.current.Verdict
	}
	return f.client.NotifyUnserved(ctx, latest, f.key, f.id)
}
