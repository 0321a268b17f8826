package node

import (
	"context"
	"net"

	"github.com/auditmesh/auditmesh/internal/exchange/peer"
)

// listenForStrangers makes each connection to the clients' port seem to come from an address of its own, as those of
// daemons and clients do. An auditor shares out its places and its time by address, and the laboratory has only a few.
func (n *node) listenForStrangers(ctx context.Context, address string) (net.Listener, error) {
	if address == n.Peer(n.id).Listen() {
		return peer.Listen(ctx, address)
	}
	listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return &strangers{TCPListener: listener.(*net.TCPListener)}, nil
}

// strangers numbers its callers, in the range of addresses that is reserved for benchmarks.
type strangers struct {
	*net.TCPListener
	count uint32
}

func (s *strangers) Accept() (net.Conn, error) {
	conn, err := s.AcceptTCP()
	if err != nil {
		return nil, err
	}
	s.count++
	return stranger{conn, &net.TCPAddr{IP: net.IPv4(198, 18+byte(s.count>>16&1), byte(s.count>>8), byte(s.count)), Port: 1}}, nil
}

type stranger struct {
	*net.TCPConn
	address net.Addr
}

func (s stranger) RemoteAddr() net.Addr { return s.address }
