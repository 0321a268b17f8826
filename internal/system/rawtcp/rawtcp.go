// Package rawtcp makes small exchanges on a TCP connection cheaper for a process that is mostly idle.
//
// An ordinary system call wakes the Go runtime's monitor thread, in case the call blocks.
// That costs more than a small read or write does. Calls on a socket never block, so on
// Linux this package makes them without telling the runtime. Waiting, deadlines and closing
// are still the net package's. journal/runs/ping-cost.md has the measurements.
package rawtcp

import (
	"net"
	"syscall"
)

// Conn is a TCP connection whose Read and Write leave the monitor thread asleep.
//
// That thread also preempts goroutines. Unless something wakes it, it sleeps until
// the process's next timer. So call WakeMonitor if what was read may lead to long work.
type Conn struct {
	*net.TCPConn
	raw syscall.RawConn
}

// Wrap returns a *Conn if conn is an open *net.TCPConn, and otherwise conn itself.
func Wrap(conn net.Conn) net.Conn {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			return &Conn{tcp, raw}
		}
	}
	return conn
}
