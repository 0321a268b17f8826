//go:build !linux

package pace

import "net"

// socketOf knows nothing here, so only --download-rate leaves room on the line.
func socketOf(net.Conn) socket { return nil }
