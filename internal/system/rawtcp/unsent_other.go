//go:build !linux && !darwin

package rawtcp

import "syscall"

// LimitUnsent does nothing on this system.
func LimitUnsent(syscall.RawConn, int) error { return nil }
