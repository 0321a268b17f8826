//go:build !linux

package farm

import (
	"net"
	"syscall"
)

func saveAcknowledgements(*net.TCPListener) {}

const mostSockets = 1

func sharePort(_, _ string, _ syscall.RawConn) error { return nil }

func droppedPackets(*net.TCPListener) int { return 0 }
