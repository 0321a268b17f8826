package provider

import (
	"context"
	"net"

	"github.com/auditmesh/auditmesh/internal/access/datagram"
)

// maxWaitingDatagrams is how many may wait for the disk: 5 s of a minute's epoch,
// for a provider with twenty runs from each auditor.
const maxWaitingDatagrams = 5000

// ServeDatagrams answers challenges that come over UDP until ctx ends. Without it
// the daemon loses nothing but time: auditors then make connections.
func (s *Server) ServeDatagrams(ctx context.Context, socket *net.UDPConn) error {
	server := &datagram.Server{MaxWaiting: maxWaitingDatagrams, Patience: stallLimit, Store: func([]byte) datagram.Store { return s }}
	return server.Serve(ctx, socket)
}
