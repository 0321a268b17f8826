package place

import (
	"maps"
	"net/netip"
	"strings"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
)

// aliasesFile has the aliases as of the last lookups, for the commands that make none.
const aliasesFile = "aliases.json"

// aliases gives, for each provider's address whose name leads to the IP address at which another is listed, that other's address.
// Two names for one IP address are no alias, since one server often has a store for each, as with buckets.
// An alias counts only for a store that gives no ID, such as a stock one that the first two releases filled.
type aliases map[string]string

func readAliases(a *archive.Archive) (known aliases) {
	_, _ = a.ReadNote(aliasesFile, &known) // the next lookups mend a damaged note
	return known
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
		c.takeUpSharing()
	}
}
