//go:build !linux

package pace

import "net"

// socketOf knows nothing here, so valves pace all transfers.
func socketOf(net.Conn) socket { return nil }
