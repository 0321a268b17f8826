package route

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// dialed is a pipe that knows where it was meant to go.
type dialed struct {
	net.Conn
	to netip.AddrPort
}

func (c dialed) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.to) }

// A provider must not be able to claim another's address, and a relay's is nobody's.
func TestOnlyAVerifiedAnswerFromItsOwnHostShowsAProvidersAddress(t *testing.T) {
	for _, c := range []struct {
		url, instead string
		want         netip.Addr
	}{
		{"http://192.0.2.1", "", netip.MustParseAddr("192.0.2.1")},
		{"http://192.0.2.1", "HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n", netip.Addr{}},
		{relayed.Address{Key: keys.SignKey{1}, Direct: "192.0.2.2:80", Relays: []string{"198.51.100.1:80"}}.String(), "", netip.MustParseAddr("192.0.2.2")},
		{relayed.Address{Key: keys.SignKey{1}, Relays: []string{"192.0.2.3:80"}}.String(), "", netip.Addr{}},
	} {
		withSite(t, func(t *testing.T, s *site) {
			s.view.Catalog = listing{s.view.Catalog, []catalog.Provider{{URL: c.url}}}
			s.conduct = func(uint64) (time.Duration, string) { return 0, c.instead }
			pipe := s.network.Fetch.Dial
			s.network.Fetch.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := pipe(ctx, network, address)
				return dialed{conn, netip.MustParseAddrPort(address)}, err
			}
			s.Begin(t.Context(), []audit.Read{s.readOf(0, audit.Planned)})
			told := false
			s.Wait(t.Context(), 2*sitePatience, func(_ audit.ReadID, outcome mesh.Outcome, _ []byte, ways audit.Ways) {
				if told = true; ways.Address != c.want || (outcome == mesh.Pass) != (c.instead == "") {
					t.Errorf("a read of %s ended as %v at %v, want %v", c.url, outcome, ways.Address, c.want)
				}
			})
			if !told {
				t.Errorf("the read of %s did not end", c.url)
			}
		})
	}
}

// listing is a catalog with other providers.
type listing struct {
	challenge.Catalog
	providers []catalog.Provider
}

func (l listing) Providers() []catalog.Provider { return l.providers }
