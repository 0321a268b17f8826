package place

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/access/line"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
)

// probeIdle gives up on the providers that hold nothing and stay silent when called. No
// verdict can tell that such a one is dead, and being emptiest they are chosen first, so
// each would otherwise cost a timeout in turn. One that refuses at once costs no time.
func (c *copier) probeIdle(ctx context.Context) {
	if c.probed || c.DryRun || len(c.health.Providers) == 0 {
		return
	}
	c.probed = true
	idle, holders := map[string][]*seat{}, []string(nil)
	for _, s := range c.pool.seats {
		if s.used == 0 {
			idle[s.URL] = append(idle[s.URL], s)
		} else {
			holders = append(holders, s.URL)
		}
	}
	mute := func(ctx context.Context, url string) bool { return transfer.Silence(ctx, c.uploader.HTTP, url) != nil }
	absent := line.Absent(ctx, slices.Collect(maps.Keys(idle)), holders, mute)
	c.pool.mu.Lock()
	defer c.pool.mu.Unlock()
	for _, url := range absent {
		for _, s := range idle[url] {
			c.pool.strikeOut(s, errors.New("it holds nothing, and does not answer"))
		}
	}
}
