package place

import (
	"context"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

const (
	lookupsAtOnce = 128
	// One name may take lookupTime, and all of them together allLookupsTime.
	lookupTime     = 3 * time.Second
	allLookupsTime = time.Minute
)

// findNetworks adds to c.networks the hosts of providers that it lacks. A name that
// cannot be looked up stands for its own network.
func (c *copier) findNetworks(ctx context.Context, providers []catalog.Provider) {
	var names []string
	for _, p := range providers {
		host := hostOf(p.URL)
		if _, known := c.networks[host]; known || p.Retired {
			continue
		}
		if address, err := netip.ParseAddr(host); err == nil {
			c.networks[host] = plan.Network(address)
		} else {
			c.networks[host], names = host, append(names, host)
		}
	}
	if c.Lookup == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, allLookupsTime)
	defer cancel()
	found := make([][]netip.Addr, len(names))
	var lookups errgroup.Group
	lookups.SetLimit(lookupsAtOnce)
	for i, name := range names {
		lookups.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, lookupTime)
			defer cancel()
			found[i], _ = c.Lookup(ctx, name)
			return nil
		})
	}
	_ = lookups.Wait()
	for i, addresses := range found {
		if len(addresses) > 0 { // the least address, so that the order of the answer does not matter
			c.networks[names[i]] = plan.Network(slices.MinFunc(addresses, netip.Addr.Compare))
		}
	}
}

func hostOf(address string) string {
	u, err := url.Parse(address)
	if err != nil {
		return address
	}
	return strings.TrimSuffix(strings.ToLower(u.Hostname()), ".")
}
