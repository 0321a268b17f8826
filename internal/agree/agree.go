// Package agree lets the auditors of one epoch decide on one value, the root
// of its input set, while up to a third of them lie.
//
// The voting and locking rules are those of Tendermint (Buchman, Kwon and
// Milosevic, "The latest gossip on BFT consensus", algorithm 1). Its safety
// proof allows a proposer to tell every auditor something different, so it
// holds however an auditor comes by the value that it prevotes. This package
// uses that freedom twice. Round 0 has no proposer: each auditor prevotes its
// own value at once, which decides in two trips when a quorum has the same.
// If values are likely to differ, auditors first try to settle on one; see converge.go.
// Later rounds have several proposers, ranked by a secret lottery. They choose
// among values that are known to be valid and widely held, so auditors vote
// first and fetch afterwards.
//
// An Instance opens no socket, reads no clock and writes no file. It relies on
// its host to authenticate the sender of each message, and on nothing else:
// messages may be lost, repeated and reordered.
package agree

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// Config describes one auditor's part in one epoch's agreement.
type Config struct {
	Mesh   mesh.Hash
	Epoch  mesh.Epoch
	Roster mesh.Roster
	Seat   int
	Secret *keys.Secret
	Timing Timing
	// Holds reports whether a value is valid and all of it is on disk, or in
	// a write that precedes this step's messages. It is called often. The host
	// must serve a value that it has held until the epoch is final.
	Holds func(mesh.Hash) bool
	// Diverse, unless nil, reports whether auditors may well offer different values.
	Diverse func() bool
	// Build tries to make the value that a seat has proposed held, without a fetch, and
	// reports whether it is. It is called often, but only while Diverse reports true.
	Build func(value mesh.Hash, seat int) bool
	// Heard, unless nil, reports whether most auditors are known to hear a seat. It is called like Build.
	Heard func(seat int) bool
}

// Everyone addresses an Envelope to all seats but the sender's.
const Everyone = -1

// Envelope is a message for the Instance at seat To.
type Envelope struct {
	To   int
	Data []byte
	// Holding says that the message is about who holds which value. It carries no vote.
	Holding bool
}

// Want asks the host to request what stands behind Value from a seat, once.
// The Instance repeats the wish, with other seats, until the value is held.
type Want struct {
	Value mesh.Hash
	From  int
}

// Effects is the work that one step leaves to the host. Save, unless nil,
// replaces the instance's record. It must be on disk before any of Send goes
// out, or a restart could vote twice or forget a lock.
type Effects struct {
	Save []byte
	Send []Envelope
	Want []Want
}

// ErrForged reports a signature or lottery credential that does not verify. Its
// sender is faulty, and the Instance ignores it from then on.
var ErrForged = errors.New("agree: forged vote or credential")

const never = time.Duration(math.MaxInt64)

// Instance is one auditor's state in one epoch's agreement. Its memory is
// linear in the roster, whatever peers send. It is not safe for concurrent use.
// Times are readings of a monotonic clock with any origin.
type Instance struct {
	cfg    Config
	quorum int
	faulty int

	record
	cur   roundState
	draw  draw
	peers []peer
	// patience is the unit of this round's timeouts.
	patience time.Duration

	backings  []dated // the latest few, oldest first
	offer     *mesh.Hash
	offeredAt time.Duration // of the first offer
	recalled  recollection
	spread

	started  bool // recovery is over
	running  bool // there is something to agree on, so timers run
	rumoured bool // a peer claims to have decided
	resendAt time.Duration
	askers   []int // seats that await a backing or the decision
	fetch    chase // for the value of the decision or the backing
	pull     chase // for a decision that peers claim

	// The step in progress.
	now      time.Duration
	wake     time.Duration
	unsaved  bool
	announce bool
	out      Effects
}

// peer is all that is remembered of a seat. Only its newest status, holding
// and proposal are kept, so votes in far rounds cost nothing.
type peer struct {
	status   status
	holding  holding
	lastVote *vote     // not verified: it is only ever shown to its signer
	proposal *proposal // not verified: it awaits its round
	forged   bool
	askAt    time.Duration // not asked again before this
	answerAt time.Duration // not answered again before this
}

// New returns an Instance that has not voted. It listens, but signs and sends
// nothing until Start.
func New(cfg Config) *Instance {
	cfg.Timing = cfg.Timing.withDefaults()
	n := len(cfg.Roster)
	in := &Instance{
		cfg:      cfg,
		quorum:   mesh.Quorum(n),
		faulty:   mesh.Faulty(n),
		peers:    make([]peer, n),
		wake:     never,
		recalled: recollection{witnesses: make([]witness, n)},
		spread:   spread{support: map[mesh.Hash]support{}},
	}
	in.openRound()
	return in
}

// Start ends recovery: from now on the Instance may vote.
func (in *Instance) Start(now time.Duration) Effects {
	in.started = true
	return in.Tick(now)
}

// Offer gives the value that this auditor would like decided. It must be held.
// A later Offer replaces it. Offers are not recorded, so repeat it after Restore.
func (in *Instance) Offer(now time.Duration, value mesh.Hash) Effects {
	if in.offer == nil {
		in.offeredAt = now
	}
	in.offer = &value
	return in.Tick(now)
}

// Receive handles a message that the host knows to come from the given seat.
// After an error the Effects are empty and the Instance remains usable.
func (in *Instance) Receive(now time.Duration, from int, data []byte) (Effects, error) {
	if err := in.checkPeer(from); err != nil {
		return Effects{}, err
	}
	if in.peers[from].forged {
		return Effects{}, nil
	}
	msg, err := decodeMessage(data, len(in.peers))
	if err != nil {
		return Effects{}, fmt.Errorf("agree: message from seat %d: %w", from, err)
	}
	in.now = now
	switch msg := msg.(type) {
	case *status:
		err = in.hearStatus(from, msg)
	case *proposal:
		err = in.hearProposal(from, msg)
	case *bundle:
		err = in.hearBundle(msg)
	case *holding:
		in.setHolding(from, *msg)
	case ask:
		in.hearAsk(from)
	}
	if err != nil {
		in.peers[from].forged = true
		return Effects{}, fmt.Errorf("%w from seat %d", err, from)
	}
	return in.Tick(now), nil
}

// Tick does whatever has become due. Call it at Wake, and whenever Holds may
// have turned true for some value. Extra calls are harmless.
func (in *Instance) Tick(now time.Duration) Effects {
	if !in.started {
		return Effects{}
	}
	in.now, in.wake = now, never
	if !in.running && in.hasBusiness() {
		in.running, in.announce = true, true
		in.cur.enteredAt = now
	}
	if in.running {
		for in.decision == nil && in.advance() {
			in.wake = never
		}
		in.chaseMissing()
		in.answerAsks(in.failed(precommitted))
		in.transmit()
		in.transmitHolding()
	}
	if in.unsaved {
		in.out.Save, in.unsaved = in.encodeRecord(), false
	}
	out := in.out
	in.out = Effects{}
	return out
}

// Wake returns when Tick must next be called, if at all.
func (in *Instance) Wake() (time.Duration, bool) { return in.wake, in.wake != never }

// Decision returns the decided value, which the host may not hold yet. Keep
// the Instance running until the epoch is final: peers may need its proof.
func (in *Instance) Decision() (mesh.Hash, bool) {
	if in.decision == nil {
		return mesh.Hash{}, false
	}
	return in.decision.value, true
}

// Likely returns the value that is likeliest to be decided, once this auditor or more than f
// seats have prevoted one, one is common, or the proposers agree. The host may not hold it.
func (in *Instance) Likely() (mesh.Hash, bool) {
	switch t := &in.cur.tallies[prevoted]; {
	case in.backing != nil:
		return in.backing.value, true
	case t.most > in.faulty:
		return t.leader, true
	case len(in.common) > 0:
		return *in.lowestCommon(never), true
	case in.prevote != nil:
		return in.prevote.value, true
	case in.proposalsAgree():
		return *in.offer, true
	}
	return mesh.Hash{}, false
}

// Proposed returns the value that this auditor has proposed in the present lottery, if any.
func (in *Instance) Proposed() (mesh.Hash, bool) {
	if in.draw.proposed == nil {
		return mesh.Hash{}, false
	}
	return in.draw.proposed.value, true
}

// Prevoted returns the value that this auditor has prevoted in the present round, if any.
func (in *Instance) Prevoted() (mesh.Hash, bool) {
	if in.prevote == nil {
		return mesh.Hash{}, false
	}
	return in.prevote.value, true
}

// Round returns the current round, for logs and metrics.
func (in *Instance) Round() int { return int(in.at.round) }

func (in *Instance) checkPeer(seat int) error {
	if seat < 0 || seat >= len(in.peers) || seat == in.cfg.Seat {
		return fmt.Errorf("agree: seat %d is not a peer", seat)
	}
	return nil
}

// hasBusiness reports whether an honest auditor has begun to vote, or this one
// can. Liars alone cannot start the timers before cutoff.
func (in *Instance) hasBusiness() bool {
	return in.offer != nil || in.at.round > 0 || in.prevote != nil ||
		in.backing != nil || in.decision != nil ||
		in.cur.reached[prevoted] > in.faulty
}

func (in *Instance) send(to int, msg message) {
	in.out.Send = append(in.out.Send, envelope(to, msg))
}

func envelope(to int, msg message) Envelope {
	_, isHolding := msg.(*holding)
	return Envelope{to, encodeMessage(msg), isHolding}
}
