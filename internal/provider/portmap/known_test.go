package portmap

import (
	"context"
	"net"
	"testing"

	"github.com/huin/goupnp/soap"

	"github.com/auditmesh/auditmesh/internal/system/knownbug"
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

// renew renews a mapping of port 7500, whose router was discovered from a local address. It sends no packet.
func (r fakeRouter) renew(t *testing.T, local string) *Mapping {
	m := &Mapping{Inside: 7500, Outside: 7500, router: upnpRouter{r, net.ParseIP(local)}}
	if _, err := m.Renew(t.Context()); err != nil {
		t.Fatal(err)
	}
	return m
}

// Known issue (harm): After the machine gets another address in its home, the daemon goes on asking a UPnP router to
// forward to the old one. If the router agrees, a provider with no relays fails.
// To avoid it: Restart the daemon, or give the machine a fixed address.
func TestKnownBugARenewalNamesTheMachinesOldAddress(t *testing.T) {
	const former = "192.0.2.77" // reserved for examples, so this machine does not have it
	router := fakeRouter{}
	m := router.renew(t, former)
	knownbug.Expect(t, router[m.Outside] == former, "the router forwards to %s", router[m.Outside])
}

// The port is drawn at random, and only a daemon that has joined by invitation remembers it.
//
// Known issue (harm): A second `serve --map-port` in one home gets another outside port from a UPnP router at each
// start, and fails until the archive lists its new URL.
// To avoid it: Give each daemon in the home a port of its own.
func TestKnownBugASecondDaemonGetsAnotherPortAtEachStart(t *testing.T) {
	router, ports := fakeRouter{7500: "192.168.1.2"}, map[uint16]bool{}
	for range 5 {
		m := router.renew(t, "192.168.1.3")
		ports[m.Outside] = true
		if err := m.Remove(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	knownbug.Expect(t, len(ports) > 1, "five starts got %d ports", len(ports))
}
