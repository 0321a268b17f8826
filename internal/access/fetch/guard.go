package fetch

import (
	"fmt"
	"net/netip"
	"slices"
)

// Loopback allows providers on this machine, for demos and tests.
var Loopback = prefixes("127.0.0.0/8", "::1/128")

// Anywhere turns the guard off, for an address that the user typed.
var Anywhere = prefixes("0.0.0.0/0", "::/0")

// public is all that the Internet routes. Every other IPv6 address is local,
// reserved, or a wrapping of some IPv4 address.
var public = prefixes("0.0.0.0/0", "2000::/3")

// internal lists what netip counts as global unicast though it is not public.
var internal = prefixes(
	"0.0.0.0/8",        // this network
	"100.64.0.0/10",    // carrier NAT, overlay networks, some clouds' own services
	"161.26.0.0/16",    // IBM Cloud's services for its own machines
	"166.8.0.0/14",     // likewise
	"168.63.129.16/32", // Azure's endpoint for a machine's host
	"192.0.0.0/24",     // protocol assignments
	"192.88.99.0/24",   // 6to4 relays
	"198.18.0.0/15",    // benchmarking
	"240.0.0.0/4",      // reserved
	"2001::/23",        // protocol assignments, and Teredo, which wraps any IPv4 address
	"2002::/16",        // 6to4, likewise
)

// nat64 addresses end in the IPv4 address that they reach.
var nat64 = netip.MustParsePrefix("64:ff9b::/96")

// ParseAllow reads networks for Config.Allow, such as "10.0.0.0/8".
func ParseAllow(networks []string) ([]netip.Prefix, error) {
	var allow []netip.Prefix
	for _, network := range networks {
		prefix, err := netip.ParsePrefix(network)
		if err != nil {
			return nil, fmt.Errorf("allowed network %q: want a form like 10.0.0.0/8", network)
		}
		allow = append(allow, prefix)
	}
	return allow, nil
}

func prefixes(networks ...string) []netip.Prefix {
	list, err := ParseAllow(networks)
	if err != nil {
		panic(err)
	}
	return list
}

// Permitted reports whether addr is public, or in a network of allow.
func Permitted(addr netip.Addr, allow []netip.Prefix) bool {
	addr = addr.Unmap().WithZone("")
	if nat64.Contains(addr) {
		addr = netip.AddrFrom4([4]byte(addr.AsSlice()[12:]))
	}
	holds := func(p netip.Prefix) bool { return p.Contains(addr) }
	return slices.ContainsFunc(allow, holds) ||
		addr.IsGlobalUnicast() && !addr.IsPrivate() && slices.ContainsFunc(public, holds) && !slices.ContainsFunc(internal, holds)
}
