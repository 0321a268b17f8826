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
	// stalledSlots is how long after its first wave a claim should have been decided, if
	// rechecks take no time.
	stalledSlots = 4 * waveSlots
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
// Every accuser has an equal share of the budget, so liars cannot bury a true
// claim. Those that were lately wrong go last at each provider. They are not
// ignored, because a provider can make an honest accuser look wrong. What the shares
// leave goes to accusers in good standing. Otherwise the oldest go first, so that
// all auditors work on the same claims.
//
// Liars and a few unlucky rechecks can make a false claim of loss stand before most have
// voted. So one that some refute is still rechecked, with reads that no trusted claim needs.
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
	undecided := func(c Case) bool { return c.entry.shaky&c.bit == 0 }
	d.deal(trusted, share, func(c Case) bool { // first losses and restorations
		return undecided(c) && a.handed.copies[c.Provider] == 0 && (c.Kind == batch.Restored || a.Losses(c.Provider) == 0)
	})
	d.deal(trusted, share, undecided)
	d.deal(doubted, budget.Reads, func(c Case) bool { return !undecided(c) })
	d.deal(doubted, share, undecided)
	d.deal(trusted, budget.Reads, undecided)
	d.deal(trusted, budget.Reads, func(Case) bool { return true })
	return d.due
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
			e.tried |= c.bit
			first := d.claimed[subjectOf(c.Claim)]
			if e.shaky&c.bit == 0 && (first != nil && first != e || d.moot(c.Claim, d.Epoch)) || !d.inWave(d.Occasion, e, i) {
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

// inWave reports whether it is this auditor's turn to recheck claim i. Waves
// count from when the claim came to the head of the queue. They start at another
// seat for each filing, but are the same for all its claims, which share a tag.
func (a *Agenda) inWave(at Occasion, e *entry, i int) bool {
	if e.reached[i] == 0 {
		e.reached[i] = a.tick
	}
	// Where slots are short, hurrying would have the whole roster begin before the
	// first votes are heard. That is worth it only for a provider's first loss.
	apart, hurried := waveSlots+at.SilentSlots, at.SilentSlots == 0 || a.Losses(e.Claims[i].Provider) == 0
	if hurried {
		apart = waveSlots
	}
	percent := firstWavePercent + nextWavePercent*(int(a.tick-e.reached[i])/apart)
	place := (at.Seat + int(e.Batch[0])<<8 + int(e.Batch[1])) % at.Auditors
	return hurried && at.slotsLeft() < lastSlots || place < leastWave || 100*place < percent*at.Auditors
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
