// Package agenda is one auditor's private side of the docket: the claims that it
// has heard, the votes on them so far, which to recheck next, and the suspicions
// that it has yet to raise. Nothing here has to agree between auditors.
package agenda

import (
	"maps"
	"math"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// entry is a filing and this auditor's progress on it. Bit i is claim i.
type entry struct {
	docket.Filing
	pinned             bool   // a verdict carries it, so it has one version
	jobs, losses       uint32 // claims about jobs, and of lost copies
	busy, tried        uint32 // being rechecked; handed out in this slot
	confirmed, refuted uint32
	silentOn           uint32 // of those confirmed, where the copy met only silence
	adopted            uint32 // of those confirmed, made into suspicions of the auditor's own
	borneOut           uint32 // confirmed by most of the screeners
	unsaid             uint32 // decided, and not yet in a batch
	// reached is the slot, on Agenda.tick, in which each claim first had its turn, or 0.
	reached   [batch.MaxClaims]int32
	screeners seatOrder // its first seats screen the claims; see screenedBy
	tally
	earlier *counts // the last epoch's
}

// undecided returns the open claims that the votes heard leave in doubt.
func (e *entry) undecided() uint32 { return e.Open &^ (e.stands | e.falls) }

// author is one auditor in one epoch.
type author struct {
	epoch mesh.Epoch
	id    mesh.AuditorID
}

// Agenda is not safe for concurrent use.
type Agenda struct {
	// Carry, if not nil, is handed the admissions heard whose copies have lapsed. It
	// reports whether this auditor's own batch will carry one too.
	Carry func(batch.Admission) bool

	mesh        mesh.Hash
	vouchers    *docket.Vouchers
	state       *docket.State
	settled     mesh.Epoch // of the verdict that state came from
	wholeReads  bool       // as the rules of the current slot say
	shortLives  bool       // likewise: claims about copies last for docket.CopyLifetime
	tick        int32      // slots begun
	silentSlots int32      // of the latest Occasion

	entries  []*entry // oldest first
	filed    map[batch.Origin]*entry
	accounts map[author]*docket.Account
	wrong    map[mesh.AuditorID]mistakes
	faulty   int // of the latest roster heard
	excused  int // honestMistakes, as the slot began
	// slanderers made a claim about a job that proved false. Jobs are
	// deterministic, so no provider can trick an honest auditor into that.
	slanderers map[mesh.AuditorID]mesh.Epoch
	// alarmists made a claim about a hold that came to nothing. A provider can
	// cause that, so their others are put last, and not ignored.
	alarmists  map[mesh.AuditorID]mesh.Epoch
	screenings map[mesh.ProviderID]*screening
	repaired   map[mesh.ProviderID]mesh.Epoch // of the last withdrawal
	suspicions map[subject]*suspicion
	// claimed has, for each copy, the oldest reliable claim by an accuser in good
	// standing. Only that one is rechecked, or the votes would be split. backlog
	// counts those of loss that are undecided, and pending those of any kind. All are as of the slot's start, plus
	// what has been heard since.
	claimed          map[subject]*entry
	backlog, pending map[mesh.ProviderID]int
	handed           handed
	own              mesh.AuditorID // as of the latest Raise
	expired          []batch.Claim
	overdue          map[subject]mesh.Epoch // losses whose claim ran out of time, by that epoch's verdict
	lapses           lapses
	admissions       map[mesh.Epoch]*admissions
	losses
	skips
}

// New returns the empty agenda of an auditor in a mesh. Vouchers may be nil.
func New(meshID mesh.Hash, vouchers *docket.Vouchers) *Agenda {
	return &Agenda{
		mesh: meshID, vouchers: vouchers, state: new(docket.State), tick: 1,
		filed: map[batch.Origin]*entry{}, accounts: map[author]*docket.Account{}, wrong: map[mesh.AuditorID]mistakes{},
		slanderers: map[mesh.AuditorID]mesh.Epoch{}, alarmists: map[mesh.AuditorID]mesh.Epoch{}, suspicions: map[subject]*suspicion{},
		backlog: map[mesh.ProviderID]int{}, pending: map[mesh.ProviderID]int{}, screenings: map[mesh.ProviderID]*screening{},
		repaired: map[mesh.ProviderID]mesh.Epoch{}, claimed: map[subject]*entry{}, handed: newHanded(), lapses: newLapses(), losses: newLosses(),
		admissions: map[mesh.Epoch]*admissions{}, skips: newSkips(), overdue: map[subject]mesh.Epoch{},
	}
}

// UseRules takes the parameters of the slot that begins.
func (a *Agenda) UseRules(params *mesh.Params) {
	a.wholeReads, a.shortLives = params.Row().NeedsWholeReads, batch.VersionUnder(&mesh.Charter{Params: *params}) >= batch.V2
	if copies := params.Row().Copies; copies != a.rules {
		a.rules = copies
		a.renewSkips(a.running)
	}
}

// State returns the state of the latest verdict learnt.
func (a *Agenda) State() *docket.State { return a.state }

// Hear takes the claims, votes, admissions and statements of a batch, once. The auditor's
// own batches are included.
func (a *Agenda) Hear(plan *challenge.Plan, roster mesh.Roster, b *batch.Batch) {
	seat, seated := roster.Seat(b.Author)
	if b.Epoch <= a.settled || !seated {
		return
	}
	a.faulty = roster.Faulty()
	if len(b.Claims) > 0 && a.filed[b.Origin()] == nil {
		if f, ok := a.account(b.Epoch, b.Author, len(roster)).File(plan, b); ok {
			f.Open &^= a.state.Untimely(&f, plan.Catalog.Charter())
			e := &entry{Filing: f}
			a.insert(e)
			a.countBacklog(e, plan.Epoch)
		}
	}
	if b.Admissions.Size() > 0 {
		a.hearAdmissions(plan, roster, b)
	}
	a.hearStatements(roster, b)
	for v := range b.Votes.All() {
		if e := a.filed[v.Origin]; e != nil {
			a.count(e, b, v, seat, len(roster))
		}
	}
}

func (a *Agenda) account(epoch mesh.Epoch, id mesh.AuditorID, auditors int) *docket.Account {
	if a.accounts[author{epoch, id}] == nil {
		a.accounts[author{epoch, id}] = docket.NewAccount(auditors)
	}
	return a.accounts[author{epoch, id}]
}

func (a *Agenda) insert(e *entry) {
	for i := range docket.Members(e.Open) {
		if kind := e.Claims[i].Kind; kind.OfJob() {
			e.jobs |= 1 << i
		} else if kind == batch.Lost {
			e.losses |= 1 << i
		}
	}
	at, _ := slices.BinarySearchFunc(a.entries, e.Origin, func(e *entry, o batch.Origin) int { return e.Compare(o) })
	a.entries, a.filed[e.Origin] = slices.Insert(a.entries, at, e), e
}

// dropThrough forgets the filings of epochs up to last.
func (a *Agenda) dropThrough(last mesh.Epoch) {
	a.entries = slices.DeleteFunc(a.entries, func(e *entry) bool {
		if e.Epoch <= last {
			delete(a.filed, e.Origin)
		}
		return e.Epoch <= last
	})
	maps.DeleteFunc(a.admissions, func(epoch mesh.Epoch, _ *admissions) bool { return epoch <= last })
	for who := range a.accounts {
		if who.epoch <= last {
			delete(a.accounts, who)
		}
	}
}

// Learn replaces what was heard of epochs up to a verdict's with what that
// verdict left open. Votes count only in the epoch that casts them, so those
// on claims still open are cast again. Owed tells whether a copy is still due in
// the newest catalog version that the verdict adopts.
func (a *Agenda) Learn(epoch mesh.Epoch, state *docket.State, owed func(batch.Target) bool) {
	if epoch <= a.settled {
		return
	}
	before, follows := a.state, epoch == a.settled+1
	a.settled, a.state = epoch, state
	a.noteLapses(before, follows, owed)
	carried := make([]*entry, len(state.Filings))
	for i, f := range state.Filings {
		e := a.filed[f.Origin]
		if e == nil || e.Batch != f.Batch {
			e = new(entry)
		}
		if e.tally.epoch <= epoch {
			e.restart()
			e.tally = tally{}
		}
		e.Filing, e.pinned, e.unsaid = f, true, (e.confirmed|e.refuted)&f.Open
		carried[i] = e
	}
	a.noteExpired(carried)
	a.noteOverdue(carried)
	late := a.admittedLate()
	a.dropThrough(epoch)
	for _, e := range carried {
		a.insert(e)
	}
	a.learnLosses(before, owed, late)
	a.renewSkips(max(a.running, epoch+1))
	a.reopenLapsed()
	a.recount(epoch + 1)
}

// BeginSlot renews the budgets, and forgets what is too old to be decided.
func (a *Agenda) BeginSlot(epoch mesh.Epoch) {
	a.tick++
	if epoch != a.running {
		a.renewSkips(epoch)
	}
	a.handed, a.excused = newHanded(), a.honestMistakes(epoch)
	if epoch > docket.Lifetime {
		a.dropThrough(epoch - docket.Lifetime)
	}
	for _, e := range a.entries {
		e.tried = 0
	}
	a.updateScreenings(epoch)
	a.recount(epoch)
	a.adopt(epoch)
}

func (a *Agenda) recount(epoch mesh.Epoch) {
	clear(a.backlog)
	clear(a.pending)
	clear(a.claimed)
	for _, e := range a.entries {
		a.countBacklog(e, epoch)
	}
}

func (a *Agenda) countBacklog(e *entry, epoch mesh.Epoch) {
	if a.doubts(e.Author, epoch) {
		return
	}
	for i := range docket.Members(e.Open &^ (e.refuted | e.falls)) {
		if !a.reliable(e.claim(i)) || a.screenedOut(e.claim(i)) {
			continue
		}
		c := &e.Claims[i]
		undecided := e.stands>>i&1 == 0
		if undecided && e.confirmed>>i&1 != 0 && a.tick-e.reached[i] > stalledSlots+2*a.silentSlots {
			continue // few others can have heard it
		}
		first := a.claimed[subjectOf(c)]
		if first == nil || e.Compare(first.Origin) < 0 {
			a.claimed[subjectOf(c)] = e
		}
		if first == nil && undecided && !a.moot(c, e.Epoch, epoch) {
			if a.pending[c.Provider]++; c.Kind == batch.Lost {
				a.backlog[c.Provider]++
			}
		}
	}
}

// backlogPerRun is about how many claims the mesh can decide in an epoch for
// each run of a provider, within the cap on its load.
const backlogPerRun = 12

// Backlog returns how many claims that p has lost a copy await a decision.
func (a *Agenda) Backlog(p mesh.ProviderID) int { return a.backlog[p] }

// Pending returns how many claims about p await a decision.
func (a *Agenda) Pending(p mesh.ProviderID) int { return a.pending[p] }

// Swamped reports whether a provider has as many undecided claims of loss as an
// epoch can decide. Finding more of its losses is of no use for now.
func (a *Agenda) Swamped(plan *challenge.Plan, p mesh.ProviderID) bool {
	return a.backlog[p] >= backlogPerRun*max(1, plan.RunsOf(p))
}

// Claimed reports whether a copy is known to be lost, or is about to be rechecked
// on the word of an accuser in good standing.
func (a *Agenda) Claimed(t batch.Target) bool {
	return a.Lost(t) || a.claimed[subject{batch.Lost, t.Provider, t.Item}] != nil
}

// Restoring reports whether a lost copy is about to be rechecked, or needs no more votes to be restored.
func (a *Agenda) Restoring(t batch.Target) bool {
	s := subject{batch.Restored, t.Provider, t.Item}
	return a.claimed[s] != nil || a.suspicions[s] != nil
}

// moot reports whether deciding c, which dates from the epoch made, would change nothing.
func (a *Agenda) moot(c *batch.Claim, made, epoch mesh.Epoch) bool {
	switch c.Kind {
	case batch.WrongJob:
		return a.state.Barred(c.Provider, epoch)
	case batch.Unserved:
		return a.state.Barred(c.Provider, epoch) || a.state.Holding(c.Job) && made <= a.state.Hold(c.Provider, c.Job.ID()).Since
	case batch.RightJob:
		return !a.state.Holding(c.Job)
	case batch.Lost:
		t := batch.Target{Provider: c.Provider, Item: c.Item}
		return a.Lost(t) && (!a.Unavailable(t, made) || a.expected[copyID{c.Provider, c.Item}].first != 0)
	}
	return !a.Restorable(c.Provider, c.Item) || !restores(c, a.restorable(c.Provider, c.Item))
}

// mistakes counts an accuser's claims that came to nothing.
type mistakes struct {
	since mesh.Epoch // of the claims counted
	count int
	last  mesh.Epoch // in which they were too many, or 0
	most  int        // in one epoch, while the accuser has lately made too many
}

// lately reports whether there were too many in an epoch that still counts.
func (m mistakes) lately(epoch mesh.Epoch) bool { return m.last != 0 && epoch < m.last+docket.Lifetime }

// mistakesForgiven is how many an accuser may make in an epoch. A provider that
// drops requests makes honest ones look wrong now and then.
const mistakesForgiven = 3

// noteMistake records that a filing's claim came to nothing. No provider can cause that for a job.
func (a *Agenda) noteMistake(e *entry, c *batch.Claim) {
	if c.Kind.OfHold() {
		a.alarmists[e.Author] = max(a.alarmists[e.Author], e.Epoch)
		return
	}
	if c.Kind == batch.Lost && !a.doubts(e.Author, e.Epoch) { // a doubted accuser goes last everywhere
		a.noteFalseClaim(c.Provider, e.Author, e.Epoch)
	}
	m := a.wrong[e.Author]
	if e.Epoch > m.since {
		m.since, m.count = e.Epoch, 0
	}
	if !m.lately(e.Epoch) {
		m.most = 0
	}
	if m.count++; c.Kind == batch.WrongJob {
		m.last, m.most = max(m.last, e.Epoch), math.MaxInt
	} else if m.count > mistakesForgiven {
		m.last, m.most = max(m.last, e.Epoch), max(m.most, m.count)
	}
	a.wrong[e.Author] = m
}

// honestMistakes returns how many mistakes more than f accusers have lately made.
// One of those is honest, so providers that refuse some auditors can cause that many.
func (a *Agenda) honestMistakes(epoch mesh.Epoch) int {
	var counts []int
	for _, m := range a.wrong {
		if m.lately(epoch) {
			counts = append(counts, m.most)
		}
	}
	slices.Sort(counts)
	if at := len(counts) - 1 - a.faulty; at >= 0 {
		return counts[at]
	}
	return 0
}

// doubts reports whether an accuser has lately made too many mistakes, or a claim that its verdict lacked.
func (a *Agenda) doubts(accuser mesh.AuditorID, epoch mesh.Epoch) bool {
	m := a.wrong[accuser]
	return a.lapses.accusers[accuser] != 0 || m.lately(epoch) && (m.most == math.MaxInt || m.most-mistakesForgiven > a.excused)
}

// Doubted reports whether c's accuser has lately made too many mistakes.
func (a *Agenda) Doubted(c Case, epoch mesh.Epoch) bool {
	caught, ok := a.alarmists[c.Accuser]
	return a.doubts(c.Accuser, epoch) || ok && c.Kind.OfHold() && epoch < caught+slanderEpochs
}

// slanderEpochs is how long a false claim about a job discredits its accuser's others.
const slanderEpochs = 24

// Discredited reports whether c is about a job and its accuser has lately been
// wrong about one. A re-run is dear, so such a case is left unchecked.
func (a *Agenda) Discredited(c Case) bool {
	caught, ok := a.slanderers[c.Accuser]
	return ok && c.Kind.OfJob() && c.entry.Epoch < caught+slanderEpochs
}
