package auditor

import (
	"context"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/trial"
	"github.com/auditmesh/auditmesh/internal/exchange/peer"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// junkRate is how many bytes a second of malformed alarms are read from one peer. Sound ones are short.
const junkRate = 2 << 10

// sendAlarms sends a message of alarms to every connected peer.
func (n *node) sendAlarms(message []byte) {
	var to []mesh.AuditorID
	for _, state := range n.network.States() {
		if state.Connected {
			to = append(to, state.ID)
		}
	}
	n.sendOn(peer.Alarms, to, message)
}

// keepHearingAlarms passes peers' alarms to the runner. It reads from each peer at most
// twice as often as an honest one sends.
func (n *node) keepHearingAlarms(ctx context.Context) {
	port := n.network.Port(peer.Alarms)
	hear := func(e peer.Event) {
		if e.Kind != peer.Message {
			return
		}
		rest := n.latest.Load().next.Params.AnswerTime() / trial.MessagesPerAnswer / 2
		port.Rest(e.Peer, rest)
		if err := n.runner.HearAlarms(e.Peer, e.Data); err != nil {
			port.Rest(e.Peer, rest+time.Second*time.Duration(len(e.Data))/junkRate)
			n.metrics.badMessages.Inc()
			n.log.Debug("refused a message", "peer", e.Peer, "error", err)
		}
	}
	for {
		select {
		case <-port.Ready():
			port.Next(hear)
		case <-ctx.Done():
			return
		}
	}
}
