package fetch

import (
	"cmp"
	"net/netip"
	"net/url"
	"strconv"
)

// Place is a provider's URL taken apart.
type Place struct {
	// Secure is set for https.
	Secure bool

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
	p, usualPort := Place{Secure: base.Scheme == "https", host: base.Hostname()}, "80"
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
