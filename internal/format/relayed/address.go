// Package relayed defines the URL of a provider that is reached through relays, and
// what such a provider signs. docs/reference/provider-protocol.md is the specification.
//
// One URL lists every way to the provider:
//
//	http://RELAY1/relay/KEY/RELAY2,RELAY3    through relays only
//	http://HOST/direct/KEY/RELAY1,RELAY2     directly, and through relays if that fails
//
// KEY is the provider's public signing key in hex, and every host has a port.
// A program that knows nothing of relays reads through the first host.
package relayed

import (
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// MaxRelays is how many relays one URL may list.
const MaxRelays = 3

// maxHost has room for the longest DNS name, and a port.
const maxHost = 253 + len(":65535")

const relayPrefix, directPrefix = "/relay/", "/direct/"

// ErrPlain is what Parse returns for an ordinary URL, which names no key and no relay.
var ErrPlain = errors.New("the URL lists no relays")

// Address lists the ways to one provider.
type Address struct {
	Key keys.SignKey
	// Direct is the daemon's own host:port. It is empty if only relays reach the daemon.
	Direct string
	// Relays has the host:port of each relay, in the order in which readers try them.
	Relays []string
}

// Parse is the inverse of Address.String. It accepts no other spelling, apart from a final slash.
func Parse(text string) (Address, error) {
	if !strings.Contains(text, relayPrefix) && !strings.Contains(text, directPrefix) {
		return Address{}, ErrPlain
	}
	u, err := url.Parse(text)
	if err != nil {
		return Address{}, ErrPlain
	}
	path, ok := SplitPath(u.EscapedPath())
	if !ok {
		return Address{}, ErrPlain
	}
	a := path.At(u.Host)
	if err := a.Check(); err != nil {
		return Address{}, fmt.Errorf("relayed address %.140q: %w", text, err)
	}
	if want := a.String(); want != strings.TrimSuffix(text, "/") {
		return Address{}, fmt.Errorf("relayed address %.140q must be written as %s", text, want)
	}
	return a, nil
}

// String returns the URL. The address must have at least one way.
func (a Address) String() string {
	host, prefix, others := a.Direct, directPrefix, a.Relays
	if host == "" {
		host, prefix, others = a.Relays[0], relayPrefix, a.Relays[1:]
	}
	text := "http://" + host + prefix + hex.EncodeToString(a.Key[:])
	if len(others) > 0 {
		text += "/" + strings.Join(others, ",")
	}
	return text
}

// Check returns the reason, if any, why the address cannot be listed.
func (a Address) Check() error {
	hosts := a.Relays
	if a.Direct != "" {
		hosts = append([]string{a.Direct}, hosts...)
	}
	if len(hosts) == 0 || len(a.Relays) > MaxRelays {
		return fmt.Errorf("it needs a host, and may list at most %d relays", MaxRelays)
	}
	for i, host := range hosts {
		if err := CheckHost(host); err != nil {
			return err
		}
		if slices.Contains(hosts[:i], host) {
			return fmt.Errorf("it lists %s twice", host)
		}
	}
	if len(a.String()) > mesh.MaxAddress {
		return fmt.Errorf("it is longer than %d bytes", mesh.MaxAddress)
	}
	return nil
}

// Ways splits the address into addresses of one way each, in the order in which readers try them.
func (a Address) Ways() []Address {
	ways := make([]Address, 0, 1+len(a.Relays))
	if a.Direct != "" {
		ways = append(ways, Address{Key: a.Key, Direct: a.Direct})
	}
	for _, relay := range a.Relays {
		ways = append(ways, Address{Key: a.Key, Relays: []string{relay}})
	}
	return ways
}

var hostPattern = regexp.MustCompile(`^[a-z0-9_-]+(?:\.[a-z0-9_-]+)*:[1-9][0-9]*$`)

// CheckHost accepts a lower-case name or an IPv4 address, with a port.
func CheckHost(host string) error {
	if len(host) > maxHost {
		return fmt.Errorf("the host %.40q... is over the limit of %d bytes", host, maxHost)
	}
	_, port, _ := net.SplitHostPort(host)
	if _, err := strconv.ParseUint(port, 10, 16); err != nil || !hostPattern.MatchString(host) {
		return fmt.Errorf("%.140q must be a lower-case name or an IPv4 address with a port, such as relay.example.org:7700", host)
	}
	return nil
}

// Path is the path of a request to a relayed provider, taken apart.
type Path struct {
	Key keys.SignKey
	// Direct is set if the request is addressed to the daemon itself, and not to a relay.
	Direct bool
	// Rest is what follows the provider's URL, such as "/healthz".
	Rest string

	others string
}

// SplitPath takes an escaped path apart. It reports false if the path does not begin like that of an Address.
func SplitPath(path string) (p Path, ok bool) {
	path, ok = strings.CutPrefix(path, relayPrefix)
	if !ok {
		if path, p.Direct = strings.CutPrefix(path, directPrefix); !p.Direct {
			return Path{}, false
		}
	}
	key, after, _ := strings.Cut(path, "/")
	if p.Key.UnmarshalText([]byte(key)) != nil || key != hex.EncodeToString(p.Key[:]) {
		return Path{}, false
	}
	p.Rest = path[len(key):]
	if next, _, _ := strings.Cut(after, "/"); strings.Contains(next, ":") { // no route of a daemon begins with such a segment
		p.others, p.Rest = next, after[len(next):]
	}
	return p, true
}

// At returns the address of a URL with this path at the given host. It is not checked.
func (p Path) At(host string) Address {
	a := Address{Key: p.Key, Direct: host}
	if !p.Direct {
		a.Direct, a.Relays = "", []string{host}
	}
	if p.others != "" {
		a.Relays = append(a.Relays, strings.Split(p.others, ",")...)
	}
	return a
}
