package pace

import (
	"cmp"
	"net"
	"net/netip"
	"net/url"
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
	addresses []string // host:port
	scope     scope    // of the farthest
}

var noLandmarks Landmarks

// NewLandmarks returns the servers of some http or https URLs.
func NewLandmarks(urls ...string) *Landmarks {
	l := new(Landmarks)
	for _, text := range urls {
		if u, err := url.Parse(text); err == nil && u.Hostname() != "" {
			l.addresses = append(l.addresses, net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), u.Scheme)))
			l.scope = max(l.scope, scopeOfHost(u.Hostname()))
		}
	}
	return l
}
