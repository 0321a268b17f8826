package archive

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
)

// checkDialable refuses an address to listen on, given where others need one to dial.
func checkDialable(address string) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return err
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("%q names no machine; give the name or address at which others reach it", address)
	}
	if n, err := strconv.ParseUint(port, 10, 16); err != nil || n == 0 {
		return fmt.Errorf("the port of %q must be a number from 1 to 65535", address)
	}
	return nil
}

func checkDialableURL(text string) error {
	u, err := url.Parse(text)
	if err != nil {
		return err
	}
	return checkDialable(net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "80")))
}

// CheckProviderURL refuses an address at which auditors could not read from a provider. They use only IPv4.
func CheckProviderURL(p catalog.Provider) error {
	if len(relayed.Relays(p.URL)) > 0 && p.Kind != catalog.Daemon {
		return errors.New("only a provider daemon can be reached through relays")
	}
	if ip, ok := literalHost(p.URL); ok && !ip.Unmap().Is4() && !ip.IsUnspecified() {
		return fmt.Errorf("%s is an IPv6 address, and a provider must be reachable over IPv4; give an IPv4 address, or a name that has one", ip)
	}
	return cmp.Or(relayed.CheckOwner(p.URL, p.Key), checkDialableURL(p.URL))
}

func literalHost(text string) (netip.Addr, bool) {
	u, err := url.Parse(text)
	if err != nil {
		return netip.Addr{}, false
	}
	ip, err := netip.ParseAddr(u.Hostname())
	return ip, err == nil
}

// IsPrivateURL reports whether a URL plainly names a machine that the Internet cannot reach. It looks up no name.
func IsPrivateURL(text string) bool { return slices.ContainsFunc(relayed.Ways(text), isPrivate) }

func isPrivate(text string) bool {
	if ip, ok := literalHost(text); ok {
		return !fetch.Permitted(ip, nil)
	}
	return fetch.HasPrivateName(text)
}

func hostOf(u *url.URL) string { return strings.TrimSuffix(strings.ToLower(u.Hostname()), ".") }

// AddressOf gives the same text for all URLs that plainly lead to one server.
func AddressOf(text string) string {
	if a, err := relayed.Parse(text); err == nil && a.Direct == "" {
		return relayed.Home(text)
	} else if err == nil {
		text = "http://" + a.Direct
	}
	u, err := url.Parse(text)
	if err != nil {
		return text
	}
	port := cmp.Or(u.Port(), map[string]string{"http": "80", "https": "443"}[u.Scheme])
	host := hostOf(u)
	if ip, ok := literalHost(text); ok {
		host = ip.Unmap().String()
	}
	return net.JoinHostPort(host, strings.TrimLeft(port, "0")) + path.Clean("/"+u.Path)
}
