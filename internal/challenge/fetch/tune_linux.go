package fetch

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// tune sets a socket up before it connects. Its acknowledgements wait to go with
// the request and the reset, which saves two packets of a short read's seven. If
// it is bound, that reserves no port, so that connect picks one.
func tune(bound bool) func(_, _ string, socket syscall.RawConn) error {
	return func(_, _ string, socket syscall.RawConn) error {
		var err error
		reached := socket.Control(func(fd uintptr) {
			if err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0); err == nil && bound {
				err = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
			}
		})
		if err = errors.Join(reached, err); err != nil {
			return local(err)
		}
		return nil
	}
}
