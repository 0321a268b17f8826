package fetch

import (
	"cmp"
	"context"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// Place is a provider's URL taken apart, for a caller that reaches it by other means.
type Place struct {
	// Secure is set for https.
	Secure bool
	// Path has no final slash.
	Path string

	host    string
	literal netip.Addr // valid if host is no name
	port    uint16
}

// ParsePlace reads a provider's URL.
func ParsePlace(address string) (Place, error) {
	base, err := parseURL(address)
	if err != nil {
		return Place{}, err
	}
	return placeOf(base)
}

func placeOf(base *url.URL) (Place, error) {
	p, usualPort := Place{Secure: base.Scheme == "https", Path: strings.TrimSuffix(base.EscapedPath(), "/"), host: base.Hostname()}, "80"
	if p.Secure {
		usualPort = "443"
	}
	port, err := strconv.ParseUint(cmp.Or(base.Port(), usualPort), 10, 16)
	literal, _ := netip.ParseAddr(p.host)
	p.literal, p.port = literal.Unmap(), uint16(port)
	return p, err
}

// Named reports whether the place's address can change.
func (p *Place) Named() bool { return !p.literal.IsValid() }

// Located returns the place's first address that the guard permits, if that is
// known without a lookup.
func (f *Fetcher) Located(p *Place) (netip.AddrPort, bool) {
	if p.Named() {
		return f.firstPermitted(p, f.dialer.names.living(p.host))
	}
	return f.firstPermitted(p, []netip.Addr{p.literal})
}

// Locate is Located that looks the name up, for at most the time to answer.
func (f *Fetcher) Locate(ctx context.Context, p *Place) (netip.AddrPort, bool) {
	addrs, _ := f.dialer.names.lookup(ctx, p.host, time.Now().Add(f.config.Timeout))
	return f.firstPermitted(p, addrs)
}

func (f *Fetcher) firstPermitted(p *Place, addrs []netip.Addr) (netip.AddrPort, bool) {
	for _, addr := range addrs {
		if Permitted(addr, f.config.Allow) {
			return netip.AddrPortFrom(addr, p.port), true
		}
	}
	return netip.AddrPort{}, false
}
