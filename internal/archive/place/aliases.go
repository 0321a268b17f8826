package place

import (
	"cmp"
	"maps"
	"net/netip"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// aliasesFile has the aliases as of the last lookups, for the commands that make none.
const aliasesFile = "aliases.json"

// aliases gives, for each provider's address whose name leads to the IP address at which another is listed, that other's address.
// Two names for one IP address are no alias, since one server often has a store for each, as with buckets.
type aliases map[string]string

func readAliases(a *archive.Archive) (known aliases) {
	_, _ = a.ReadNote(aliasesFile, &known) // the next lookups mend a damaged note
	return known
}

// sharedAddresses finds the providers that are listed at one address, as when a volunteer has joined again with a new key.
func sharedAddresses(v *catalog.Version, known aliases) health.SharedAddresses {
	at, shared := map[string][]mesh.ProviderID{}, health.SharedAddresses{}
	for _, p := range v.Providers() {
		if !p.Retired {
			address := archive.AddressOf(p.URL)
			address = cmp.Or(known[address], address)
			at[address] = append(at[address], p.ID)
		}
	}
	for _, providers := range at {
		for _, p := range providers {
			if len(providers) > 1 {
				shared[p] = providers
			}
		}
	}
	return shared
}

// noteAliases takes up the addresses that some names have. A name that has none just now keeps its alias.
func (c *copier) noteAliases(resolved map[string][]netip.Addr) {
	if len(resolved) == 0 || c.DryRun {
		return
	}
	listed := map[string]string{} // the host of each address
	for _, p := range c.known {
		if !p.Retired {
			listed[archive.AddressOf(p.URL)] = relayed.OwnHost(p.URL)
		}
	}
	before, now := readAliases(c.archive), aliases{}
	for address, host := range listed {
		if len(resolved[host]) == 0 && before[address] != "" {
			now[address] = before[address]
		}
		_, portAndPath, _ := strings.Cut(address, ":")
		for _, ip := range resolved[host] {
			if literal := ip.Unmap().String() + ":" + portAndPath; listed[literal] != "" {
				now[address] = literal
			}
		}
	}
	if !maps.Equal(before, now) && c.archive.WriteNote(aliasesFile, now) == nil {
		h := WithOwnKnowledge(c.archive, c.health.Load())
		c.health.Store(h)
		c.members.addresses = h.SharedAddresses
	}
}
