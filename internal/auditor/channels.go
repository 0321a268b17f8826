package auditor

import (
	"github.com/auditmesh/auditmesh/internal/exchange/peer"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// sendOn queues a message on a channel. It never blocks, and any goroutine may call it.
func (n *node) sendOn(channel peer.Channel, to []mesh.AuditorID, msg []byte) {
	if n.seams.OutgoingOn == nil {
		n.network.Port(channel).Send(to, msg)
		return
	}
	for _, id := range to {
		if edited := n.seams.OutgoingOn(channel, id, msg); edited != nil {
			n.SendOn(channel, id, edited)
		}
	}
}

// SendOn implements Handle.
func (n *node) SendOn(channel peer.Channel, to mesh.AuditorID, msg []byte) {
	n.network.Port(channel).Send([]mesh.AuditorID{to}, msg)
}
