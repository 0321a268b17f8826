//go:build !linux

package rawtcp

// ExpectRequest does nothing on this system.
func (c *Conn) ExpectRequest() {}

// WakeMonitor does nothing on this system, where reads and writes are the ordinary ones.
func WakeMonitor() {}
