//go:build !linux

package provider

import "net"

// sendStateOf knows nothing here, so only --download-rate leaves room on the uplink.
func sendStateOf(net.Conn) (_ sendState, known bool) { return sendState{}, false }
