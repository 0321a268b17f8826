package providercmd

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/batch"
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
	reader  *fetch.Fetcher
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
		return provider.Duty{Catalog: genesis.Catalog.Seq}, now == first && batch.VersionUnder(genesis.Charter) >= batch.V2
	case v.row == nil || batch.VersionUnder(v.Charter()) < batch.V2:
		return provider.Duty{}, false
	case v != o.current:
		duty := provider.Duty{Epoch: v.Epoch, Catalog: v.CatalogVersion(), Copies: o.duty.Copies, Lost: v.row.Lost, Withdrawals: v.Charter().Rules().TakesWithdrawals}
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
func (o *ownVerdicts) Placements(ctx context.Context) (placements []client.Placement, err error) {
	add := func(p client.Placement) error {
		placements = append(placements, p)
		return nil
	}
	if o.current == nil {
		o.id, err = o.client.FoundingPlacements(ctx, o.key, add)
	} else if err = o.current.Placements(ctx, o.id, add); err == nil {
		o.listing.Store(&prune.Listing{Provider: o.id, Epoch: o.current.Epoch, Placements: placements})
	}
	return placements, err
}

func (o *ownVerdicts) Marked(ctx context.Context) (items, admitted []client.ItemID, err error) {
	findings, err := o.current.Findings(ctx)
	if err != nil {
		return nil, nil, err
	}
	for _, f := range findings {
		if f.Provider == o.id && f.Lost {
			if items = append(items, f.Item); f.Confirmers == 0 {
				admitted = append(admitted, f.Item)
			}
		}
	}
	return items, admitted, nil
}

func (o *ownVerdicts) Withdraw(ctx context.Context, items []client.ItemID) error {
	return o.client.Withdraw(ctx, o.current.Verdict, o.key, o.id, items)
}

func (o *ownVerdicts) Admit(ctx context.Context, items []client.ItemID) error {
	var latest *client.Verdict
	if o.current != nil {
		latest = o.current.Verdict
	}
	return o.client.Admit(ctx, latest, o.key, o.id, items)
}

func (o *ownVerdicts) Report(ctx context.Context, item client.ItemID, offset uint64) error {
	if o.current == nil {
		return nil // a report needs a verdict, and is made again
	}
	return o.current.ReportDamage(ctx, o.id, item, offset)
}

func (o *ownVerdicts) ReadAtAddress(ctx context.Context, item client.ItemID) (err error) {
	var address string
	if o.current != nil {
		address = o.current.row.URL
	} else if address, err = o.client.FoundingURL(ctx, o.id); err != nil {
		return err
	}
	_, _, err = o.reader.Challenge(ctx, fetch.Source{URL: address}, item, 1, 0, 1)
	return err
}
