package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// withheldPrefix begins the payee of a provider that a stolen key listed, in the epochs of the theft.
const withheldPrefix = "WITHHELD, listed by a stolen key: "

// Payees says who is to be paid for the epochs in which a stolen key had named the payees. No verdict
// ever changes, so their rows still have the thief's. It is safe for concurrent use.
type Payees struct {
	client *Client
	latest *Verdict
	undone []mesh.Undo
	stolen []mesh.StolenPayees
	mu     sync.Mutex
	after  map[uint64]*Table // the first verdict that adopted each undo, by its change, once it is needed
	adopts map[uint64]uint64 // the newest change of that verdict
}

// Payees reads from the latest verdict which thefts the archive has undone.
func (c *Client) Payees(ctx context.Context) (*Payees, error) {
	latest, err := c.Latest(ctx)
	if err != nil {
		return nil, err
	}
	charter, err := latest.announcedCharter(ctx, latest.head.After.Charter)
	if err != nil {
		return nil, err
	}
	authority, _ := charter.Authority()
	return &Payees{client: c, latest: latest, undone: authority.Undone, stolen: charter.StolenPayees(), after: map[uint64]*Table{}, adopts: map[uint64]uint64{}}, nil
}

// Correct gives each row of a verdict's table the payee that is to be paid.
func (p *Payees) Correct(ctx context.Context, v *Verdict, table *Table) (err error) {
	for i := 0; i < len(table.Providers) && len(p.undone) > 0 && err == nil; i++ {
		row := &table.Providers[i]
		row.Payee, err = p.of(ctx, v.Epoch, v.CatalogVersion(), row.ID, row.Payee)
	}
	if err != nil {
		return err
	}
	return p.correctFormer(ctx, table.FormerPayees)
}

// correctFormer does the same for the payees of late jobs, each by the last verdict that named it.
func (p *Payees) correctFormer(ctx context.Context, payees []FormerPayee) error {
	for i := range payees {
		former := &payees[i]
		if former.Share == 0 || len(p.undone) == 0 || former.Until < p.client.genesis.Schedule.First {
			continue
		}
		v, err := p.client.At(ctx, former.Until)
		if err != nil {
			return err
		}
		if former.Payee, err = p.of(ctx, v.Epoch, v.CatalogVersion(), former.Provider, former.Payee); err != nil {
			return err
		}
	}
	return nil
}

// of returns whom to pay for a provider, given its payee in the verdict of an epoch that adopts a change.
// If a stolen key had named that, it is the one that the undo lists. Earlier releases listed none, and their undos
// pay every epoch of the theft to the payee that they left the provider with.
func (p *Payees) of(ctx context.Context, epoch Epoch, change uint64, id ProviderID, payee string) (string, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, u := range p.undone {
		if change <= u.After || change >= u.Change {
			continue
		}
		_, listed := slices.BinarySearch(u.Listed, id)
		if i := slices.IndexFunc(p.stolen, func(s mesh.StolenPayees) bool { return s.Undo == u.Change }); i >= 0 && !listed {
			stretch, wasStolen := p.stolen[i].Find(id, change)
			if !wasStolen || stretch.Payee != "" {
				payee = cmp.Or(stretch.Payee, payee)
				continue
			}
		}
		table, err := p.tableAfter(ctx, epoch, u.Change)
		if err != nil {
			return "", fmt.Errorf("finding the payees that change %d has put back: %w", u.Change, err)
		}
		row := &table.Providers[id]
		if listed {
			return withheldPrefix + row.Name, nil
		}
		epoch, change, payee = table.Epoch, p.adopts[u.Change], cmp.Or(row.Payee, row.Name) // a later theft may have begun by then
	}
	return payee, nil
}

// tableAfter returns the table of the first verdict that adopts a change. That comes after an epoch.
func (p *Payees) tableAfter(ctx context.Context, before Epoch, change uint64) (*Table, error) {
	if table := p.after[change]; table != nil {
		return table, nil
	}
	first := p.latest
	for before+1 < first.Epoch {
		v, err := p.client.At(ctx, before+(first.Epoch-before)/2)
		if err != nil {
			return nil, err
		}
		if v.CatalogVersion() >= change {
			first = v
		} else {
			before = v.Epoch
		}
	}
	table, err := first.Table(ctx)
	if err == nil {
		p.after[change], p.adopts[change] = table, first.CatalogVersion()
	}
	return table, err
}
