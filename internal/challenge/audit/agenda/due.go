package agenda

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Rechecks go in waves, each of about as many auditors as there are votes missing.
const (
	// wavePercent of the missing votes is the size of a wave, since some rechecks show nothing.
	wavePercent = 112
	// With over queuePerRun undecided losses for each of a provider's runs, that is rounded down.
	queuePerRun = 3
	// leastWave keeps a provider's first loss from waiting for two or three rechecks.
	leastWave = 7
	// A wave follows every waveSlots, by when the last one's votes are heard.
	waveSlots = 2
	// stalledSlots is how long after its first wave a claim should have been decided, if
	// rechecks take no time.
	stalledSlots = 4 * waveSlots
	// In the lastSlots of an epoch there is no time for another wave.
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

// Epoch returns the epoch in which the claim was made.
func (c Case) Epoch() mesh.Epoch { return c.entry.Epoch }

// Origin returns that of the batch which made the claim.
func (c Case) Origin() batch.Origin { return c.entry.Origin }

// Fallen reports whether the votes heard refute the claim.
func (c Case) Fallen() bool { return c.entry.falls&c.bit != 0 }

// Decided reports whether the votes heard since the case was handed out decide it.
func (c Case) Decided() bool { return (c.entry.undecided()|c.entry.shaky)&c.bit == 0 }

// Occasion is a slot, as one auditor is in it.
type Occasion struct {
	batch.Origin
	Plan                  *challenge.Plan
	Seat, Auditors, Slots int
	// SilentSlots is how many whole slots the recheck of a silent copy takes.
	SilentSlots int
	// Reads is how many a slot is sure to have for rechecks.
	Reads int
}

// slotsLeft returns how many slots of the epoch follow this one.
func (o Occasion) slotsLeft() int { return o.Slots - 1 - int(o.Slot) }

// urgentSlots is how many a claim may need for its votes, while others share its provider's room.
const urgentSlots = 2 * lastSlots

// Urgent reports whether this is one of the last slots whose claims can be voted on
// in the epoch, and is long enough to test a silent copy.
func (o Occasion) Urgent() bool {
	return o.SilentSlots == 0 && o.slotsLeft() > 0 && o.slotsLeft() < urgentSlots
}

// Closing reports whether this is one of the two slots that vote on the last claims which are due in the epoch's verdict.
func (o Occasion) Closing() bool { return o.slotsLeft() < lastSlots-1 }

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

// Due hands out the claims to recheck now. The caller answers each with Conclude.
//
// Every accuser in good standing has an equal share of the budget, so liars cannot bury
// a true claim. Those that have passed their screening go first, and then those that this auditor screens.
// Losses go before restorations, and overdue losses before others. Otherwise the oldest go first, so that all
// auditors work on the same claims.
//
// What is left goes to shaky claims, since liars and a few unlucky rechecks can make a
// false one stand before most have voted. Last come the shares of accusers that were lately
// wrong. They are not ignored, because a provider can make an honest accuser look wrong.
func (a *Agenda) Due(at Occasion, budget Budget) []Case {
	a.silentSlots = int32(at.SilentSlots)
	d := dealer{Agenda: a, Occasion: at, Budget: budget, room: map[mesh.ProviderID]int{}}
	var trusted, doubted []*entry
	for _, e := range a.entries {
		if e.waiting() == 0 {
			continue
		}
		doubt := a.doubts(e.Author, at.Epoch)
		for i := range docket.Members(e.waiting() & e.jobs) {
			if c := e.claim(i); a.takeJob(at, c, doubt) {
				d.due = append(d.due, c)
			}
		}
		if e.tried |= e.jobs; doubt {
			doubted = append(doubted, e)
		} else {
			trusted = append(trusted, e)
		}
	}
	share := max(RecheckReads, budget.Reads/at.Auditors)
	shaky := func(c Case) bool { return c.entry.shaky&c.bit != 0 }
	undecided := func(c Case) bool { return !shaky(c) && !a.screenedOut(c) }
	loss := func(c Case) bool { return undecided(c) && c.Kind == batch.Lost }
	d.deal(trusted, share, func(c Case) bool { return loss(c) && a.screens(c.Provider) && c.entry.borneOut&c.bit != 0 })
	d.deal(trusted, share, func(c Case) bool { return undecided(c) && a.mustScreen(at, c) })
	d.deal(trusted, share, func(c Case) bool { // first losses, and restorations where no loss waits
		return undecided(c) && a.handed.copies[c.Provider] == 0 && (c.Kind == batch.Restored && a.backlog[c.Provider] == 0 || a.Losses(c.Provider) == 0)
	})
	d.deal(trusted, share, func(c Case) bool { return loss(c) && a.overdue[subjectOf(c.Claim)] != 0 })
	d.deal(trusted, share, loss)
	d.deal(trusted, share, undecided)
	d.deal(trusted, budget.Reads, undecided)
	d.deal(doubted, budget.Reads, shaky)
	d.deal(trusted, budget.Reads, shaky)
	// Where one copy is back others are likely to be, and looking for them needs the last of the room.
	last := func(c Case) bool {
		return !shaky(c) && (a.Losses(c.Provider) == 0 || a.pending[c.Provider] == a.backlog[c.Provider] || d.room[c.Provider] > RecheckReads)
	}
	d.deal(trusted, share, func(c Case) bool { return a.screenedOut(c) && last(c) })
	d.deal(doubted, share, last)
	return d.due
}

// noteOverdue remembers the losses whose claims the latest verdict has dropped with too few votes and none against.
// A second claim of one would otherwise wait through the whole backlog again. Carried is what that verdict keeps.
func (a *Agenda) noteOverdue(carried []*entry) {
	maps.DeleteFunc(a.overdue, func(_ subject, in mesh.Epoch) bool { return in+docket.Lifetime <= a.settled })
	for _, e := range a.entries {
		if !e.pinned || slices.Contains(carried, e) || a.doubts(e.Author, a.settled) {
			continue
		}
		for i := range docket.Members(e.losses & e.undecided() &^ e.refuted) {
			if e.refutations(i) == 0 {
				a.overdue[subjectOf(&e.Claims[i])] = a.settled
			}
		}
	}
}

func (e *entry) waiting() uint32 {
	return (e.undecided() | e.Open&e.shaky) &^ (e.busy | e.tried | e.confirmed | e.refuted)
}

func (e *entry) claim(i int) Case { return Case{&e.Claims[i], e.Author, e, 1 << i} }

// dealer is the state of one call of Due.
type dealer struct {
	*Agenda
	Occasion
	Budget
	room map[mesh.ProviderID]int
	due  []Case
}

// deal hands out claims about copies, up to so many reads for each accuser in the
// slot, and only those that it is told to.
func (d *dealer) deal(entries []*entry, share int, only func(Case) bool) {
	for _, e := range entries {
		spent := d.handed.accusers[e.Author]
		for i := range docket.Members(e.waiting()) {
			if d.Left < RecheckReads || spent+RecheckReads > share {
				break
			}
			c := e.claim(i)
			room, known := d.room[c.Provider]
			if !known {
				room = d.Room(c.Provider)
				d.room[c.Provider] = room
			}
			if room <= 0 || !only(c) {
				continue
			}
			screens := d.mustScreen(d.Occasion, c)
			// The recheck of a loss that has to wait for room halfway takes more reads, so only the first may.
			// Screening mostly takes one read.
			if room < RecheckReads && c.Kind == batch.Lost && d.handed.copies[c.Provider] > 0 && !screens {
				continue
			}
			e.tried |= c.bit
			first := d.claimed[subjectOf(c.Claim)]
			if e.shaky&c.bit == 0 && (first != nil && first != e || d.moot(c.Claim, e.Epoch, d.Epoch)) || !screens && !d.inWave(d.Occasion, e, i) {
				continue
			}
			d.room[c.Provider], d.Left, spent = room-RecheckReads, d.Left-RecheckReads, spent+RecheckReads
			d.handed.accusers[e.Author] = spent
			d.handed.copies[c.Provider]++
			e.busy |= c.bit
			d.due = append(d.due, c)
		}
	}
}

// Charge corrects an accuser's share by the reads that a case of a copy really took.
func (a *Agenda) Charge(c Case, reads int) {
	a.handed.accusers[c.Accuser] = max(0, a.handed.accusers[c.Accuser]+reads-RecheckReads)
}

// inWave reports whether it is this auditor's turn to recheck claim i. Each wave is
// drawn afresh, so one that liars or busy auditors leave short is made up by others.
// The draw is the same for all of a filing's claims, which share a tag. The votes
// heard on a lapsed subject say nothing of how many are missing, so all recheck it.
func (a *Agenda) inWave(at Occasion, e *entry, i int) bool {
	if e.reached[i] == 0 {
		e.reached[i] = a.tick
	}
	first := e.Claims[i].Kind == batch.Lost && a.Losses(e.Claims[i].Provider) == 0
	last := at.slotsLeft() < lastSlots && (first || at.SilentSlots == 0)
	if a.lapsed(subjectOf(&e.Claims[i])) || last && (first || e.shaky>>i&1 != 0 || a.pending[e.Claims[i].Provider] <= 1) {
		return true
	}
	// Where slots are short, hurrying would have the whole roster begin before the
	// first votes are heard. That is worth it only for a provider's first loss.
	apart := waveSlots + at.SilentSlots
	if last {
		apart = 1
	} else if first {
		apart = waveSlots
	}
	age := (int(at.Epoch)-int(e.Epoch))*at.Slots + int(at.Slot) - int(e.Slot)
	yes, no := e.votesOn(i, at)
	voters := at.Auditors - yes - no
	if yes > 0 || last { // so the first wave fell short, or must not: expect nothing of liars
		voters -= max(0, mesh.Faulty(at.Auditors)-no)
	}
	hundredths := max(1, e.missing(i, yes, no, at.Auditors)) * wavePercent
	size := (hundredths + 99) / 100
	if p := e.Claims[i].Provider; first {
		size = max(size, leastWave)
	} else if a.backlog[p] > queuePerRun*at.Plan.RunsOf(p) { // each spare vote is taken from a claim that waits
		size = hundredths / 100
	}
	return e.place(at, max(0, age-1)/apart)*voters < size*at.Auditors
}

// missing returns how many more votes claim i is likely to need.
func (e *entry) missing(i, yes, no, auditors int) int {
	toStand := docket.DecisiveVotes(auditors) - yes
	if 2*no < yes && toStand > 0 {
		return toStand
	}
	return max(toStand, docket.FallingVotes(e.Claims[i].Kind, auditors)-no)
}

// place returns the auditor's place in a wave. Every seat has another, so a wave has
// the size that is meant.
func (e *entry) place(at Occasion, wave int) int {
	return newSeatOrder(rand.NewPCG(binary.BigEndian.Uint64(e.Batch[:]), uint64(wave)), at.Auditors).place(at.Seat)
}

// seatOrder is an order of a roster's seats.
type seatOrder struct{ start, stride, seats int }

func newSeatOrder(draw *rand.PCG, seats int) seatOrder {
	o := seatOrder{int(draw.Uint64() % uint64(seats)), int(draw.Uint64() % uint64(seats)), seats}
	for gcd(o.stride, seats) != 1 {
		o.stride++
	}
	return o
}

func (o seatOrder) place(seat int) int { return (o.start + seat*o.stride) % o.seats }

func gcd(a, b int) int {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// takeJob reports whether a claim about a job is to be re-run now. A provider's
// are capped at what would clear, in an epoch, a claim from every run of every
// auditor. Doubted accusers share a second such cap.
func (a *Agenda) takeJob(at Occasion, c Case, doubted bool) bool {
	queue := jobQueue{c.Provider, doubted}
	if a.handed.jobs[queue]*at.Slots >= at.Auditors*max(1, at.Plan.RunsOf(c.Provider)) || a.moot(c.Claim, c.Epoch(), at.Epoch) || a.Discredited(c) {
		return false
	}
	a.handed.jobs[queue]++
	c.entry.busy |= c.bit
	return true
}
