package main

import (
	"cmp"
	"net"
	"syscall"
)

// dialer is the library's rival to the product's own socket, with the same options.
var dialer = net.Dialer{KeepAlive: -1, Control: func(_, _ string, socket syscall.RawConn) (err error) {
	reached := socket.Control(func(fd uintptr) {
		err = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_QUICKACK, 0)
	})
	return cmp.Or(reached, err)
}}
