package place

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/line"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	probesAtOnce = 32
	probeTime    = 10 * time.Second
	probeBytes   = 1 << 10
)

// probeIdle gives up on the providers that hold nothing and stay silent when called. No
// verdict can tell that such a one is dead, so each would otherwise cost a timeout in turn.
// One that refuses at once costs no time.
func (c *copier) probeIdle(ctx context.Context) {
	if c.probed || c.DryRun || len(c.health.Load().Providers) == 0 {
		return
	}
	c.probed = true
	idle, holders := c.byURL(c.pool.idle), []string(nil)
	for _, id := range c.pool.inUse {
		holders = append(holders, c.provider(id).URL)
	}
	mute := func(ctx context.Context, url string) bool {
		limit := c.pool.callTime
		if c.Silent.Has(url) { // an earlier step has waited for it
			limit = c.pool.quietAfter()
		}
		return c.isMute(ctx, url, limit)
	}
	absent := line.Absent(ctx, slices.Collect(maps.Keys(idle)), holders, mute)
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	for _, url := range absent {
		c.Silent.Note(url)
		for _, id := range idle[url] {
			c.pool.strikeOut(id, errors.New("it holds nothing, and does not answer"))
		}
	}
}

// answering returns those of some providers whose servers are up.
func (c *copier) answering(ctx context.Context, providers []mesh.ProviderID) []mesh.ProviderID {
	return passingProbe(ctx, providers, func(ctx context.Context, id mesh.ProviderID) bool {
		req, err := http.NewRequestWithContext(ctx, http.MethodHead, c.provider(id).URL, nil)
		if err != nil {
			return false
		}
		resp, err := c.uploader.HTTP.Do(req)
		if err != nil {
			return false
		}
		defer resp.Body.Close()
		return resp.StatusCode < http.StatusInternalServerError
	})
}

// Unreachable returns those of some providers from which the archive cannot read the start of
// a copy. A disputed failure may be slander, so the archive looks for itself before it adds copies.
func Unreachable(ctx context.Context, a *archive.Archive, fetcher *fetch.Fetcher, providers []mesh.ProviderID, h *health.Health) (map[mesh.ProviderID]bool, error) {
	reader, err := transfer.NewReader(a, fetcher, nil)
	if err != nil {
		return nil, err
	}
	samples := map[mesh.ProviderID]catalog.Placement{}
	for _, id := range providers {
		if sample, found, err := copyToProbe(a.Version, id, h); err != nil {
			return nil, err
		} else if found {
			samples[id] = sample
		}
	}
	unreachable := map[mesh.ProviderID]bool{}
	for _, id := range passingProbe(ctx, slices.Collect(maps.Keys(samples)), func(ctx context.Context, id mesh.ProviderID) bool {
		s := samples[id]
		_, err := reader.Verify(ctx, &reader.Version.Providers()[id], s.Item, s.Size, 0, min(s.Size, probeBytes))
		return err != nil
	}) {
		unreachable[id] = true
	}
	return unreachable, ctx.Err()
}

// copyToProbe returns one of a provider's copies that the verdict has nothing against, or else any. It changes with the epoch.
func copyToProbe(v *catalog.Version, p mesh.ProviderID, h *health.Health) (sample catalog.Placement, found bool, err error) {
	held, err := v.Holdings(p, h.Epoch)
	for k := uint64(0); k < held.Placements && !found && err == nil; k++ {
		sample, err = v.Nth(p, h.Epoch, (uint64(h.Epoch)+k)%held.Placements)
		placed := health.Placed{Item: sample.Item, Provider: p}
		found = !h.Lost[placed] && !h.Claimed[placed] && h.Unavailable[placed] == 0
	}
	return sample, held.Placements > 0, err
}

// passingProbe returns the providers for which probe reports true, by rising ID. Each call has probeTime.
func passingProbe(ctx context.Context, providers []mesh.ProviderID, probe func(context.Context, mesh.ProviderID) bool) (passing []mesh.ProviderID) {
	var mu sync.Mutex
	var probes errgroup.Group
	probes.SetLimit(probesAtOnce)
	for _, id := range providers {
		probes.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, probeTime)
			defer cancel()
			if probe(ctx, id) {
				mu.Lock()
				defer mu.Unlock()
				passing = append(passing, id)
			}
			return nil
		})
	}
	_ = probes.Wait()
	slices.Sort(passing)
	return passing
}
