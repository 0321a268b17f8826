package portmap

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/huin/goupnp/soap"

	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

// A fakeRouter has, by outside port, the machine that it forwards to.
type fakeRouter map[uint16]string

func (fakeRouter) GetExternalIPAddressCtx(context.Context) (string, error) { return "203.0.113.1", nil }

func (r fakeRouter) AddPortMappingCtx(_ context.Context, _ string, outside uint16, _ string, _ uint16, machine string, _ bool, _ string, _ uint32) error {
	if owner, taken := r[outside]; taken && owner != machine {
		return new(soap.SOAPFaultError)
	}
	r[outside] = machine
	return nil
}

func (r fakeRouter) DeletePortMappingCtx(_ context.Context, _ string, outside uint16, _ string) error {
	delete(r, outside)
	return nil
}

func TestARouterIsNotAskedToForwardToAnOldAddress(t *testing.T) {
	router := fakeRouter{}
	if _, err := (upnpRouter{service: router, local: net.IPv4(127, 0, 0, 1), isOwn: isOwn}).forward(t.Context(), 7500, 7500); err != nil {
		t.Fatal(err)
	}
	const former = "192.0.2.77" // reserved for examples, so this machine does not have it
	router[7500] = former
	// The error makes Renew search for the router again, from the new address.
	if _, err := (upnpRouter{service: router, local: net.ParseIP(former), isOwn: isOwn}).forward(t.Context(), 7500, 7500); err == nil || len(router) > 0 {
		t.Errorf("the router forwards %v, and the error is %v", router, err)
	}
}

func TestASecondDaemonGetsTheSamePortAtEachStart(t *testing.T) {
	router, ports := fakeRouter{7500: "192.168.1.2"}, map[uint16]bool{}
	for range 5 {
		m := &Mapping{Inside: 7500, Outside: 7500, router: upnpRouter{router, net.ParseIP("192.168.1.3"), func(net.IP) bool { return true }, 7}}
		outside, err := m.Renew(t.Context())
		if ports[outside.Port()] = true; err != nil || m.Remove(t.Context()) != nil {
			t.Fatal(err)
		}
	}
	if len(ports) > 1 {
		t.Errorf("five starts got %d ports", len(ports))
	}
}

// A stingyRouter grants each mapping for a second.
type stingyRouter struct{ ends atomic.Pointer[time.Time] }

func (r *stingyRouter) forward(context.Context, uint16, uint16) (grant, error) {
	r.ends.Store(new(time.Now().Add(time.Second)))
	return grant{lasts: time.Second}, nil
}

func (*stingyRouter) remove(context.Context, uint16, uint16) error { return nil }

func TestAShortLeaseIsRenewedUntilItIsRemoved(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		router := new(stingyRouter)
		m := &Mapping{router: router}
		if _, err := m.Renew(t.Context()); err != nil {
			t.Fatal(err)
		}
		for range 101 {
			if time.Sleep(100 * time.Millisecond); time.Now().After(*router.ends.Load()) {
				t.Fatal("the lease has run out")
			}
		}
		err := m.Remove(t.Context())
		if time.Sleep(2 * time.Second); err != nil || time.Now().Before(*router.ends.Load()) {
			t.Errorf("it is renewed after its removal: %v", err)
		}
	})
}

func (r fakeRouter) GetSpecificPortMappingEntryCtx(_ context.Context, _ string, outside uint16, _ string) (uint16, string, bool, string, uint32, error) {
	return 7500, r[outside], true, description, 0, nil
}

// A onceRouter refuses a port that is forwarded already, even to the same machine.
type onceRouter struct{ fakeRouter }

func (r onceRouter) AddPortMappingCtx(_ context.Context, _ string, outside uint16, _ string, _ uint16, machine string, _ bool, _ string, _ uint32) error {
	if r.fakeRouter[outside] != "" {
		return new(soap.SOAPFaultError)
	}
	r.fakeRouter[outside] = machine
	return nil
}

func TestARouterThatRenewsNothingKeepsItsPort(t *testing.T) {
	router := onceRouter{fakeRouter{}}
	upnp := upnpRouter{router, net.ParseIP("192.168.1.3"), func(net.IP) bool { return true }, 7}
	for range 3 {
		if got, err := upnp.forward(t.Context(), 7500, 7500); err != nil || got.outside.Port() != 7500 || len(router.fakeRouter) != 1 {
			t.Fatalf("it got %v (%v), and the router forwards %v", got.outside, err, router)
		}
	}
}

// The context ends once the known router is in use, so that Renew sends no packet in search of another.
func TestARenewalEndsTheForwardingToAnOldAddress(t *testing.T) {
	const former = "192.0.2.77"
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	router := fakeRouter{7500: former}
	known := upnpRouter{service: router, local: net.ParseIP(former), isOwn: func(ip net.IP) bool { stop(); return isOwn(ip) }}
	if _, err := (&Mapping{Inside: 7500, Outside: 7500, router: known}).Renew(ctx); err == nil || len(router) > 0 {
		t.Errorf("the router forwards %v, and the error is %v", router, err)
	}
}
