//go:build !linux

package farm

import "net"

func saveAcknowledgements(*net.TCPListener) {}
