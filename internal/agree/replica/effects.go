package replica

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Now is one reading of the host's two clocks.
type Now struct {
	// Wall is compared with the schedule. It may jump either way.
	Wall time.Time
	// Mono times everything else. It starts anywhere at or above zero, and never falls.
	Mono time.Duration
}

// origin returns the wall clock's reading when Mono was zero. Only a jump changes it.
func (n Now) origin() time.Time { return n.Wall.Round(0).Add(-n.Mono) }

// Verdict is what the machine needs to know of a verdict that the host holds.
type Verdict struct {
	Epoch  mesh.Epoch
	Root   mesh.Hash
	Inputs mesh.Hash // the root of its input set
	// Adopted is the newest change that it or an earlier verdict adopted.
	Adopted mesh.CatalogRef
	// Next and After are the charters of the two epochs that follow.
	Next, After *mesh.Charter
	// Certificate is nil until the verdict is final, and for the origin.
	Certificate *verdict.Certificate
}

// Origin stands for the verdict before the first epoch.
func Origin(g *mesh.Genesis) Verdict {
	return Verdict{Epoch: g.Schedule.First - 1, Adopted: g.Catalog, Next: g.Charter, After: g.Charter}
}

// Record is one entry of the machine's log. The host appends it, hands it back
// to New in order, and may drop it once its epoch is final.
type Record struct {
	Epoch mesh.Epoch
	Data  []byte
}

// Log is what the host has kept for the machine.
type Log struct {
	Records []Record
	// Floor is the first epoch that the host does not know to be final. Records below it may
	// have been dropped, and nothing is signed until the host has a verdict that reaches it.
	Floor mesh.Epoch
	// Damaged says that the host found part of the log unreadable.
	Damaged bool
	// Certificates are those of Effects.Certificates, and of any heads that the host has without their verdicts.
	Certificates []*verdict.Certificate
	// Stamp is the last Effects.Stamp, or zero if the host has none.
	Stamp   Stamp
	Custody Custody
}

// Envelope is one message for some peers. Delivery may fail, repeat or reorder.
type Envelope struct {
	To   []mesh.AuditorID // shared and read-only
	Data []byte
	// Bulk marks messages that others may overtake.
	Bulk bool
}

// Effects is the work that one event leaves to the host, in the order of its
// fields. Each of the first four must be durable before anything below it is acted
// on, here or in later Effects; the host may go on calling the machine
// meanwhile. If a write fails, the host drops the machine and calls New again.
type Effects struct {
	// Final is the verdict last passed to Computed, now with its certificate.
	// The host publishes it, and may then drop the records up to its epoch.
	Final *Verdict
	Save  []Record
	// Certificates are of verdicts that the host lacks. It stores them apart
	// from the records, until it has published those verdicts or later ones.
	Certificates []*verdict.Certificate
	// Stamp, unless nil, replaces the stored one.
	Stamp *Stamp

	Send []Envelope
	// Receipts are for this auditor's own batches.
	Receipts []*exchange.Receipt
	// Accepted are other auditors' batches, the first version of each slot.
	Accepted []*batch.Batch
	Events   []Event

	// Favoured is zero, unless the epoch that has just become final adopted nothing,
	// though more than f seals named this change. A host that has rivals of it should
	// give them up for it, but not lose them: its next seal may already name one.
	Favoured mesh.CatalogRef
	// Compute asks for the verdict that follows the last final one on this
	// input set, which may be a guess at the one that will be agreed. The host
	// keeps trying until it can call Computed, or has called CaughtUp, or gets
	// another request. It need keep only the latest result, and may start
	// before Save is durable.
	Compute *inputs.Set
	// Guess says that no auditor is known to have offered that set.
	Guess bool
	// CatchUp lists servers that may have newer verdicts, likeliest first. The
	// host fetches and checks the newest that it can, with its table, and calls
	// CaughtUp. The request repeats while it is needed, so the host ignores it
	// when busy and need not report failure.
	CatchUp []mesh.Auditor

	// LacksChange says that the verdict may be waiting for a change that many peers have, and
	// the host has not imported. It repeats while that is so, and takes effect at once.
	LacksChange bool
	// Rest is how long the host should leave unread whatever else comes from the
	// sender of this event's message. It takes effect at once.
	Rest time.Duration
	// Wake is the Mono time for the next Tick. It replaces the earlier one.
	Wake time.Duration
}

// Writes reports whether the host has anything to make durable.
func (e *Effects) Writes() bool {
	return e.Final != nil || len(e.Save)+len(e.Certificates) > 0 || e.Stamp != nil
}

// Event is a step worth a line in the log.
type Event struct {
	Kind    EventKind
	Epoch   mesh.Epoch
	Hash    mesh.Hash      // the input root or verdict root, where there is one
	Auditor mesh.AuditorID // the culprit, for Forked and BadShare
}

// EventKind names a step.
type EventKind string

// The steps of a healthy auditor.
const (
	Recovered EventKind = "recovered" // a quorum has answered the start-up question
	Sealed    EventKind = "sealed"
	Offered   EventKind = "offered"   // it holds a quorum of seals and their union
	Prevoted  EventKind = "prevoted"  // for the first time
	NewRound  EventKind = "new round" // it has left a round of agreement without a decision
	Decided   EventKind = "decided"
	Signed    EventKind = "signed"
)

// Signs of trouble.
const (
	LostState   EventKind = "lost state" // the disk is older than what peers show, or damaged
	ClockJumped EventKind = "clock jumped"
	Forked      EventKind = "fork proved"
	BadShare    EventKind = "bad root signature"
	WrongRoot   EventKind = "wrong root" // this auditor computed a root other than the one it signed, or the certified one
)

// Trouble reports whether the event deserves a warning.
func (k EventKind) Trouble() bool {
	return k == LostState || k == ClockJumped || k == Forked || k == BadShare || k == WrongRoot
}
