package agenda

import (
	"sort"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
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
	// Overtaken refutes a claim that may have been true when it was made: the
	// copy has been released since. Its accuser is not doubted.
	Overtaken
	// Silent is Confirm for a copy that was not served, and not refused either.
	Silent
)

// Conclude records the vote on a case from Due.
func (a *Agenda) Conclude(c Case, vote Vote) {
	e := c.entry
	e.busy &^= c.bit
	if (vote == Refute || vote == Dismiss || vote == NoResult) && e.falls&c.bit == 0 {
		a.noteMistake(e, c.Claim)
	}
	switch vote {
	case Undecided, NoResult:
		return
	case Silent:
		e.confirmed, e.silentOn = e.confirmed|c.bit, e.silentOn|c.bit
	case Confirm:
		e.confirmed |= c.bit
	case Refute, Dismiss, Overtaken:
		e.refuted |= c.bit
		if vote == Refute && c.Kind == batch.WrongJob {
			a.slanderers[c.Accuser] = e.Epoch
		}
	}
	e.unsaid |= c.bit
}

// Votes returns the votes not yet cast, oldest first and within room bytes, for
// a batch of the plan with the given seed.
func (a *Agenda) Votes(plan *challenge.Plan, seed challenge.Seed, room int) batch.VoteList {
	var votes []batch.Votes
	for _, e := range a.entries {
		if e.unsaid != 0 && e.Epoch <= plan.Epoch && len(votes) < batch.MaxVotes {
			votes = append(votes, e.votes(plan, seed))
		}
	}
	tooLong := func(last int) bool { return batch.NewVoteList(votes[:last+1]).SizeIn(plan.Version()) > room }
	if len(votes) > 0 && tooLong(len(votes)-1) {
		votes = votes[:sort.Search(len(votes), tooLong)]
	}
	for _, v := range votes {
		a.filed[v.Origin].unsaid = 0
	}
	return batch.NewVoteList(votes)
}

// votes returns the shortest way to cast the votes that are unsaid.
func (e *entry) votes(plan *challenge.Plan, seed challenge.Seed) batch.Votes {
	v := batch.Votes{Origin: e.Origin, Confirmed: e.confirmed & e.unsaid, Refuted: e.refuted & e.unsaid}
	short, all := plan.Version() >= batch.V2, uint32(1<<len(e.Claims)-1)
	if e.pinned {
		all = e.Open
	}
	if plan.Catalog.Charter().Rules().MarksUnavailable {
		v.Silent = v.Confirmed & e.silentOn
	}
	if short && e.confirmed&all == all && v.Silent == 0 {
		v.Confirmed, v.Refuted = batch.AllClaims, 0
	} else if short && e.refuted&all == all {
		v.Confirmed, v.Refuted = 0, batch.AllClaims
	}
	if v.Confirmed != 0 && (!short || !e.pinned) {
		v.Tag = batch.NewTag(seed, e.Batch)
	}
	return v
}

// tally is the votes on a filing that have been heard in one epoch.
type tally struct {
	epoch         mesh.Epoch
	stands, falls uint32 // claims that the votes so far decide
	// shaky has the claims of loss that stand although some refute them. Those who have
	// not voted could still bring such a claim down. It also has those that only liars may have
	// made a matter of unavailability, which would put off the copy's repair.
	shaky uint32
	// decidedAfter is how many epochs after its own the votes that decided each claim were cast.
	decidedAfter [batch.MaxClaims]uint8
	*counts      // nil until the first vote, and once no vote can change anything
}

type counts struct {
	confirmers, refuters [batch.MaxClaims]uint16
	silent               [batch.MaxClaims]uint16 // of the confirmers
	screenedOut          [batch.MaxClaims]uint8  // of the refuters, those that are screeners
	screenedIn           [batch.MaxClaims]uint8  // and of the confirmers
	voted                []uint32                // by seat
}

// votesOn returns the confirmations and refutations of claim i that the epoch can
// expect. Until the last epoch's have been cast again, they stand in.
func (e *entry) votesOn(i int, at Occasion) (yes, no int) {
	if e.counts != nil && (e.tally.epoch == at.Epoch || at.Slot < recastSlots) {
		yes, no = int(e.confirmers[i]), int(e.refuters[i])
	}
	if e.earlier != nil && at.Slot < recastSlots {
		yes, no = max(yes, int(e.earlier.confirmers[i])), max(no, int(e.earlier.refuters[i]))
	}
	return yes, no
}

// decidedBy reports whether the votes heard in epochs up to last decided claim i.
func (e *entry) decidedBy(i int, last mesh.Epoch) bool {
	return (e.stands|e.falls)>>i&1 != 0 && e.Epoch+mesh.Epoch(e.decidedAfter[i]) <= last
}

// refutations returns the most that claim i has had in one of the last two epochs with votes.
func (e *entry) refutations(i int) int {
	_, no := e.votesOn(i, Occasion{})
	return no
}

// recastSlots is by when an epoch's votes on the claims that it takes over are heard.
const recastSlots = 3

// restart begins the count of a later epoch's votes.
func (e *entry) restart() {
	if e.counts != nil {
		e.earlier, e.counts = &counts{confirmers: e.confirmers, refuters: e.refuters}, nil
	}
}

// votable returns the open claims on which a vote can still count.
func (e *entry) votable() uint32 { return e.undecided() | e.Open&e.stands&e.losses }

// count adds votes from a batch by the auditor in a seat.
func (a *Agenda) count(e *entry, by *batch.Batch, v batch.Votes, seat, auditors int) {
	if by.Epoch < max(e.Epoch, e.tally.epoch) || e.votable() == 0 {
		return
	}
	if by.Epoch > e.tally.epoch || e.counts == nil {
		e.restart()
		e.tally.epoch, e.counts = by.Epoch, &counts{voted: make([]uint32, auditors)}
	}
	if seat >= len(e.voted) || (v.Confirmed|v.Refuted)&e.votable()&^e.voted[seat] == 0 {
		return
	}
	confirmed := e.Confirmed(by, v)
	fresh := (confirmed | v.Refuted) & e.votable() &^ e.voted[seat]
	e.voted[seat] |= fresh
	// No claim is decided by fewer votes of one kind.
	least := uint16(docket.FallingVotes(batch.Lost, auditors))
	for i := range docket.Members(fresh) {
		votes, screened := &e.refuters[i], &e.screenedOut[i]
		if confirmed>>i&1 != 0 {
			votes, screened = &e.confirmers[i], &e.screenedIn[i]
			e.silent[i] += uint16(v.Silent >> i & 1)
		}
		if e.screenedBy(seat, auditors) {
			*screened++
		}
		if 2*e.screenedIn[i] > screeners {
			e.borneOut |= 1 << i
		}
		if *votes++; *votes >= least || e.stands>>i&1 != 0 {
			a.decide(e, i, by.Epoch, auditors)
		}
	}
	if e.votable() == 0 {
		e.counts = nil
	}
}

// decide notes what the votes heard in an epoch make of claim i. On a lapsed subject only a verdict decides.
func (a *Agenda) decide(e *entry, i int, epoch mesh.Epoch, auditors int) {
	c, bit, yes, no := &e.Claims[i], uint32(1)<<i, int(e.confirmers[i]), int(e.refuters[i])
	expired := a.shortLives && !c.Kind.OfJob() && epoch >= e.Epoch+docket.CopyLifetime // though no verdict has said so yet
	if expired || a.lapsed(subjectOf(c)) {
		return
	}
	if (e.stands|e.falls)&bit == 0 {
		e.decidedAfter[i] = uint8(min(epoch-e.Epoch, docket.Lifetime))
	}
	if docket.Falls(c.Kind, yes, no, auditors) {
		if e.stands, e.falls = e.stands&^bit, e.falls|bit; e.refuted&bit == 0 {
			a.noteMistake(e, c)
		}
	} else if e.stands&bit == 0 && docket.Stands(c.Kind, yes, no, auditors) {
		e.stands |= bit
		if a.noteStanding(c, epoch); c.Kind == batch.Lost {
			a.noteTrueClaim(c.Provider, e.Author)
		}
	}
	silent := int(e.silent[i])
	hushed := docket.Unavailable(yes, silent, auditors) && silent <= mesh.Faulty(auditors)
	if e.shaky &^= bit; e.stands&e.losses&bit != 0 && (hushed || no > 0 && docket.Falls(c.Kind, yes, auditors-yes, auditors)) {
		e.shaky |= bit
	}
}
