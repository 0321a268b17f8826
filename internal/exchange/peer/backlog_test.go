package peer

import (
	"log/slog"
	"net"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// The roster, its liars, its largest message and its largest batch.
const (
	fullPeers, fullLiars   = 299, 99
	fullMessage, fullBatch = 181_000, 33_000
)

// unwritten returns a network whose links write only when the test takes their frames.
func unwritten(t *testing.T) (n *Network, all []mesh.AuditorID) {
	n = &Network{cfg: Config{MaxMessage: fullMessage, Log: slog.New(slog.DiscardHandler)}, remotes: map[mesh.AuditorID]*remote{}}
	n.LimitMessages(fullMessage)
	for id := range mesh.AuditorID(fullPeers) {
		conn, other := net.Pipe()
		t.Cleanup(func() { _ = other.Close() })
		r := &remote{network: n}
		r.link.Store(newLink(r, &socket{Conn: conn}, conn))
		n.remotes[id], all = r, append(all, id)
	}
	return n, all
}

// read takes all that is queued for a peer, and returns its size.
func (r *remote) read() (bytes int) {
	for {
		frames := r.link.Load().takeFrames(nil)
		if len(frames) == 0 {
			return bytes
		}
		bytes += len(frames)
	}
}

func (r *remote) dropped() bool { return r.link.Load().ctx.Err() != nil }

func TestPeersThatNeverReadHoldLittleTogether(t *testing.T) {
	for lane := range lanes {
		for answers := 1; answers <= 40; answers += 3 {
			n, _ := unwritten(t)
			for range answers {
				for liar := range mesh.AuditorID(fullLiars) {
					n.Send(liar, lane, make([]byte, fullBatch))
				}
			}
			held := 0
			for _, r := range n.remotes {
				held += r.read()
			}
			if held > 27e6 {
				t.Fatalf("%d answers to each liar in lane %d hold %d bytes", answers, lane, held)
			}
		}
	}
}

func TestSlowPeersKeepTheirConnectionsAndTheirShare(t *testing.T) {
	n, all := unwritten(t)
	answer, vote := make([]byte, fullBatch), make([]byte, 200)
	for range 32 {
		for _, id := range all {
			n.Send(id, Bulk, answer)
		}
	}
	for _, id := range all[fullLiars:] {
		n.Send(id, Urgent, vote)
	}
	for _, id := range all[fullLiars:] {
		r := n.remotes[id]
		if got := r.read(); r.dropped() || got < fullMessage-fullBatch {
			t.Fatalf("peer %d got %d bytes; disconnected: %v", id, got, r.dropped())
		}
	}
}

func TestAMessageToEveryoneCountsOnce(t *testing.T) {
	n, all := unwritten(t)
	push := make([]byte, fullBatch)
	for range 20 {
		n.SendAll(all, Urgent, push)
	}
	reader, idler := n.remotes[0], n.remotes[1]
	if got := reader.read(); got < 20*fullBatch || idler.dropped() {
		t.Fatalf("a peer got %d bytes of two epochs' batches", got)
	}
	for range commonBacklog * fullMessage / fullBatch {
		n.SendAll(all, Urgent, push)
		reader.read()
	}
	if reader.dropped() || !idler.dropped() || n.excess.Load() != 0 {
		t.Fatalf("disconnected: the reader %v, the idler %v; %d bytes are counted", reader.dropped(), idler.dropped(), n.excess.Load())
	}
}
