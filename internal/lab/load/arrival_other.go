//go:build !linux

package load

import (
	"net"
	"time"
)

func sinceReceived(net.Conn) (since time.Duration, open bool) { return 0, false }
