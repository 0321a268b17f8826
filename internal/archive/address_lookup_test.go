package archive

import (
	"context"
	"net"
	"net/netip"
	"strings"
	"testing"
)

// spelledResolver gives a name an address of each family that it spells. Other queries time out for a slow name.
type spelledResolver struct{}

func (spelledResolver) LookupNetIP(_ context.Context, network, host string) ([]netip.Addr, error) {
	if !strings.Contains(host, network) {
		return nil, &net.DNSError{IsNotFound: !strings.Contains(host, "slow")}
	}
	return []netip.Addr{netip.MustParseAddr(map[string]string{"ip4": "192.0.2.1", "ip6": "2001:db8::1"}[network])}, nil
}

func TestAProviderIsRefusedIfItsNameIsKnownToHaveOnlyIPv6(t *testing.T) {
	for host, refused := range map[string]bool{"ip6.test": true, "ip4.test": false, "ip4.ip6.test": false, "unknown.test": false, "slow.ip6.test": false} {
		records := []Record{{Role: RoleAuditor, URL: "http://ip6.test"}, {Role: RoleProvider, Name: "attic", URL: "http://" + host + ":7500"}}
		if err := CheckProviderNames(t.Context(), spelledResolver{}, records); (err != nil) != refused {
			t.Errorf("%s gives %v", host, err)
		}
	}
}
