package place

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh"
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
		host := relayed.OwnHost(p.URL)
		if _, known := c.networks[host]; known || p.Retired || host == "" {
			continue
		}
		if address, err := netip.ParseAddr(host); err == nil {
			c.networks[host] = mesh.Network(address).String()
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
			c.networks[names[i]] = mesh.Network(slices.MinFunc(addresses, netip.Addr.Compare)).String()
		}
	}
}

// whereIs returns a provider's network, and its relays if only those reach it. The network of
// such a provider is the one that its requests come from. If it has made none, it has one to itself.
func (c *copier) whereIs(p catalog.Provider) (network string, relays []string) {
	if host := relayed.OwnHost(p.URL); host != "" {
		return c.networks[host], nil
	}
	if noted := c.members.networks[p.ID]; noted.IsValid() {
		return noted.String(), relayed.Relays(p.URL)
	}
	return relayed.Home(p.URL), relayed.Relays(p.URL)
}
