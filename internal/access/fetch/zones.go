package fetch

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"strings"
	"time"

	"golang.org/x/net/publicsuffix"
)

// Zone returns the domain in which an auditor tests its resolver before a read at a URL counts. It sends no query.
//
// That is the host's top-level domain, in which a public name's owner has no say. There is none, and so no test,
// for a literal address, a name in the hosts file, or a name with no dot.
func Zone(url string) string {
	place, err := ParsePlace(url)
	if err != nil || !place.Named() {
		return ""
	}
	host := canonical(place.host)
	dot := strings.LastIndexByte(host, '.')
	if dot < 0 || inHostsFile(place.host) {
		return ""
	}
	return host[dot+1:]
}

// HasPrivateName reports whether a URL's host is a name that the public DNS cannot have, such as "nas" or "nas.lan".
// An auditor cannot tell the death of such a provider from a fault of its own resolver.
func HasPrivateName(url string) bool {
	place, err := ParsePlace(url)
	if err != nil || !place.Named() {
		return false
	}
	host := canonical(place.host)
	// The list also has companies' domains, such as those of dynamic DNS. They have a dot.
	suffix, public := publicsuffix.PublicSuffix(host)
	public = public || strings.Contains(suffix, ".")
	return !public || !strings.Contains(host, ".") || strings.HasSuffix(host, ".arpa")
}

func canonical(host string) string { return strings.ToLower(strings.TrimSuffix(host, ".")) }

// inHostsFile asks a resolver that can reach no name server.
func inHostsFile(host string) bool {
	offline := net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }}
	addrs, _ := offline.LookupNetIP(context.Background(), "ip", Absolute(host))
	return len(addrs) > 0
}

// ResolverWorks reports whether a name server answers, within the given time, for a random name in a zone.
// No cache has that name, and "no such name" is an answer.
func (f *Fetcher) ResolverWorks(ctx context.Context, zone string, within time.Duration) bool {
	_, err := f.dialer.names.insist(ctx, strings.ToLower(rand.Text())+"."+zone, time.Now().Add(within))
	dns, failed := errors.AsType[*net.DNSError](err)
	return err == nil || failed && dns.IsNotFound
}
