// Package exam makes the reads that are not challenges, within one budget. They
// follow up failures, recheck claims, sweep providers and look for repairs.
//
// An exam is a few reads of one provider, each chosen by what the last one met. It
// may outlast its slot, and none of its reads counts towards a failure rate. What it
// finds goes on the agenda. The package has no clock, socket or goroutine.
package exam

import (
	"math/rand/v2"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/audit/agenda"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Setup is what an Examiner needs of its auditor.
type Setup struct {
	Schedule mesh.Schedule
	Agenda   *agenda.Agenda
	Tips     *Tips
	// LeastReads is the budget of a tiny mesh, beside a spot check of each peer.
	LeastReads int
	// Released reports whether the newest catalog version no longer has a copy.
	Released func(batch.Target) bool
	// Newest returns that version, or nil before any verdict.
	Newest func() challenge.Catalog
	// MayBeNewer reports whether a claim of an epoch may be about a copy that only a
	// later catalog version than the plan's has.
	MayBeNewer func(*batch.Claim, mesh.Epoch) bool
	// FailedPercent returns the share of a provider's runs, the whole mesh's, that have lately failed.
	FailedPercent func(mesh.ProviderID) int
	// Down reports whether a provider fails this epoch whatever is found.
	Down func(mesh.ProviderID) bool
	// RecheckJob is handed the claims about jobs, and when to begin each.
	RecheckJob func(agenda.Case, time.Time)
	// Note takes errors that stop nothing, and nil.
	Note func(error)
}

// Slot is a slot that begins.
type Slot struct {
	batch.Origin
	Plan    *challenge.Plan
	Charter *mesh.Charter
	Rand    *rand.Rand // that nobody else can foresee
}

// Examiner is one auditor's exams. It is not safe for concurrent use.
type Examiner struct {
	Setup
	now       Slot    // the latest opened
	odds      float64 // recheckOdds, for its roster
	allowance allowance
	lanes
	conduct conduct
	sweeps  map[mesh.ProviderID]*sweep
	refused map[mesh.ProviderID][]batch.Target // for lookAgain
	shutOuts
	confirmations
	returning map[mesh.ProviderID]mesh.Epoch // in which a lost copy was last served
}

// New returns an examiner that makes no read until a slot is opened.
func New(setup Setup) *Examiner {
	return &Examiner{
		Setup: setup, sweeps: map[mesh.ProviderID]*sweep{}, allowance: allowance{beyond: map[mesh.ProviderID]int{}},
		lanes:         lanes{pace: 1, busy: map[mesh.ProviderID]int{}, followed: map[mesh.ProviderID]int{}, following: map[mesh.ProviderID]int{}, deferred: map[mesh.ProviderID]int{}},
		conduct:       conduct{trouble: map[mesh.ProviderID]*trouble{}},
		refused:       map[mesh.ProviderID][]batch.Target{},
		confirmations: confirmations{confirming: map[mesh.ProviderID]bool{}},
		returning:     map[mesh.ProviderID]mesh.Epoch{},
		shutOuts:      shutOuts{map[mesh.ProviderID]mesh.SlotNumber{}, map[mesh.ProviderID]mesh.Epoch{}, map[providerEpoch]bool{}},
	}
}

// Enter says which slot it is. Exams may be queued from the first call on.
func (x *Examiner) Enter(slot Slot) {
	if slot.Charter != x.now.Charter {
		x.odds = recheckOdds(len(slot.Charter.Roster))
	}
	x.now = slot
	x.Agenda.UseRules(&slot.Charter.Params)
}

// Open renews the budgets for the slot, and queues the exams that every slot has.
// Challenges returns how many a run of the plan is to make in it.
func (x *Examiner) Open(challenges func(run int) int) {
	start := x.Schedule.SlotStart(x.now.Epoch, x.now.Slot)
	x.allowance.reset(x.now.Plan, challenges)
	x.openLanes(start)
	x.forgetShutOuts()
	x.lookAgain(start)
	x.followTips(start)
	x.sweep(start)
	x.lookForRepairs(start)
}

// Heard says that the agenda has new claims.
func (x *Examiner) Heard() { x.fresh = true }

// Learn takes the state of an epoch's verdict, after the agenda has.
func (x *Examiner) Learn(epoch mesh.Epoch, state *docket.State) {
	x.beginSweeps(epoch, state)
	x.forgetReturns(epoch)
	x.fresh = true
	clear(x.servedIn)
	x.conduct.age()
}

// Raise returns the claims for the batch of a slot that is being closed.
func (x *Examiner) Raise(slot Slot) []batch.Claim {
	return x.Agenda.Raise(x.occasion(slot), x.now.Rand.IntN(len(slot.Charter.Roster)), x.rank)
}

func (x *Examiner) occasion(s Slot) agenda.Occasion {
	seat, _ := s.Charter.Roster.Seat(s.Author)
	return agenda.Occasion{
		Origin: s.Origin, Plan: s.Plan, Seat: seat, Auditors: len(s.Charter.Roster), Slots: x.Schedule.Slots,
		Reads:       x.lane[recheckLane].share,
		SilentSlots: int((1 + longPatience) * s.Charter.Params.AnswerTime() / x.Schedule.SlotLength()),
	}
}

// gone reports whether a copy is released, skipped or known to be lost.
func (x *Examiner) gone(t batch.Target) bool { return x.Agenda.Gone(t) || x.Released(t) }

func (x *Examiner) auditors() int { return len(x.now.Charter.Roster) }

func (x *Examiner) answerTime() time.Duration { return x.now.Charter.Params.AnswerTime() }

func (x *Examiner) slotNow() mesh.SlotNumber { return x.Schedule.Number(x.now.Epoch, x.now.Slot) }

func (x *Examiner) slotEnd() time.Time { return x.Schedule.SlotStart(x.now.Epoch, x.now.Slot+1) }

// within returns a random time in the span from start, so that 300 auditors who
// hear of the same thing do not all ask at once.
func (x *Examiner) within(start time.Time, span time.Duration) time.Time {
	return start.Add(time.Duration(x.now.Rand.Int64N(int64(span) + 1)))
}
