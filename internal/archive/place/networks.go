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

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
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

// A locator finds the network of each provider's host.
type locator struct {
	how     *transfer.Copying
	archive *archive.Archive
	// resolved is told the addresses that each round of lookups has found.
	resolved func(map[string][]netip.Addr)
	// looksUpAll makes it renew networksFile. Repair does, so that other commands need not.
	looksUpAll bool
	byHost     map[string]string
}

// find adds to l.byHost the hosts of providers that it lacks. A name that
// cannot be looked up stands for its own network.
func (l *locator) find(ctx context.Context, providers []catalog.Provider) {
	var names []string
	for _, p := range providers {
		host := relayed.OwnHost(p.URL)
		if _, known := l.byHost[host]; known || p.Retired || host == "" {
			continue
		}
		if address, err := netip.ParseAddr(host); err == nil {
			l.byHost[host] = mesh.Network(address).String()
		} else {
			l.byHost[host], names = host, append(names, host)
		}
	}
	if l.how.Lookup == nil {
		return
	}
	if len(names) <= lookupsAtOnce {
		maps.Copy(l.byHost, l.lookUp(ctx, names))
	} else {
		maps.Copy(l.byHost, l.lookUpMany(ctx, names))
	}
}

// notedNetworks is the content of networksFile.
type notedNetworks struct {
	Since    time.Time         `json:"since"`    // of the oldest lookup
	Networks map[string]string `json:"networks"` // by name
}

// lookUpMany is lookUp for the names that networksFile lacks, or for all if l.looksUpAll. It adds their networks to that file.
func (l *locator) lookUpMany(ctx context.Context, names []string) map[string]string {
	var noted notedNetworks
	found, _ := l.archive.ReadNote(networksFile, &noted) // a damaged cache is made anew
	networks := map[string]string{}
	maps.Copy(networks, noted.Networks) // an old answer is better than none
	if now := l.archive.Now(); l.looksUpAll || !found || noted.Networks == nil || now.Sub(noted.Since).Abs() > networksLast {
		noted = notedNetworks{now, map[string]string{}}
	}
	fresh := l.lookUp(ctx, slices.DeleteFunc(names, func(name string) bool { return noted.Networks[name] != "" }))
	if maps.Copy(noted.Networks, fresh); len(fresh) > 0 && !l.how.DryRun {
		_ = l.archive.WriteNote(networksFile, noted) // otherwise the next command looks them up again
	}
	maps.Copy(networks, noted.Networks)
	return networks
}

// lookUp returns each name's network, or the name itself if that has no address. It leaves out those that got no answer.
func (l *locator) lookUp(ctx context.Context, names []string) map[string]string {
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
			addresses, err := l.how.Lookup(brief, name)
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
	l.resolved(resolved)
	return networks
}

// Unanswered reports whether a lookup failed for want of an answer. That says nothing about the name, so it must not be cached.
func Unanswered(err error) bool {
	lookup, ok := errors.AsType[*net.DNSError](err)
	return ok && !lookup.IsNotFound
}

// whereIs returns a provider's network, and its relays if only those reach it. The network of such a provider
// is the one that its requests come from. One that has sent no request counts as its own network.
func (l *locator) whereIs(p catalog.Provider, requestsFrom map[mesh.ProviderID]netip.Prefix) (network string, relays []string) {
	if host := relayed.OwnHost(p.URL); host != "" {
		return l.byHost[host], nil
	}
	if noted := requestsFrom[p.ID]; noted.IsValid() {
		return noted.String(), relayed.Relays(p.URL)
	}
	return relayed.Home(p.URL), relayed.Relays(p.URL)
}
