package node

import (
	"context"
	"net"
	"net/netip"

	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// doors maps each farm's listed address to the one at which an auditor knocks. See world.Door.
type doors map[netip.AddrPort]netip.AddrPort

func findDoors(ctx context.Context, w *world.World, id mesh.AuditorID) (doors, error) {
	found := doors{}
	for farm := range w.FarmCount() {
		listed := w.Farm(farm)
		ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", listed.Host)
		if err != nil {
			return nil, err
		}
		for _, ip := range ips {
			own := listed.Plus(int(w.DoorOf(id)))
			found[netip.AddrPortFrom(ip.Unmap(), uint16(listed.Port))] = netip.AddrPortFrom(ip.Unmap(), uint16(own.Port))
		}
	}
	return found, nil
}

// to returns where a connection goes. An auditor's probes of its peers use the same dialer as its reads.
func (d doors) to(address netip.AddrPort) netip.AddrPort {
	if door, isFarm := d[address]; isFarm {
		return door
	}
	return address
}
