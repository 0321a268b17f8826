package portmap

import (
	"context"
	"net/netip"
	"time"

	"github.com/jackpal/gateway"
	natpmp "github.com/jackpal/go-nat-pmp"
)

// pmpLimit is the time for one NAT-PMP request, which the library repeats three times within it.
const pmpLimit = 2 * time.Second

type pmpRouter struct{ client *natpmp.Client }

// findPMP sends nothing. NAT-PMP always goes to the default gateway.
func findPMP(context.Context) (router, error) {
	ip, err := gateway.DiscoverGateway()
	if err != nil {
		return nil, err
	}
	return pmpRouter{natpmp.NewClientWithTimeout(ip, pmpLimit)}, nil
}

func (r pmpRouter) forward(_ context.Context, inside, outside uint16) (grant, error) {
	address, err := r.client.GetExternalAddress()
	if err != nil {
		return grant{}, err
	}
	mapped, err := r.client.AddPortMapping("tcp", int(inside), int(outside), int(Lease/time.Second))
	if err != nil {
		return grant{}, err
	}
	at := netip.AddrPortFrom(netip.AddrFrom4(address.ExternalIPAddress), mapped.MappedExternalPort)
	return grant{at, time.Duration(mapped.PortMappingLifetimeInSeconds) * time.Second}, nil
}

func (r pmpRouter) remove(_ context.Context, inside, _ uint16) error {
	_, err := r.client.AddPortMapping("tcp", int(inside), 0, 0)
	return err
}
