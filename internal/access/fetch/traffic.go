package fetch

import (
	"net"
	"sync/atomic"
)

// Traffic returns the bytes that all of f's connections have carried so far,
// those of HTTPClient included.
func (f *Fetcher) Traffic() (received, sent uint64) {
	return f.dialer.traffic.received.Load(), f.dialer.traffic.sent.Load()
}

type traffic struct{ received, sent atomic.Uint64 }

type countedConn struct {
	net.Conn
	traffic *traffic
}

// NetConn returns the connection beneath, as a tls.Conn does.
func (c *countedConn) NetConn() net.Conn { return c.Conn }

func (c *countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.traffic.received.Add(uint64(n))
	return n, err
}

func (c *countedConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.traffic.sent.Add(uint64(n))
	return n, err
}
