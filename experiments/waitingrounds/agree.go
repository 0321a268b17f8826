// Package waitingrounds is the design for agreement that lost the race in
// journal/decisions/spread-then-vote.md. It differs from internal/agree in that nobody
// votes for a value before fetching it, so each round waits for its winner's.
//
//	go test ./waitingrounds -run '^$' -bench Delay -benchtime 200x
package waitingrounds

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
}

// Everyone addresses an Envelope to all seats but the sender's.
const Everyone = -1

// Envelope is a message for the Instance at seat To.
type Envelope struct {
	To   int
	Data []byte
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

// ErrForged reports a signature or lottery ticket that does not verify. Its
// sender is faulty, and the Instance ignores it from then on.
var ErrForged = errors.New("agree: forged vote or ticket")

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
	peers []peer
	// patience is the unit of this round's timeouts.
	patience time.Duration

	offer    *mesh.Hash
	recalled recollection
	lead     lead
	goals

	started  bool // recovery is over
	running  bool // there is something to agree on, so timers run
	rumoured bool // a peer claims to have decided
	resendAt time.Duration
	fetch    chase // for the value of the decision or the backing
	pull     chase // for a decision that peers claim

	// The step in progress.
	now      time.Duration
	wake     time.Duration
	unsaved  bool
	announce bool
	out      Effects
}

// peer is all that is remembered of a seat. Only its newest status and
// proposal are kept, so votes in far rounds cost nothing.
type peer struct {
	status   status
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
		cfg:    cfg,
		quorum: mesh.Quorum(n),
		faulty: mesh.Faulty(n),
		peers:  make([]peer, n),
		wake:   never,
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
		in.transmit()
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
	in.out.Send = append(in.out.Send, Envelope{To: to, Data: encodeMessage(msg)})
}
