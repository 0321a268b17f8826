package fetch

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/net/publicsuffix"
)

// This file has what an auditor needs to test its own network. Package link decides by the results.

// Probe opens a connection to host:port the way a read does, with the same guard and
// sources. It makes one try, which must succeed within the given time.
//
// It tests connections and not the resolver, so a name that
// cannot be looked up is tried at the addresses that it last had.
func (f *Fetcher) Probe(ctx context.Context, address string, within time.Duration) (net.Conn, error) {
	host, port, err := splitAddress(ctx, address)
	if err != nil {
		return nil, err
	}
	d := f.dialer
	addrs, err := d.names.lookup(ctx, host, time.Now().Add(within))
	if err != nil {
		if addrs = d.names.lastKnown(host); addrs == nil {
			return nil, err
		}
	}
	targets, deadline := d.permitted(addrs, port), time.Now().Add(within)
	if len(targets) == 0 {
		return nil, fmt.Errorf("%s: %w", host, ErrForbidden)
	}
	return first(ctx, len(targets), f.config.Timeout/headStarts, false, func(ctx context.Context, i int) (net.Conn, error) {
		conn, err := d.attempt(ctx, targets[i], deadline)
		if errors.Is(err, errNoSource) { // the sources are for providers, and an auditor may have only IPv6
			return connect(ctx, netip.AddrPort{}, targets[i], deadline)
		}
		return conn, err
	})
}

// ZoneOf returns the DNS zone in which Resolves can test the way to a URL's name. For a public
// name that is its top-level domain, which its owner has no say in. For a private
// name it is the parent domain, since no server may know of the top-level one.
// A name with no dot is in the search domain that the resolver tries first.
//
// It returns "" for a literal address, a name in the hosts file, and a name with no dot that
// is first tried as it is. A resolver that knows such names may fail for every other one.
// It sends no query.
func ZoneOf(url string) string { return zoneOf(url, firstQuery) }

func zoneOf(url string, firstQuery func(host string) string) string {
	place, err := ParsePlace(url)
	if err != nil || !place.Named() {
		return ""
	}
	host := strings.ToLower(strings.TrimSuffix(firstQuery(place.host), "."))
	_, parent, _ := strings.Cut(host, ".")
	if !strings.Contains(place.host, ".") { // the auditor chose that domain, and may reach no other
		return parent
	}
	// The list also has companies' domains, such as those of dynamic DNS. They have a dot.
	if suffix, public := publicsuffix.PublicSuffix(host); public || strings.Contains(suffix, ".") {
		return parent[strings.LastIndexByte(parent, '.')+1:]
	}
	return parent
}

// firstQuery returns the name that a lookup of host would first send to a name server,
// or "" if the hosts file has it. It asks a resolver that can reach no name server.
func firstQuery(host string) string {
	var first atomic.Pointer[string]
	offline := net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		if first.Load() != nil {
			return nil, net.ErrClosed
		}
		conn, _ := net.Pipe()
		return queryTrap{conn, &first}, nil
	}}
	if addrs, _ := offline.LookupNetIP(context.Background(), "ip", Absolute(host)); len(addrs) > 0 || first.Load() == nil {
		return ""
	}
	return *first.Load()
}

// queryTrap is a stream that notes the name in the first query, and sends nothing.
type queryTrap struct {
	net.Conn
	first *atomic.Pointer[string]
}

func (t queryTrap) Write(p []byte) (int, error) {
	var query dnsmessage.Message
	if len(p) > lengthBytes && query.Unpack(p[lengthBytes:]) == nil && len(query.Questions) > 0 {
		name := query.Questions[0].Name.String()
		t.first.CompareAndSwap(nil, &name)
	}
	return 0, net.ErrClosed
}

// Resolves reports whether a name server answers for a random name in a zone within
// the given time. No cache has that name, and "no such name" is an answer.
func (f *Fetcher) Resolves(ctx context.Context, zone string, within time.Duration) bool {
	_, err := f.dialer.names.insist(ctx, strings.ToLower(rand.Text())+"."+zone, time.Now().Add(within))
	dns, failed := errors.AsType[*net.DNSError](err)
	return err == nil || failed && dns.IsNotFound
}
