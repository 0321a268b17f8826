package provider

import "net"

// stackRoom is a frame size that takes a goroutine's stack to the 16 KiB that a challenge needs.
const stackRoom = 9 << 10

// growingListener makes each connection's goroutine grow its stack once, while that is nearly
// empty. Growing it in steps, deep in a request, took 9% of a challenge's processor time.
type growingListener struct{ net.Listener }

func (l growingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if tcp, ok := conn.(*net.TCPConn); ok {
		return growingConn{tcp}, err
	}
	return conn, err
}

type growingConn struct{ *net.TCPConn }

// RemoteAddr is the first thing that net/http calls on a connection's goroutine.
func (c growingConn) RemoteAddr() net.Addr {
	growStack(0)
	return c.TCPConn.RemoteAddr()
}

// growStack has a large frame. Its argument and result only keep the compiler from dropping that.
//
//go:noinline
func growStack(i int) byte {
	var frame [stackRoom]byte
	return frame[i]
}
