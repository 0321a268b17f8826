//go:build !linux

package fetch

import (
	"context"
	"net"
	"net/netip"
	"time"
)

// connect opens a connection, from source if that is valid. A zero deadline is none.
func connect(ctx context.Context, source, target netip.AddrPort, deadline time.Time) (Socket, error) {
	system := net.Dialer{KeepAlive: -1, Deadline: deadline}
	if source.IsValid() {
		system.LocalAddr = net.TCPAddrFromAddrPort(source)
	}
	conn, err := system.DialContext(ctx, "tcp", target.String())
	if err != nil {
		return nil, err
	}
	return conn.(*net.TCPConn), nil
}
