//go:build !linux

package fetch

import "syscall"

// tune does nothing: only Linux can delay a handshake's acknowledgement, or bind
// without taking a port.
func tune(bool) func(_, _ string, _ syscall.RawConn) error { return nil }
