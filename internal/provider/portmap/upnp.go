package portmap

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/huin/goupnp"
	"github.com/huin/goupnp/dcps/internetgateway2"
	"github.com/huin/goupnp/soap"
)

const (
	// portTries is how many outside ports are tried. Another machine in the home may have the first.
	portTries = 4
	// onlyPermanentLeases is the error code of a router that takes no lease time.
	onlyPermanentLeases = 725
	description         = "auditmesh provider"
)

// wanService is what UPnP's services for IP and PPP connections have in common.
type wanService interface {
	GetExternalIPAddressCtx(ctx context.Context) (string, error)
	AddPortMappingCtx(ctx context.Context, remote string, outside uint16, protocol string, inside uint16, client string, enabled bool, description string, lease uint32) error
	GetSpecificPortMappingEntryCtx(ctx context.Context, remote string, outside uint16, protocol string) (inside uint16, client string, enabled bool, description string, lease uint32, err error)
	DeletePortMappingCtx(ctx context.Context, remote string, outside uint16, protocol string) error
}

type upnpRouter struct {
	service wanService
	local   net.IP // this machine's address towards the router
	isOwn   func(net.IP) bool
	seed    uint64 // Mapping.Seed
}

// isOwn reports false if this machine is known not to have an address.
func isOwn(ip net.IP) bool {
	own, err := net.InterfaceAddrs()
	return err != nil || slices.ContainsFunc(own, func(a net.Addr) bool {
		network, ok := a.(*net.IPNet)
		return ok && network.IP.Equal(ip)
	})
}

// findUPnP searches the local networks by multicast. Routers of version 2 also answer a search for version 1.
func findUPnP(ctx context.Context, seed uint64) (router, error) {
	devices, err := goupnp.DiscoverDevicesCtx(ctx, "urn:schemas-upnp-org:device:InternetGatewayDevice:1")
	if err != nil {
		return nil, err
	}
	for _, device := range devices {
		for _, service := range wanServices(device) {
			found := upnpRouter{service, device.LocalAddr, isOwn, seed}
			if ip, err := found.outsideIP(ctx); err == nil && !ip.IsUnspecified() {
				return found, nil
			}
		}
	}
	return nil, errors.New("no router answers")
}

func wanServices(device goupnp.MaybeRootDevice) (services []wanService) {
	if device.Err != nil {
		return nil
	}
	device.Root.Device.VisitServices(func(service *goupnp.Service) {
		client := goupnp.ServiceClient{SOAPClient: service.NewSOAPClient(), RootDevice: device.Root, Location: device.Location, Service: service}
		switch service.ServiceType {
		case internetgateway2.URN_WANIPConnection_1:
			services = append(services, &internetgateway2.WANIPConnection1{ServiceClient: client})
		case internetgateway2.URN_WANIPConnection_2:
			services = append(services, &internetgateway2.WANIPConnection2{ServiceClient: client})
		case internetgateway2.URN_WANPPPConnection_1:
			services = append(services, &internetgateway2.WANPPPConnection1{ServiceClient: client})
		}
	})
	return services
}

func (r upnpRouter) outsideIP(ctx context.Context) (netip.Addr, error) {
	text, err := r.service.GetExternalIPAddressCtx(ctx)
	if err != nil {
		return netip.Addr{}, err
	}
	return netip.ParseAddr(text)
}

func (r upnpRouter) forward(ctx context.Context, inside, outside uint16) (grant, error) {
	if !r.isOwn(r.local) {
		_ = r.remove(ctx, inside, outside) // some routers let only that address remove it
		return grant{}, fmt.Errorf("this machine no longer has the address %v", r.local)
	}
	ip, err := r.outsideIP(ctx)
	if err != nil {
		return grant{}, err
	}
	lease, ports := uint32(Lease/time.Second), rand.NewPCG(r.seed, uint64(inside))
	for range portTries {
		err = r.service.AddPortMappingCtx(ctx, "", outside, "TCP", inside, r.local.String(), true, description, lease)
		refusal, refused := errors.AsType[*soap.SOAPFaultError](err)
		switch {
		case !refused:
			return grant{netip.AddrPortFrom(ip, outside), Lease}, err
		case refusal.Detail.UPnPError.Errorcode == onlyPermanentLeases:
			lease = 0
		case r.forwardsHere(ctx, inside, outside) && r.remove(ctx, inside, outside) == nil: // some routers renew nothing
		default:
			outside = 20000 + uint16(ports.Uint64()%10000)
		}
	}
	return grant{}, err
}

func (r upnpRouter) forwardsHere(ctx context.Context, inside, outside uint16) bool {
	port, machine, _, _, _, err := r.service.GetSpecificPortMappingEntryCtx(ctx, "", outside, "TCP")
	return err == nil && port == inside && machine == r.local.String()
}

func (r upnpRouter) remove(ctx context.Context, _, outside uint16) error {
	return r.service.DeletePortMappingCtx(ctx, "", outside, "TCP")
}
