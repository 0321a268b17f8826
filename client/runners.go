package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// maxFetchers is how many providers that would have to fetch a job's input are tried.
	maxFetchers = 6
	// fewFetchers is the number below which the holders of the input's shards are not enough to choose from.
	fewFetchers = 3
)

// runners returns the providers to send a job to, best first. The holders of whole copies lead, since they
// have the input. If it lies in stripes, any provider that takes jobs can fetch it.
func (c *Client) runners(ctx context.Context, v *Verdict, item *Item, rank ranking, avoid []ProviderID) ([]*Provider, error) {
	var runners []*Provider
	avoided := false
	add := func(to []*Provider, p *Provider) []*Provider {
		listed := func(other *Provider) bool { return other.ID == p.ID }
		if !p.TakesJobs() || slices.ContainsFunc(runners, listed) {
			return to
		} else if slices.Contains(avoid, p.ID) {
			avoided = true
			return to
		}
		return append(to, p)
	}
	for _, h := range rank.order(item.Passing()) {
		runners = add(runners, &h.Provider)
	}
	if len(item.Layouts) > 0 {
		fetchers, err := c.fetchers(ctx, v, item, rank, add)
		if err != nil && len(runners)+len(fetchers) == 0 {
			return nil, err
		}
		runners = append(runners, fetchers...)
	}
	switch {
	case len(runners) > 0:
		return runners, nil
	case avoided:
		return nil, fmt.Errorf("item %s has %w that takes jobs in verdict %d, apart from those that the job must avoid%s", item.ID, ErrNoHolder, v.Epoch, statuses(item))
	case len(item.Layouts) > 0:
		return nil, fmt.Errorf("item %s has %w that takes jobs in verdict %d, and no other provider does", item.ID, ErrNoHolder, v.Epoch)
	}
	return nil, fmt.Errorf("item %s has %w that takes jobs in verdict %d%s", item.ID, ErrNoHolder, v.Epoch, statuses(item))
}

// runnersFor is runners for any job. One with no input, or none whose holders can take it, goes to other providers.
func (c *Client) runnersFor(ctx context.Context, j *preparedJob, rank ranking) (runners []*Provider, err error) {
	if j.NoInput {
		err = fmt.Errorf("verdict %d has %w that takes jobs, or only those that the job must avoid", j.verdict.Epoch, ErrNoHolder)
	} else if runners, err = c.runners(ctx, j.verdict, j.item, rank, j.Avoid); !errors.Is(err, ErrNoHolder) {
		return runners, err
	}
	runners, unlisted := c.substitutes(ctx, j, rank, nil)
	if len(runners) == 0 {
		return nil, cmp.Or(unlisted, err)
	}
	return runners, nil
}

// substitutes returns providers that would have to fetch the input from its whole copies, apart from those already tried.
// Finding them takes the verdict's whole table, so a job asks only when it needs them.
func (c *Client) substitutes(ctx context.Context, j *preparedJob, rank ranking, tried []*Provider) ([]*Provider, error) {
	if !j.NoInput && (!j.order.Tagged || len(j.item.Layouts) > 0 || len(j.item.Passing()) == 0) {
		return nil, nil
	}
	return c.fetchers(ctx, j.verdict, j.item, rank, func(to []*Provider, p *Provider) []*Provider {
		if slices.Contains(j.Avoid, p.ID) || slices.ContainsFunc(tried, func(other *Provider) bool { return other.ID == p.ID }) {
			return to
		}
		return append(to, p)
	})
}

// fetchers returns some providers that add accepts. Their order depends on the item, so that its jobs keep meeting the same
// caches. They are holders of its shards if enough of those will do, since any others take the verdict's whole table.
func (c *Client) fetchers(ctx context.Context, v *Verdict, item *Item, rank ranking, add func([]*Provider, *Provider) []*Provider) (found []*Provider, err error) {
	for _, layout := range item.Layouts[:min(len(item.Layouts), 1)] {
		if s, err := v.Stripe(ctx, layout[0].Stripe); err == nil {
			for _, shard := range s.Shards {
				for i := range shard.Holders {
					found = add(found, &shard.Holders[i].Provider)
				}
			}
		}
	}
	doubt := func(p *Provider) int { return int(rank.tier(Holder{Provider: *p, Status: CopyPassing})) }
	if ready := slices.DeleteFunc(slices.Clone(found), func(p *Provider) bool { return doubt(p) > 0 }); len(ready) < fewFetchers {
		var all []Provider
		all, err = c.jobTakers.of(ctx, v)
		for i := range all {
			found = add(found, &all[i])
		}
	}
	lots := make(map[ProviderID]Hash, len(found))
	for _, p := range found {
		lots[p.ID] = mesh.Sum("job runner", item.ID[:], binary.BigEndian.AppendUint32(nil, uint32(p.ID)))
	}
	slices.SortFunc(found, func(p, q *Provider) int {
		a, b := lots[p.ID], lots[q.ID]
		return cmp.Or(cmp.Compare(doubt(p), doubt(q)), bytes.Compare(a[:], b[:]))
	})
	found = slices.CompactFunc(found, func(p, q *Provider) bool { return p.ID == q.ID })
	return found[:min(len(found), maxFetchers)], err
}

// jobTakers keeps the providers that take jobs, of the last verdict that it was asked about.
type jobTakers struct {
	mu      sync.Mutex
	verdict Hash
	rows    []Provider
}

func (t *jobTakers) of(ctx context.Context, v *Verdict) ([]Provider, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.verdict == v.Root {
		return t.rows, nil
	}
	table, err := v.client.pool.Sections(ctx, v.Epoch, v.Root, func(name verdict.SectionName) bool { return name == verdict.Providers })
	if err != nil {
		return nil, err
	}
	rows, err := table.ProviderRowsOver(nil)
	if err != nil {
		return nil, err
	}
	t.verdict, t.rows = v.Root, slices.Clone(slices.DeleteFunc(rows, func(p Provider) bool { return !p.TakesJobs() }))
	return t.rows, nil
}
