//go:build e2e && linux

package nat

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// shortLeases is a NAT-PMP gateway that grants each mapping for a second. It counts the grants.
func shortLeases(router *machine) *atomic.Int32 {
	var conn net.PacketConn
	router.check(router.inside(func() (err error) {
		conn, err = net.ListenPacket("udp4", "192.168.1.1:5351")
		return err
	}))
	router.Cleanup(func() { conn.Close() })
	grants := new(atomic.Int32)
	go func() {
		for request := make([]byte, 12); ; {
			_, from, err := conn.ReadFrom(request)
			if err != nil {
				return
			}
			operation, result := request[1], netip.MustParseAddr(routerOutside).AsSlice()
			if operation != 0 {
				grants.Add(1)
				result = binary.BigEndian.AppendUint32(slices.Clone(request[4:8]), 1) // the ports as asked, and the seconds
			}
			_, _ = conn.WriteTo(append([]byte{0, 128 + operation, 0, 0, 0, 0, 0, 0}, result...), from)
		}
	}()
	return grants
}

// A daemon that ignored the lifetime would renew after five minutes. Package portmap tests the exact time.
func TestAShortLeaseIsRenewed(t *testing.T) {
	_, router := newInternet(t)
	home, grants := newHome(router, 2), shortLeases(router)
	home.shell("mkdir attic")
	home.run("keys provider --name attic --out attic --url http://unknown.invalid")
	daemon := home.command(program, "provider", "serve", "--dir", "attic", "--key", "attic.key", "--min-free", "1MB", "--map-port",
		"--archive-key", fmt.Sprintf("%x", meshtest.Key("archive").Public().Sign))
	daemon.Env = append(os.Environ(), "AUDITMESH_STATE=state") // it needs no mesh
	home.launch("attic", daemon)
	home.loggedURL("attic")
	first := grants.Load()
	for began := time.Now(); grants.Load() == first && time.Since(began) < 30*time.Second; {
		time.Sleep(100 * time.Millisecond)
	}
	renewals := grants.Load() - first
	if renewals == 0 {
		t.Error("the lease was not renewed")
	}
}
