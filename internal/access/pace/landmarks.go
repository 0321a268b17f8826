package pace

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
)

// A scope is how far away an address is.
type scope int

const (
	machine scope = iota
	private
	public
)

func scopeOf(addr netip.Addr) scope {
	switch {
	case !addr.IsValid() || addr.IsLoopback():
		return machine
	case fetch.Permitted(addr, nil):
		return public
	}
	return private
}

func scopeOfHost(host string) scope {
	addr, err := netip.ParseAddr(host)
	switch {
	case err == nil:
		return scopeOf(addr)
	case host == "localhost":
		return machine
	case strings.Contains(host, "."):
		return public
	}
	return private
}

// Landmarks are servers that are meant to be always up. A daemon uses the auditors.
type Landmarks struct {
	hosts [][]landmark
	scope scope
}

type landmark struct{ host, port string }

var noLandmarks Landmarks

// NewLandmarks returns the servers of some http or https URLs. It leaves out any that are nearer than the others.
func NewLandmarks(urls ...string) *Landmarks {
	l, byHost := new(Landmarks), map[string][]landmark{}
	for _, text := range urls {
		if u, err := url.Parse(text); err == nil && u.Hostname() != "" {
			host := u.Hostname()
			byHost[host] = append(byHost[host], landmark{host, cmp.Or(u.Port(), u.Scheme)})
			l.scope = max(l.scope, scopeOfHost(host))
		}
	}
	for host, servers := range byHost {
		if scopeOfHost(host) == l.scope {
			l.hosts = append(l.hosts, servers)
		}
	}
	return l
}

// sample draws n landmarks, on as many different hosts as there are.
func (l *Landmarks) sample(n int) (drawn []landmark) {
	for order := rand.Perm(len(l.hosts)); len(drawn) < n && len(order) > 0; {
		servers := l.hosts[order[len(drawn)%len(order)]]
		drawn = append(drawn, servers[rand.IntN(len(servers))])
	}
	return slices.Compact(drawn)
}
