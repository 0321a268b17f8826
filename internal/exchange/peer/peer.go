// Package peer connects an auditor to every other member of the roster.
//
// Each pair shares one mutually authenticated TLS 1.3 connection. Delivery is
// best effort: an urgent message is lost only together with its connection, and
// that is always reported, so the layer above knows when to compare holdings
// again. A bulk one may also be dropped when queues are full. Messages keep their
// order within a lane; an urgent message may overtake bulk ones.
package peer

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/system/crowd"
)

// DialFunc opens a plain connection to a member.
type DialFunc func(ctx context.Context, to mesh.AuditorID, addr string) (net.Conn, error)

// Config describes the local end of the network.
type Config struct {
	// Mesh is part of the handshake, so two meshes never mix.
	Mesh mesh.Hash
	// Secrets identify this auditor: it is the first member that has one of their keys.
	Secrets []*keys.Secret
	// Listener accepts peers. The network closes it.
	Listener net.Listener
	// Dial connects to peers. See Dialer.
	Dial DialFunc
	// MaxMessage is the largest message, in bytes, that is sent or accepted.
	MaxMessage int
	// Heartbeat is how often each peer is sent a sign of life. All members must have the same.
	Heartbeat time.Duration
	Log       *slog.Logger

	// withoutChannels makes a test's network offer only version 1 of the frames.
	withoutChannels bool
}

// Network is one auditor's connections. Its methods are safe for concurrent use.
type Network struct {
	cfg     Config
	certs   map[keys.SignKey]*tls.Certificate
	ctx     context.Context
	cancel  context.CancelFunc
	tasks   sync.WaitGroup
	inbox   *inbox
	ports   [channels]Port
	lobby   *crowd.Room
	excess  atomic.Int64 // queued bytes beyond each link's own allowance
	sent    atomic.Uint64
	got     atomic.Uint64
	refused atomic.Uint64

	turnstile  *crowd.Turnstile
	maxMessage atomic.Int64
	round      atomic.Uint64 // of the latest ping
	pinged     roundTimes

	mu       sync.RWMutex
	self     Member
	cert     *tls.Certificate // nil while this auditor is not a member
	remotes  map[mesh.AuditorID]*remote
	standbys map[keys.SignKey]*remote
}

// Start begins to accept connections. Nobody gets in until SetMembers names them.
func Start(cfg Config) (*Network, error) {
	n := &Network{
		cfg: cfg, inbox: newInbox(), lobby: crowd.NewRoom(maxHandshakes),
		turnstile: crowd.NewTurnstile(handshakeRate, handshakeBurst),
		certs:     map[keys.SignKey]*tls.Certificate{},
	}
	for c := range channels {
		n.ports[c] = Port{network: n, channel: c, inbox: newInbox()}
	}
	for _, secret := range cfg.Secrets {
		cert, err := selfSigned(secret.TLSKey())
		if err != nil {
			return nil, fmt.Errorf("making a peer certificate: %w", err)
		}
		n.certs[secret.Public().Sign] = &cert
	}
	n.LimitMessages(cfg.MaxMessage)
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.tasks.Go(n.accept)
	n.tasks.Go(n.heartbeat)
	return n, nil
}

// Close drops every connection and waits for the network's goroutines.
func (n *Network) Close() {
	n.cancel()
	_ = n.cfg.Listener.Close()
	n.SetMembers(nil)
	n.tasks.Wait()
}

// LimitMessages lowers the size of message that is accepted, or raises it again up to Config.MaxMessage.
func (n *Network) LimitMessages(bytes int) { n.maxMessage.Store(int64(min(bytes, n.cfg.MaxMessage))) }

func (n *Network) links() []*link {
	n.mu.RLock()
	defer n.mu.RUnlock()
	links := make([]*link, 0, len(n.remotes))
	for r := range n.everyone {
		if l := r.link.Load(); l != nil {
			links = append(links, l)
		}
	}
	return links
}

// heartbeat counts ticks instead of reading the clock, so an auditor that was
// itself paused does not blame its peers for the silence.
func (n *Network) heartbeat() {
	ticker := time.NewTicker(n.cfg.Heartbeat)
	defer ticker.Stop()
	patience := max(silentBeats, int(minSilence/n.cfg.Heartbeat))
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-ticker.C:
			for _, l := range n.links() {
				l.beat(patience)
			}
		}
	}
}

// Ready receives a value whenever Next may have an event.
func (n *Network) Ready() <-chan struct{} { return n.inbox.ready }

// Next hands the next event, if there is one, to handle. The time that handle
// takes is charged to the event's peer, and the peer that has cost least goes
// first, so a flood delays an honest message by at most one message a flooder.
// Call it from one goroutine only.
func (n *Network) Next(handle func(Event)) { n.inbox.next(handle) }

// Stats are totals since Start. Bytes include TLS overhead.
type Stats struct {
	BytesSent, BytesReceived uint64
	// Refused counts incoming connections that did not pass the handshake.
	Refused uint64
}

// Stats returns the current totals.
func (n *Network) Stats() Stats {
	return Stats{BytesSent: n.sent.Load(), BytesReceived: n.got.Load(), Refused: n.refused.Load()}
}

// State is the condition of the connection to one member.
type State struct {
	Member
	Connected bool
	// Trouble is why the last connection ended or could not be made.
	Trouble string
}

// States describes every other member, in no particular order.
func (n *Network) States() []State {
	n.mu.RLock()
	defer n.mu.RUnlock()
	states := make([]State, 0, len(n.remotes))
	for r := range n.everyone {
		s := State{Member: r.Member, Connected: r.link.Load() != nil}
		if trouble := r.trouble.Load(); trouble != nil && !s.Connected {
			s.Trouble = *trouble
		}
		states = append(states, s)
	}
	return states
}
