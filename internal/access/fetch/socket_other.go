//go:build !linux

package fetch

import (
	"context"
	"net"
	"net/netip"
	"syscall"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/oserr"
)

// connect opens a connection, from source if that is valid. A zero deadline is none.
func connect(ctx context.Context, source, target netip.AddrPort, deadline time.Time) (Socket, error) {
	system := net.Dialer{KeepAlive: -1, Deadline: deadline}
	if source.IsValid() {
		system.LocalAddr = net.TCPAddrFromAddrPort(source)
	}
	conn, err := system.DialContext(ctx, "tcp", target.String())
	if oserr.Is(err, syscall.ENETUNREACH) && !routed(ctx, source, target) {
		return nil, refusedHere(err)
	} else if err != nil {
		return nil, err
	}
	return conn.(*net.TCPConn), nil
}

// routed tells a missing local route from a forged ICMP message, which gives
// the same error. Connecting a UDP socket only consults the routing table.
func routed(ctx context.Context, source, target netip.AddrPort) bool {
	conn, err := new(net.Dialer).DialUDP(ctx, "udp", source, target)
	return err == nil && conn.Close() == nil
}
