package auditor

import (
	"context"
	"net"
	"time"

	"github.com/auditmesh/auditmesh/internal/auditor/store"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/exchange/peer"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/uptime"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Seams are the places where a test or a laboratory can stand between an
// auditor and the world. The product leaves them all zero. Hooks may be called
// from several goroutines, and should return quickly.
type Seams struct {
	// Now replaces the wall clock. It may jump.
	Now func() time.Time
	// Uptime replaces uptime.Read.
	Uptime func() uptime.Reading

	// Listen replaces opening a TCP listener on one of Config's addresses.
	// For PeerListen, wrap peer.Listen.
	Listen func(ctx context.Context, addr string) (net.Listener, error)
	// DialPeer replaces peer.Dialer. Of each pair, only one auditor dials to stay
	// connected. It also replaces the dialer for the link's probes, which both send.
	DialPeer peer.DialFunc
	// DialAuditor replaces the dialer for HTTP requests to other auditors:
	// verdicts, changes and modules.
	DialAuditor func(ctx context.Context, network, addr string) (net.Conn, error)
	// DialProvider replaces the dialer for challenges and job inputs.
	DialProvider func(ctx context.Context, network, addr string) (net.Conn, error)

	// Outgoing sees each message to a peer, and returns the bytes to send in
	// its place, or nil for none. It must not change msg.
	Outgoing func(to mesh.AuditorID, lane peer.Lane, msg []byte) []byte
	// Incoming sees each message from a peer before the protocol does, and
	// reports whether to pass it on. It must not change msg.
	Incoming func(from mesh.AuditorID, msg []byte) bool
	// OutgoingOn is Outgoing for alarms and bulletins, which neither hook above sees.
	OutgoingOn func(channel peer.Channel, to mesh.AuditorID, msg []byte) []byte

	// OpenStore replaces store.Open. It is called again after every failure.
	OpenStore func(dir string) (Store, store.Replay, error)
	// HungAfter, if not zero, replaces the time for which a write may run.
	HungAfter time.Duration

	// Audit may set the runner's own hooks, to generate or edit outcomes.
	Audit func(*audit.Config)
	// NewestRules, if not zero, makes the auditor act as an older build, which
	// lacks later versions of the scoring rules.
	NewestRules uint64

	// Started is called when the auditor is listening.
	Started func(Handle)
	// Observe is told of each step towards a verdict.
	Observe func(Event)
	// Posted is told of each bulletin that the auditor begins to serve.
	Posted func(*bulletin.Bulletin)
}

// Store is the part of store.Log that an auditor uses.
type Store interface {
	Commit(records []store.Record, floor mesh.Epoch) error
	Expire(last mesh.Epoch)
	Close() error
}

// Handle is a way into a running auditor. It is safe for concurrent use.
type Handle interface {
	// Send queues raw bytes for a peer, past Seams.Outgoing.
	Send(to mesh.AuditorID, lane peer.Lane, msg []byte)
	// SendOn is Send for a channel, past Seams.OutgoingOn.
	SendOn(channel peer.Channel, to mesh.AuditorID, msg []byte)
	// Find changes what the auditor says of providers for bulletins, until its own trials change it again.
	Find(changes []bulletin.Entry)
	// Traffic returns the totals since the start.
	Traffic() Traffic
	// Audit returns the counts of reads since the start.
	Audit() audit.Stats
}

// Audit implements Handle.
func (n *node) Audit() audit.Stats { return n.runner.Stats() }

// Traffic counts bytes above TCP. Peers includes TLS, and what was fetched
// from other auditors over HTTP.
type Traffic struct {
	Peers     Bytes `json:"peers"`
	Providers Bytes `json:"providers"`
	Clients   Bytes `json:"clients"`
}

// Bytes is traffic in both directions.
type Bytes struct {
	Received uint64 `json:"received"`
	Sent     uint64 `json:"sent"`
}

// Step names one kind of Event.
type Step string

// The steps of an epoch, in their usual order, and those of the daemon.
const (
	BatchSigned     Step = "batch_signed"     // Hash is the batch's ID
	ReceiptObtained Step = "receipt_obtained" // Hash is the batch's ID
	Sealed          Step = "sealed"
	Offered         Step = "offered"     // Hash is the root of the input set that it proposes
	Prevoted        Step = "prevoted"    // Hash is the first input set that it voted for
	NewRound        Step = "new_round"   // a round of agreement has ended without a decision
	Decided         Step = "decided"     // Hash is the input set's root
	Computed        Step = "computed"    // Hash is the input set's root; it may be a guess
	RootSigned      Step = "root_signed" // Hash is the verdict's root
	Final           Step = "final"       // Hash is the verdict's root, which is now served

	Recovered  Step = "recovered"   // the auditor takes part and serves clients
	DiskFailed Step = "disk_failed" // it has left the mesh until the disk works
)

// Event is one step, reported once it is on disk.
type Event struct {
	Step Step `json:"step"`
	// Time is by the machine's clock, not by Seams.Now.
	Time  time.Time  `json:"time"`
	Epoch mesh.Epoch `json:"epoch,omitzero"`
	Slot  mesh.Slot  `json:"slot"`
	Hash  mesh.Hash  `json:"hash,omitzero"`
	// Took is the time spent, for Computed.
	Took time.Duration `json:"took,omitzero"`
	// Traffic is the total so far, for Final.
	Traffic Traffic `json:"traffic,omitzero"`
	// Batch is set for BatchSigned, which is reported before it is saved.
	Batch *batch.Batch `json:"-"`
	// Receipt is the encoded receipt, for ReceiptObtained.
	Receipt []byte `json:"-"`
}
