package agenda

import (
	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Rechecks go in waves, and a wave is spared if the votes have decided by then.
const (
	// firstWavePercent of the roster decides a claim unless liars vote against it.
	firstWavePercent = 45
	// leastWave keeps a small mesh from resting a decision on two or three rechecks.
	leastWave = 7
	// nextWavePercent join every waveSlots, by when the last wave's votes are heard.
	nextWavePercent = 20
	waveSlots       = 2
	// lastSlots of an epoch have no waves, so that none puts a decision off to a later verdict.
	lastSlots = 3
)

// RecheckReads is what a recheck is reckoned to cost.
const RecheckReads = 2

// Case is one claim to recheck.
type Case struct {
	*batch.Claim
	Accuser mesh.AuditorID
	entry   *entry
	bit     uint32
}

// Decided reports whether the votes heard since the case was handed out decide it.
func (c Case) Decided() bool { return c.entry.undecided()&c.bit == 0 }

// Occasion is a slot, as one auditor is in it.
type Occasion struct {
	batch.Origin
	Plan                  *challenge.Plan
	Seat, Auditors, Slots int
}

// slotsLeft returns how many slots of the epoch follow this one.
func (o Occasion) slotsLeft() int { return o.Slots - 1 - int(o.Slot) }

// Budget is what a slot has for rechecks of copies.
type Budget struct {
	Reads int // in all
	Left  int // beside those for the cases that earlier calls handed out
	// Room returns how many more reads a provider can take, likewise.
	Room func(mesh.ProviderID) int
}

// handed is what has been handed out in a slot.
type handed struct {
	accusers map[mesh.AuditorID]int  // reads
	copies   map[mesh.ProviderID]int // cases
	jobs     map[jobQueue]int
}

// jobQueue is what the cap on re-runs for claims applies to.
type jobQueue struct {
	provider mesh.ProviderID
	doubted  bool
}

func newHanded() handed {
	return handed{accusers: map[mesh.AuditorID]int{}, copies: map[mesh.ProviderID]int{}, jobs: map[jobQueue]int{}}
}

// Claims are handed out in passes, the most useful first.
const (
	firstLosses  = iota // and restorations and jobs, within each accuser's share
	withinShares        // other claims, likewise
	doubtedShare        // those of accusers that were lately wrong, likewise
	spareReads          // what the shares leave, for accusers in good standing
	passes
)

// Due hands out the claims to recheck now. The caller answers each with Conclude.
//
// Every accuser has an equal share of the budget, so liars cannot bury a true
// claim. Those that were lately wrong go last at each provider. They are not
// ignored, because a provider can make an honest accuser look wrong. Within a
// pass the oldest go first, so that all auditors work on the same claims.
func (a *Agenda) Due(at Occasion, budget Budget) (due []Case) {
	share, room := max(RecheckReads, budget.Reads/at.Auditors), map[mesh.ProviderID]int{}
	for pass := range passes {
		for _, e := range a.entries {
			waiting := e.undecided() &^ (e.busy | e.tried | e.confirmed | e.refuted)
			if waiting == 0 {
				continue
			}
			doubted := a.doubts(e.Author, at.Epoch)
			if doubted != (pass == doubtedShare) {
				continue
			}
			for i := range docket.Members(waiting) {
				c := Case{&e.Claims[i], e.Author, e, 1 << i}
				if c.Kind == batch.WrongJob {
					if e.tried |= c.bit; a.takeJob(at, c, doubted) {
						due = append(due, c)
					}
					continue
				}
				if budget.Left < RecheckReads || pass != spareReads && a.handed.accusers[e.Author]+RecheckReads > share ||
					pass == firstLosses && (a.handed.copies[c.Provider] > 0 || c.Kind == batch.Lost && a.Losses(c.Provider) > 0) {
					continue
				}
				if _, known := room[c.Provider]; !known {
					room[c.Provider] = budget.Room(c.Provider)
				}
				if room[c.Provider] <= 0 {
					continue
				}
				if e.tried |= c.bit; a.moot(c.Claim, at.Epoch) || !a.inWave(at, e, i) {
					continue
				}
				room[c.Provider] -= RecheckReads
				budget.Left -= RecheckReads
				a.handed.accusers[e.Author] += RecheckReads
				a.handed.copies[c.Provider]++
				e.busy |= c.bit
				due = append(due, c)
			}
		}
	}
	return due
}

// Charge corrects an accuser's share by the reads that a case of a copy really took.
func (a *Agenda) Charge(c Case, reads int) {
	a.handed.accusers[c.Accuser] = max(0, a.handed.accusers[c.Accuser]+reads-RecheckReads)
}

// inWave reports whether it is this auditor's turn to recheck claim i. Waves
// count from when the claim came to the head of the queue. They start at another
// seat for each filing, but are the same for all its claims, which share a tag.
func (a *Agenda) inWave(at Occasion, e *entry, i int) bool {
	if e.reached[i] == 0 {
		e.reached[i] = a.tick
	}
	percent := firstWavePercent + nextWavePercent*int((a.tick-e.reached[i])/waveSlots)
	place := (at.Seat + int(e.Batch[0])<<8 + int(e.Batch[1])) % at.Auditors
	return at.slotsLeft() < lastSlots || place < leastWave || 100*place < percent*at.Auditors
}

// takeJob reports whether a claim about a job is to be re-run now. A provider's
// are capped at what would clear, in an epoch, a claim from every run of every
// auditor. Doubted accusers share a second such cap.
func (a *Agenda) takeJob(at Occasion, c Case, doubted bool) bool {
	queue := jobQueue{c.Provider, doubted}
	if a.handed.jobs[queue]*at.Slots >= at.Auditors*max(1, at.Plan.RunsOf(c.Provider)) || a.moot(c.Claim, at.Epoch) || a.Discredited(c) {
		return false
	}
	a.handed.jobs[queue]++
	c.entry.busy |= c.bit
	return true
}
