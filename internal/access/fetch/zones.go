package fetch

import (
	"context"
	"maps"
	"net"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/net/publicsuffix"

	"github.com/auditmesh/auditmesh/internal/format/relayed"
)

// These two zones stand for names that have no domain which is safe to test. No domain has a space.
const (
	privateZone = "private domains"
	bareZone    = "no domain"
)

// Zones says where an auditor tests its resolver for each provider. See ResolverTest.
type Zones struct {
	site  string   // the private domain that most providers share, or ""
	names []string // the mesh's private domains as "*.domain", and its names with no dot
	// domains has the providers' private domains as "*.domain", if together they hold most providers and none does alone.
	domains []string
	nearest []string // the private domains that hold a provider or a relay, as "*.domain"
}

// NewZones takes the URLs of a mesh's providers, and the host:port of its auditors.
func NewZones(providers, peers []string) *Zones {
	z, names, members := new(Zones), map[string]bool{}, map[string]int{}
	nearest := map[string]bool{}
	for _, url := range providers {
		if domain := addPrivateNames(names, url); domain != "" {
			members[domain]++
			nearest["*."+domain] = true
		}
		for _, relay := range relayed.Relays(url) {
			if domain := addPrivateNames(names, "http://"+relay); domain != "" {
				nearest["*."+domain] = true
			}
		}
	}
	for _, address := range peers {
		addPrivateNames(names, "http://"+address)
	}
	private := 0
	for domain, n := range members {
		private += n
		if n > 1 && 2*n > len(providers) {
			z.site = domain
		}
	}
	if z.site == "" && len(members) > 1 && 2*private > len(providers) {
		for _, domain := range slices.Sorted(maps.Keys(members)) {
			z.domains = append(z.domains, "*."+domain)
		}
	}
	z.names, z.nearest = slices.Sorted(maps.Keys(names)), slices.Sorted(maps.Keys(nearest))
	return z
}

// addPrivateNames adds a URL's host if it has no dot, or else every private domain above it.
// It returns the nearest such domain.
func addPrivateNames(names map[string]bool, url string) string {
	place, err := ParsePlace(url)
	if err != nil || !place.Named() {
		return ""
	}
	host := canonical(place.host)
	if parentOf(host) == "" {
		names[host] = true
		return ""
	}
	if isPublic(host) {
		return ""
	}
	for domain := parentOf(host); domain != ""; domain = parentOf(domain) {
		names["*."+domain] = true
	}
	return parentOf(host)
}

// Of returns the zone whose test decides whether reads at a URL count. It sends no query.
//
//   - A literal address, or a name in the hosts file, has none: "".
//   - A public name has its top-level domain, which its owner has no say in.
//   - A name with no dot has the search domain that is tried first, or else bareZone.
//   - A private name has privateZone, since its provider may serve every domain above it. But a
//     domain that most providers share is tested itself: losing it affects most of an auditor's reads.
func (z *Zones) Of(url string) string { return z.of(url, firstQuery) }

func (z *Zones) of(url string, firstQuery func(host string) string) string {
	place, err := ParsePlace(url)
	if err != nil || !place.Named() {
		return ""
	}
	host := canonical(firstQuery(place.host))
	switch parent := parentOf(host); {
	case host == "":
		return ""
	case parent == "":
		return bareZone
	case !strings.Contains(place.host, "."): // the auditor chose that domain, and may reach no other
		return parent
	case isPublic(host):
		return parent[strings.LastIndexByte(parent, '.')+1:]
	case parent == z.site:
		return parent
	}
	return privateZone
}

func canonical(host string) string { return strings.ToLower(strings.TrimSuffix(host, ".")) }

func parentOf(host string) string {
	_, parent, _ := strings.Cut(host, ".")
	return parent
}

func isPublic(host string) bool {
	// The list also has companies' domains, such as those of dynamic DNS. They have a dot.
	suffix, public := publicsuffix.PublicSuffix(host)
	return public || strings.Contains(suffix, ".")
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
