package place

import (
	"context"
	"errors"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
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
	// networksFile caches the lookups for networksLast, if there are more than lookupsAtOnce.
	networksFile = "networks.json"
	networksLast = 24 * time.Hour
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
	if len(names) <= lookupsAtOnce {
		maps.Copy(c.networks, c.lookUp(ctx, names))
	} else {
		maps.Copy(c.networks, c.lookUpMany(ctx, names))
	}
}

// notedNetworks is the content of networksFile.
type notedNetworks struct {
	Since    time.Time         `json:"since"`    // of the oldest lookup
	Networks map[string]string `json:"networks"` // by name
}

// lookUpMany is lookUp for the names that networksFile lacks, or for all if c.looksUpAll. It adds their networks to that file.
func (c *copier) lookUpMany(ctx context.Context, names []string) map[string]string {
	var noted notedNetworks
	found, _ := c.archive.ReadNote(networksFile, &noted) // a damaged cache is made anew
	networks := map[string]string{}
	maps.Copy(networks, noted.Networks) // an old answer is better than none
	if now := c.archive.Now(); c.looksUpAll || !found || noted.Networks == nil || now.Sub(noted.Since).Abs() > networksLast {
		noted = notedNetworks{now, map[string]string{}}
	}
	fresh := c.lookUp(ctx, slices.DeleteFunc(names, func(name string) bool { return noted.Networks[name] != "" }))
	if maps.Copy(noted.Networks, fresh); len(fresh) > 0 && !c.DryRun {
		_ = c.archive.WriteNote(networksFile, noted) // otherwise the next command looks them up again
	}
	maps.Copy(networks, noted.Networks)
	return networks
}

// lookUp returns each name's network, or the name itself if that has no address. It leaves out those that got no answer.
func (c *copier) lookUp(ctx context.Context, names []string) map[string]string {
	ctx, cancel := context.WithTimeout(ctx, allLookupsTime)
	defer cancel()
	var mu sync.Mutex
	networks, resolved := make(map[string]string, len(names)), make(map[string][]netip.Addr, len(names))
	var lookups errgroup.Group
	lookups.SetLimit(lookupsAtOnce)
	for _, name := range names {
		lookups.Go(func() error {
			brief, cancel := context.WithTimeout(ctx, lookupTime)
			defer cancel()
			addresses, err := c.Lookup(brief, name)
			mu.Lock()
			defer mu.Unlock()
			if resolved[name] = addresses; len(addresses) > 0 { // the least address, so that the order of the answer does not matter
				networks[name] = mesh.Network(slices.MinFunc(addresses, netip.Addr.Compare)).String()
			} else if brief.Err() == nil && !Unanswered(err) {
				networks[name] = name
			}
			return nil
		})
	}
	_ = lookups.Wait()
	c.noteAliases(resolved)
	return networks
}

// Unanswered reports whether a lookup failed for want of an answer. That says nothing about the name, so it must not be cached.
func Unanswered(err error) bool {
	lookup, ok := errors.AsType[*net.DNSError](err)
	return ok && !lookup.IsNotFound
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
