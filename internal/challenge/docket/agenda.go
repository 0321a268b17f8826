package docket

import (
	"slices"
	"sort"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Vote is what rechecking a claim found.
type Vote uint8

// The votes.
const (
	Undecided Vote = iota // recheck again in a later slot
	Confirm
	Refute
	// Dismiss refutes a claim whose record is not properly signed. That does not
	// discredit its accuser, for whom another key may have been in force.
	Dismiss
	// NoResult is Undecided after a re-run that gave nothing. The accuser is
	// doubted, or such claims could take all the time that there is for re-runs.
	NoResult
)

// Case is one claim to recheck.
type Case struct {
	*batch.Claim
	Accuser mesh.AuditorID
	entry   *entry
	bit     uint32
}

// entry is a filing and this auditor's progress on it. Bit i is claim i.
type entry struct {
	Filing
	busy, tried        uint32 // being rechecked; handed out in this slot
	confirmed, refuted uint32
	unsaid             uint32 // decided, and not yet in a batch
}

// budget is what the cap on rechecks in a slot applies to.
type budget struct {
	provider mesh.ProviderID
	doubted  bool
}

// Agenda is one auditor's share of the docket: claims to recheck, votes to
// cast, and suspicions of its own to raise. It is not safe for concurrent use.
type Agenda struct {
	state   *State
	settled mesh.Epoch // of the verdict that state came from

	entries []*entry // oldest first
	filed   map[batch.Origin]*entry
	handed  map[budget]int // rechecks in this slot
	// doubted holds the epoch of each accuser's last claim that proved false.
	doubted map[mesh.AuditorID]mesh.Epoch
	// slanderers made a claim about a job that proved false. Jobs are
	// deterministic, so no provider can trick an honest auditor into that.
	slanderers map[mesh.AuditorID]mesh.Epoch
	suspicions map[subject]*suspicion
}

// NewAgenda returns the empty agenda.
func NewAgenda() *Agenda {
	return &Agenda{
		state: new(State),
		filed: map[batch.Origin]*entry{}, handed: map[budget]int{}, doubted: map[mesh.AuditorID]mesh.Epoch{},
		slanderers: map[mesh.AuditorID]mesh.Epoch{}, suspicions: map[subject]*suspicion{},
	}
}

// State returns the state of the latest verdict learnt.
func (a *Agenda) State() *State { return a.state }

// Hear takes the claims of a batch, the auditor's own included.
func (a *Agenda) Hear(plan *challenge.Plan, auditors int, b *batch.Batch) {
	if len(b.Claims) == 0 || b.Epoch <= a.settled || a.filed[b.Origin()] != nil {
		return
	}
	if earlier := a.filings(b.Epoch, b.Author); len(earlier) < turns(auditors) {
		a.insert(&entry{Filing: file(plan, b, earlier)})
	}
}

// filings returns what an author has filed in an epoch.
func (a *Agenda) filings(epoch mesh.Epoch, author mesh.AuditorID) (filings []*Filing) {
	for slot := range mesh.Slot(mesh.MaxSlots) {
		if e := a.filed[batch.Origin{Epoch: epoch, Slot: slot, Author: author}]; e != nil {
			filings = append(filings, &e.Filing)
		}
	}
	return filings
}

func (a *Agenda) insert(e *entry) {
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
}

// Learn replaces what was heard of epochs up to a verdict's with what that
// verdict left open. Votes count only in the epoch that casts them, so those
// on claims still open are cast again.
func (a *Agenda) Learn(epoch mesh.Epoch, state *State) {
	if epoch <= a.settled {
		return
	}
	a.settled, a.state = epoch, state
	carried := make([]*entry, len(state.Filings))
	for i, f := range state.Filings {
		e := a.filed[f.Origin]
		if e == nil || e.Batch != f.Batch {
			e = new(entry)
		}
		e.Filing, e.unsaid = f, (e.confirmed|e.refuted)&f.Open
		carried[i] = e
	}
	a.dropThrough(epoch)
	for _, e := range carried {
		a.insert(e)
	}
}

// BeginSlot renews the budgets, and forgets what is too old to be decided.
func (a *Agenda) BeginSlot(epoch mesh.Epoch) {
	clear(a.handed)
	if epoch > Lifetime {
		a.dropThrough(epoch - Lifetime)
	}
	for _, e := range a.entries {
		e.tried = 0
	}
}

// Due hands out up to limit claims to recheck, oldest first. The caller answers
// each with Conclude. Providers for which skip is true keep their claims waiting.
//
// A provider's rechecks in a slot are capped at what would clear, in an epoch, a
// claim from every run of every auditor. So liars can neither bury a true claim
// nor turn the mesh into a flood against one provider. Accusers that were lately
// wrong share a second such budget, so their claims delay nobody else's. They
// are not ignored, because a provider can make an honest accuser look wrong.
func (a *Agenda) Due(plan *challenge.Plan, auditors, slots, limit int, skip func(mesh.ProviderID) bool) (due []Case) {
	for _, e := range a.entries {
		waiting := e.Open &^ (e.busy | e.tried | e.confirmed | e.refuted)
		if waiting == 0 {
			continue
		}
		for i := range members(waiting) {
			if len(due) >= limit {
				return due
			}
			c, bit := &e.Claims[i], uint32(1)<<i
			e.tried |= bit
			next := Case{c, e.Author, e, bit}
			from := budget{c.Provider, a.Doubted(next, plan.Epoch)}
			if a.handed[from]*slots >= auditors*max(1, plan.RunsOf(c.Provider)) ||
				a.moot(c, plan.Epoch) || a.Discredited(next) || c.Kind != batch.WrongJob && skip(c.Provider) {
				continue
			}
			a.handed[from]++
			e.busy |= bit
			due = append(due, next)
		}
	}
	return due
}

// moot reports whether the latest verdict already says what c claims.
func (a *Agenda) moot(c *batch.Claim, epoch mesh.Epoch) bool {
	if c.Kind == batch.WrongJob {
		return a.state.Barred(c.Provider, epoch)
	}
	return (a.state.Loss(c.Provider, c.Item) != nil) == (c.Kind == batch.Lost)
}

// Doubted reports whether a recent claim by c's accuser came to nothing.
func (a *Agenda) Doubted(c Case, epoch mesh.Epoch) bool {
	wrongIn, wrong := a.doubted[c.Accuser]
	return wrong && epoch < wrongIn+Lifetime
}

// slanderEpochs is how long a false claim about a job discredits its accuser's others.
const slanderEpochs = 24

// Discredited reports whether c is about a job and its accuser has lately been
// wrong about one. A re-run is dear, so such a case is left unchecked.
func (a *Agenda) Discredited(c Case) bool {
	caught, ok := a.slanderers[c.Accuser]
	return ok && c.Kind == batch.WrongJob && c.entry.Epoch < caught+slanderEpochs
}

// Conclude records the vote on a case from Due.
func (a *Agenda) Conclude(c Case, vote Vote) {
	e := c.entry
	e.busy &^= c.bit
	if vote != Undecided && vote != Confirm {
		a.doubted[c.Accuser] = max(a.doubted[c.Accuser], e.Epoch)
	}
	switch vote {
	case Undecided, NoResult:
		return
	case Confirm:
		e.confirmed |= c.bit
	case Refute, Dismiss:
		e.refuted |= c.bit
		if vote == Refute && c.Kind == batch.WrongJob {
			a.slanderers[c.Accuser] = e.Epoch
		}
	}
	e.unsaid |= c.bit
}

// Votes returns the votes not yet cast, oldest first and within room bytes, for
// a batch of the given epoch and seed.
func (a *Agenda) Votes(epoch mesh.Epoch, seed challenge.Seed, room int) batch.VoteList {
	var votes []batch.Votes
	for _, e := range a.entries {
		if e.unsaid == 0 || e.Epoch > epoch || len(votes) == batch.MaxVotes {
			continue
		}
		v := batch.Votes{Origin: e.Origin, Confirmed: e.confirmed & e.unsaid, Refuted: e.refuted & e.unsaid}
		if v.Confirmed != 0 {
			v.Tag = batch.NewTag(seed, e.Batch)
		}
		votes = append(votes, v)
	}
	votes = votes[:sort.Search(len(votes), func(last int) bool { return batch.NewVoteList(votes[:last+1]).SizeIn(batch.V1) > room })]
	for _, v := range votes {
		a.filed[v.Origin].unsaid = 0
	}
	return batch.NewVoteList(votes)
}
