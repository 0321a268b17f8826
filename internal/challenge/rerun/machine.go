// Package rerun decides which jobs an auditor runs again, where it gets their inputs, and
// what it then claims and votes. It has no clock, socket or disk.
//
// A job's input is first fetched to disk, and the job is then run from there. So a slow
// line cannot be mistaken for a slow job. A job is in one of these states:
//
//	lacking ⇄ fetching → ready → running → judged
//
// A sampled job is one that this auditor chose in secret. A contested job is one that a claim
// names or a verdict holds. More than f auditors must run that, but its holders may have
// only a home's uplink. So a few auditors fetch it from the holders, and the others from
// auditors that have it. See sources.go, and journal/decisions/job-inputs.md.
package rerun

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/audit/agenda"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// maxSamples bounds the sampled jobs that wait. Beyond it the oldest is dropped, which accuses nobody.
	maxSamples = 1024
	// maxTries is how often a job is tried while it gives no result.
	maxTries = 3
	// accusersPerSlot is about how many of a quorum offer, in one slot, a claim about a held job that all have judged.
	accusersPerSlot = 8
)

// Host is the rest of the auditor.
type Host interface {
	// Accuse has the auditor make a claim, unless one about that provider is waiting to be made.
	Accuse(batch.ClaimKind, *job.Record)
	// Claimable reports whether a claim about a job could still change anything.
	Claimable(*job.Record) bool
	// Holding reports whether the latest verdict holds a job.
	Holding(*job.Record) bool
	// PayWaits reports whether the latest verdict holds a provider's pay for jobs. It does so until the second verdict without a hold.
	PayWaits(mesh.ProviderID) bool
	// Reaching reports whether the auditor reaches the providers that are up. If not, a missing input may be its own network's fault.
	Reaching() bool
}

// Claim is a claim about a job, on which the auditor is to vote.
type Claim struct {
	Kind   batch.ClaimKind
	Origin batch.Origin // of the batch that made it
	// Open reports whether a vote on it can still matter. A claim of an unserved input that has enough votes is still open.
	Open func() bool
	// Doubted reports whether its accuser has lately been wrong.
	Doubted func() bool
	// Vote is called once.
	Vote func(agenda.Vote)

	voted bool
}

// Slot is what the machine is told as a slot begins.
type Slot struct {
	Epoch   mesh.Epoch
	Charter *mesh.Charter
	Seat    int // this auditor's
	Holds   []docket.Hold
	// Final is the latest verdict's epoch, and Beacon a number from it that nobody could know before.
	Final  mesh.Epoch
	Beacon uint64
	Rand   *rand.Rand // secret
}

type state uint8

const (
	lacking  state = iota // the input is not wholly on disk
	fetching              // a Fetch is under way
	ready                 // the input is on disk
	running               // a run is under way
	judged
)

// A finding is how a job was judged.
type finding uint8

const (
	right finding = iota + 1
	wrong
	unsigned // the record lacks a signature
	unproved // the result is wrong, but this auditor cannot tell who signed it
	endless  // with its input on disk, the job gave no result in maxTries runs
	excused  // no run can judge it, through no fault of its provider's
)

// entry is all that the auditor knows of one record.
type entry struct {
	record      job.Record
	key         mesh.Hash
	state       state
	finding     finding   // once it is judged
	next        time.Time // before which no task begins
	tries       int       // that gave no result
	endlessRuns int       // of those, runs that ended with ErrEndless
	// An endless job that is held runs again in the epoch retryIn, or once jobs have more time than hadMillis.
	retryIn   mesh.Epoch
	hadMillis uint64

	// These say why the job is wanted. It may be for no reason, and is then only remembered.
	sampled bool
	chosen  bool // by this auditor's own draw, and not only by a dispute
	urgent  bool // as a sample, it does not wait for the provider's contested jobs
	claims  []*Claim
	doubted bool       // no claim of it is by an accuser in good standing
	held    mesh.Epoch // since when, or 0

	input progress
}

func (e *entry) contested() bool { return e.held != 0 || len(e.claims) > 0 }

func (e *entry) claimed(kind batch.ClaimKind) bool {
	return slices.ContainsFunc(e.claims, func(c *Claim) bool { return c.Kind == kind })
}

// Machine is one auditor's re-runs. It is not safe for concurrent use.
type Machine struct {
	schedule mesh.Schedule
	host     Host
	slot     Slot

	queue   []*entry // oldest first, after those that were disputed
	byKey   map[mesh.Hash]*entry
	samples int
	// disputed are the samples that clients have asked for, until they are decided.
	disputed []*entry

	now  time.Time // of the latest call of Next
	wake time.Time // until which there is no task, unless something happens
	// lead is by how much contested jobs have had more time to run than samples, while both waited.
	lead time.Duration
}

// New returns a machine with no jobs. Call BeginSlot before any other method.
func New(schedule mesh.Schedule, host Host) *Machine {
	return &Machine{schedule: schedule, host: host, byKey: map[mesh.Hash]*entry{}}
}

// entryOf returns a record's entry. Records that differ only in a signature have one each,
// so that a liar's copy of a record never becomes the evidence.
func (m *Machine) entryOf(rec *job.Record) *entry {
	key := mesh.Sum("re-run", rec.Encode())
	if m.byKey[key] == nil {
		m.byKey[key] = &entry{record: *rec, key: key}
		m.queue = append(m.queue, m.byKey[key])
	}
	m.wake = time.Time{}
	return m.byKey[key]
}

// Sample adds a job that the auditor has chosen to re-run. About one of each provider's
// in an epoch, among all auditors, should be urgent. That one is fetched even while the
// provider has contested jobs, so that a cheat cannot hide behind those.
func (m *Machine) Sample(rec *job.Record, urgent bool) {
	e := m.entryOf(rec)
	if !e.sampled {
		e.urgent = urgent
	}
	e.chosen = true
	m.addSample(e)
}

func (m *Machine) addSample(e *entry) {
	if e.sampled || e.state == judged {
		return
	}
	e.sampled = true
	if m.samples++; m.samples > maxSamples {
		m.endSample(m.queue[slices.IndexFunc(m.queue, func(e *entry) bool { return e.sampled && !slices.Contains(m.disputed, e) })])
	}
}

func (m *Machine) endSample(e *entry) {
	if e.sampled {
		e.sampled = false
		m.samples--
	}
}

// Hear adds a claim about a record. A job that is new is not begun before the given time.
func (m *Machine) Hear(rec *job.Record, c Claim, at time.Time) {
	e := m.entryOf(rec)
	if !e.sampled && !e.contested() {
		e.next = at
	}
	if e.held != 0 && c.Origin.Epoch > e.held {
		e.input.probed = false // the claim says that the input has gone since
	}
	e.claims = append(e.claims, &c)
	m.review(e)
	m.vote(e)
}

// BeginSlot takes the latest verdict's holds, and drops what can no longer matter.
func (m *Machine) BeginSlot(s Slot) {
	newVerdict := s.Final != m.slot.Final
	m.slot, m.wake = s, time.Time{}
	since := map[*entry]mesh.Epoch{}
	for _, i := range s.Rand.Perm(len(s.Holds)) { // so that auditors offer claims about different jobs
		e := m.entryOf(&s.Holds[i].Record)
		if e.held == 0 {
			e.input = progress{} // fewer auditors go on fetching it, and so end sooner
		}
		if e.finding == endless && (s.Epoch >= e.retryIn || s.Charter.Params.JobMillis > e.hadMillis) {
			e.state, e.finding = lacking, 0
		}
		if since[e] = s.Holds[i].Since; e.state == judged {
			m.accuse(e)
		}
	}
	m.queue = slices.DeleteFunc(m.queue, func(e *entry) bool {
		e.held = since[e]
		m.review(e)
		if newVerdict && (e.finding == wrong || e.finding == endless) && e.held == 0 && m.worthKeeping(e) {
			m.accuse(e) // Its claim may have expired unheard, as in a split.
		}
		if len(e.claims) > 0 || e.state == fetching || e.state == running || m.worthKeeping(e) {
			return false
		}
		m.endSample(e)
		delete(m.byKey, e.key)
		return true
	})
}

// worthKeeping reports whether to keep a job that has no claim.
func (m *Machine) worthKeeping(e *entry) bool {
	return e.held != 0 || e.finding != unsigned && m.host.Claimable(&e.record)
}

// review drops a job's claims that are closed.
func (m *Machine) review(e *entry) {
	e.claims = slices.DeleteFunc(e.claims, func(c *Claim) bool {
		closed := m.slot.Epoch >= c.Origin.Epoch+docket.Lifetime || !c.Open()
		if closed && !c.voted {
			c.Vote(agenda.Undecided)
		}
		return closed
	})
	e.doubted = e.held == 0 && !slices.ContainsFunc(e.claims, func(c *Claim) bool { return !c.Doubted() })
}

// vote casts the votes that what is known of a job allows.
func (m *Machine) vote(e *entry) {
	for _, c := range e.claims {
		if vote, known := m.voteOn(e, c.Kind); known && !c.voted {
			c.voted = true
			c.Vote(vote)
		}
	}
}

// votes says how each finding answers each kind of claim.
var votes = map[finding]map[batch.ClaimKind]agenda.Vote{
	right: {batch.WrongJob: agenda.Refute, batch.Unserved: agenda.Refute, batch.RightJob: agenda.Confirm},
	// A cheat that serves a few auditors must not have them outvote those that it does not serve.
	wrong:    {batch.WrongJob: agenda.Confirm, batch.Unserved: agenda.Confirm, batch.RightJob: agenda.Refute},
	unsigned: {batch.WrongJob: agenda.Dismiss, batch.Unserved: agenda.Dismiss, batch.RightJob: agenda.Dismiss},
	unproved: {batch.WrongJob: agenda.Undecided, batch.Unserved: agenda.Confirm, batch.RightJob: agenda.Refute},
	// No evidence is no pay yet. Anyone can sign a result for a job that never ends.
	endless: {batch.WrongJob: agenda.NoResult, batch.Unserved: agenda.Confirm, batch.RightJob: agenda.Undecided},
	// Without a hold such a job would be paid unjudged, and the provider has done its part.
	excused: {batch.WrongJob: agenda.NoResult, batch.Unserved: agenda.Dismiss, batch.RightJob: agenda.Confirm},
}

// conclusion returns the finding to act on. A verdict can draw a record that its provider
// never signed, since it checks only the client's signature. Auditors then end that hold.
func (e *entry) conclusion() finding {
	if e.finding == unsigned && e.held != 0 {
		return excused
	}
	return e.finding
}

func (m *Machine) voteOn(e *entry, kind batch.ClaimKind) (vote agenda.Vote, known bool) {
	if e.state == judged {
		return votes[e.conclusion()][kind], true
	}
	gone := e.input.gone != 0
	if kind == batch.Unserved && gone && !m.slot.Charter.Rules().ListsMissingParts {
		return agenda.Silent, true // Rules 6 read that bit of a confirmation as "the input is gone".
	}
	return agenda.Confirm, kind == batch.Unserved && (gone || e.input.unserved)
}

// judge ends the work on a job.
func (m *Machine) judge(e *entry, f finding) {
	e.state, e.finding = judged, f
	m.endSample(e)
	m.vote(e)
	m.accuse(e)
}

// accuse makes the claim that a job's finding calls for, unless another auditor has.
// All auditors judge a held job, and only a few offer a claim in each slot.
func (m *Machine) accuse(e *entry) {
	held, kind := m.host.Holding(&e.record), batch.RightJob
	if e.finding == wrong {
		kind = batch.WrongJob
	}
	switch {
	case e.finding == endless:
		// While the pay waits, verdicts draw enough holds.
		if !held && !e.claimed(batch.Unserved) && !m.host.PayWaits(e.record.Provider) {
			m.host.Accuse(batch.Unserved, &e.record)
		}
	case e.conclusion() == unsigned || e.finding == unproved || e.claimed(kind):
	case held && m.slot.Rand.IntN(m.slot.Charter.Roster.Quorum()) < accusersPerSlot, !held && kind == batch.WrongJob:
		m.host.Accuse(kind, &e.record)
	}
}
