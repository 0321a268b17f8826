package auditor

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/exchange/peer"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var anywhere = []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0"), netip.MustParsePrefix("::/0")}

// openNetwork prepares both ways to other auditors: the peer mesh, and HTTP
// for what is too large or too old for it.
func (n *node) openNetwork(ctx context.Context) error {
	n.auditors[0] = fetch.New(fetch.Config{Allow: n.cfg.Allow, Dial: n.seams.DialAuditor})
	n.auditors[1] = fetch.New(fetch.Config{Allow: anywhere, Dial: n.seams.DialAuditor})
	n.rosterHTTP = n.readingLater(remote.CatchingUp(n.auditors[0].HTTPClient()))
	options := remote.Options{Servers: n.cfg.Bootstrap, Self: n.isSelf, Now: n.seams.Now, RosterHTTP: n.rosterHTTP, HTTP: n.readingLater(remote.CatchingUp(n.auditors[1].HTTPClient()))}
	pastPool := remote.New(n.cfg.Genesis, options)
	options.Observer = n.heads
	n.pool = remote.New(n.cfg.Genesis, options)
	n.openHistory(pastPool)
	listener, err := n.listen(ctx, n.cfg.PeerListen, peer.Listen)
	if err != nil {
		return fmt.Errorf("listening for peers: %w", err)
	}
	dial := n.seams.DialPeer
	if dial == nil {
		dial = peer.Dialer(n.cfg.Allow)
	}
	n.network, err = peer.Start(peer.Config{
		Mesh: n.mesh, Secrets: n.cfg.secrets(), Listener: listener, Dial: dial,
		MaxMessage: replica.MaxMessage, Heartbeat: n.cfg.Heartbeat, Log: n.log,
	})
	if err != nil {
		_ = listener.Close()
	}
	return err
}

func (n *node) listen(ctx context.Context, addr string, open func(context.Context, string) (net.Listener, error)) (net.Listener, error) {
	if n.seams.Listen != nil {
		open = n.seams.Listen
	}
	return open(ctx, addr)
}

// connect fits the peer mesh to the two epochs after the latest verdict, and
// lets in two kinds of auditor that have no seat in them.
func (s *session) connect() {
	h := s.latest.Load()
	s.rename(renamingOf(h.next.Roster, h.after.Roster))
	// Newcomers show that they are ready, and audit ahead while verdicts are late.
	// Without peers, they would take every silence for their own trouble.
	var pending, left mesh.Roster
	if s.expected = s.pending.Charter(); s.expected != nil {
		pending = s.expected.Roster
	}
	// Those that have just left may be the only ones with the certificate.
	if h.table.HandsOver() {
		if last, err := s.shelf.Charter(h.table.Terms.Charter); err == nil {
			// A key that was replaced serves only its holder, to reach those that lack the verdict.
			left = slices.DeleteFunc(slices.Clone(last.Roster), func(a mesh.Auditor) bool {
				_, stays := h.next.Roster.Seat(a.ID)
				return stays && !s.isSelf(a)
			})
		}
	}
	s.network.LimitMessages(max(replica.MessageLimit(h.next, s.schedule.Slots), replica.MessageLimit(h.after, s.schedule.Slots)))
	s.network.SetMembers(h.members(pending, left))
}

// refreshPool points the pool at the other auditors. It includes the archive's
// newest roster, which is all that an auditor with an empty disk may know of a
// mesh whose founders have left.
func (n *node) refreshPool() {
	latest := n.latest.Load()
	roster := slices.Concat(latest.next.Roster, latest.after.Roster)
	if newest, err := n.catalog.Latest(); err == nil && newest.Ref().Seq >= n.cfg.Genesis.Catalog.Seq {
		roster = append(roster, newest.Charter().Roster...)
	}
	// An auditor that is moving has two URLs, and either may be the one with the verdict.
	if !slices.Equal(roster, n.pooled) {
		n.pooled = roster
		n.pool.SetRoster(roster)
	}
}

func (n *node) isSelf(a mesh.Auditor) bool {
	return a.Keys.Sign == n.cfg.Secret.Public().Sign || n.cfg.Former != nil && a.Keys.Sign == n.cfg.Former.Public().Sign
}

// Send implements Handle.
func (n *node) Send(to mesh.AuditorID, lane peer.Lane, msg []byte) { n.network.Send(to, lane, msg) }

// Traffic implements Handle.
func (n *node) Traffic() Traffic {
	stats := n.network.Stats()
	t := Traffic{Peers: Bytes{Received: stats.BytesReceived, Sent: stats.BytesSent}, Clients: n.served.total()}
	for _, f := range n.auditors {
		received, sent := f.Traffic()
		t.Peers.Received += received
		t.Peers.Sent += sent
	}
	t.Providers.Received, t.Providers.Sent = n.providers.Traffic()
	return t
}
