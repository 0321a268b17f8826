package archive

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/format/relayed"
)

const (
	lookupsAtOnce = 32
	// All lookups together get lookupTime, and lookupShare more for each record. The archive may be offline.
	lookupTime  = 2 * time.Second
	lookupShare = 5 * time.Millisecond
)

// A Resolver looks up names, as net.Resolver does.
type Resolver interface {
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// CheckProviderNames refuses the providers whose names have only IPv6 addresses, since auditors would fail
// them. A name that cannot be looked up here passes, and so does a provider that has relays.
func CheckProviderNames(ctx context.Context, resolver Resolver, records []Record) error {
	ctx, cancel := context.WithTimeout(ctx, lookupTime+time.Duration(len(records))*lookupShare)
	defer cancel()
	refusals := make([]error, len(records))
	var lookups errgroup.Group
	lookups.SetLimit(lookupsAtOnce)
	for i, r := range records {
		u, err := url.Parse(r.URL)
		if _, literal := literalHost(r.URL); r.Role != RoleProvider || err != nil || u.Host == "" || literal || len(relayed.Relays(r.URL)) > 0 {
			continue
		}
		lookups.Go(func() error {
			if hasOnlyIPv6(ctx, resolver, u.Hostname()) {
				refusals[i] = fmt.Errorf("provider %s: %s has only IPv6 addresses, and a provider must be reachable over IPv4; "+
					"give the name an IPv4 address, or let its daemon use relays", r.Name, u.Hostname())
			}
			return nil
		})
	}
	return errors.Join(lookups.Wait(), errors.Join(refusals...))
}

// hasOnlyIPv6 asks for each family apart, so that a failed query for IPv4 is not taken for a denial.
func hasOnlyIPv6(ctx context.Context, resolver Resolver, host string) bool {
	_, err := resolver.LookupNetIP(ctx, "ip4", host)
	dns, _ := errors.AsType[*net.DNSError](err)
	if denied := dns != nil && dns.IsNotFound || errors.As(err, new(*net.AddrError)); !denied { // the hosts file gives the second
		return false
	}
	addrs, _ := resolver.LookupNetIP(ctx, "ip6", host) // with none, nothing is known
	return len(addrs) > 0
}
