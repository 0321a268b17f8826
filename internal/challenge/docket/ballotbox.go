package docket

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A BallotBox counts an epoch's votes, one auditor at a time. Given the batches as they arrive, it checks each
// tag at once, and counts an auditor when it has all of its batches. Counting for an input set then redoes only the
// auditors whose batches differ. So it changes only the time taken. It is not safe for concurrent use.
type BallotBox struct {
	slots   int
	origins []batch.Origin // rising
	tallies []tally        // in the same order
	filed   int32          // tallies that have been opened
	voters  []voter        // by seat
	checks  []tagCheck     // scratch
}

// tally has the votes on one version of a filing.
type tally struct {
	batch    mesh.Hash
	number   int32 // in the order of opening
	replaced bool  // Another version had the origin before, and tags may have been checked for that.
	claims   uint32
	// The votes of the auditor being read, which may be spread over its batches.
	confirmed, refuted, silent uint32
	// Most auditors vote alike on every claim, and are counted here. The others are counted by claim.
	confirmers, refuters int16
	byClaim              *counts
}

// voter is what a box has of one auditor.
type voter struct {
	heard  [mesh.MaxSlots]*batch.Batch
	checks [mesh.MaxSlots][]tagCheck // of those batches, by the vote's place

	counted []*batch.Batch // Their votes are in the tallies with numbers below upTo.
	upTo    int32
	strays  bool // They may have votes that belong in later tallies.
}

// tagCheck is what a vote's tag showed for the first version of its filing.
type tagCheck uint8

const (
	unchecked tagCheck = iota // the filing had not been heard
	tagHolds
	tagFails
)

// NewBallotBox returns an empty box for the epoch after the one that left prev.
func NewBallotBox(prev *State, seats, slots int) *BallotBox {
	box := &BallotBox{slots: slots, voters: make([]voter, seats)}
	for i := range prev.Filings {
		box.open(&prev.Filings[i], false)
	}
	return box
}

// open makes sure of a tally for a filing's origin, and returns it. If asked, it replaces that of another version.
func (box *BallotBox) open(f *Filing, replace bool) *tally {
	at, found := slices.BinarySearchFunc(box.origins, f.Origin, batch.Origin.Compare)
	if !found {
		box.origins, box.tallies = slices.Insert(box.origins, at, f.Origin), slices.Insert(box.tallies, at, tally{})
	} else if !replace || box.tallies[at].batch == f.Batch {
		return &box.tallies[at]
	}
	box.tallies[at] = tally{batch: f.Batch, number: box.filed, replaced: found, claims: 1<<len(f.Claims) - 1}
	box.filed++
	for seat := 0; found && seat < len(box.voters); seat++ {
		box.voters[seat].strays = true
	}
	return &box.tallies[at]
}

// Hear takes a seat's batch of the epoch. It ignores all but the first for a slot.
func (box *BallotBox) Hear(seat int, b *batch.Batch) {
	v := &box.voters[seat]
	if v.heard[b.Slot] != nil {
		return
	}
	if len(b.Claims) > 0 {
		box.open(&Filing{Origin: b.Origin(), Batch: b.ID(), Claims: b.Claims}, false)
	}
	checks, next := box.checks[:0], 0
	for vote := range b.Votes.All() {
		check := unchecked
		if t := box.seek(&next, vote.Origin); t != nil && vote.Confirmed != 0 {
			check = t.check(b, vote)
		}
		checks = append(checks, check)
	}
	v.heard[b.Slot], v.checks[b.Slot], box.checks = b, slices.Clone(checks), checks
	if all := v.heard[:box.slots]; !slices.Contains(all, nil) {
		box.recount(v, all)
	}
}

// seek returns the tally of an origin, or nil. It looks from a place on, and moves that past the origin.
// Votes rise by origin, and an honest auditor votes on nearly all filings, so the place is tried first.
func (box *BallotBox) seek(place *int, origin batch.Origin) *tally {
	if *place == len(box.origins) || box.origins[*place] != origin {
		skipped, found := slices.BinarySearchFunc(box.origins[*place:], origin, batch.Origin.Compare)
		if *place += skipped; !found {
			return nil
		}
	}
	*place++
	return &box.tallies[*place-1]
}

func (t *tally) check(by *batch.Batch, v batch.Votes) tagCheck {
	if f := (Filing{Origin: v.Origin, Batch: t.batch}); f.Confirmed(by, v) == 0 {
		return tagFails
	}
	return tagHolds
}

// ballots returns filings with the votes of each seat's batches.
func (box *BallotBox) ballots(filings []Filing, authors [][]*batch.Batch) []*Ballot {
	for i := range filings {
		box.open(&filings[i], true)
	}
	for seat, batches := range authors {
		box.recount(&box.voters[seat], batches)
	}
	all, ballots, next := make([]Ballot, len(filings)), make([]*Ballot, len(filings)), 0
	for n, f := range filings {
		b, t := &all[n], box.seek(&next, f.Origin)
		b.Filing, ballots[n] = f, b
		for i := range Members(f.Open) {
			if t.byClaim != nil {
				b.Confirmers[i], b.Refuters[i], b.Silent[i] = t.byClaim.Confirmers[i], t.byClaim.Refuters[i], t.byClaim.Silent[i]
			}
			b.Confirmers[i], b.Refuters[i] = b.Confirmers[i]+t.confirmers, b.Refuters[i]+t.refuters
		}
	}
	return ballots
}

// recount brings every tally to have the votes of some batches, in place of their author's that it had.
func (box *BallotBox) recount(v *voter, batches []*batch.Batch) {
	if !slices.EqualFunc(v.counted, batches, func(a, b *batch.Batch) bool { return a.ID() == b.ID() }) {
		box.count(v, 0, v.upTo, -1)
		v.counted, v.upTo, v.strays = batches, 0, true
	}
	if v.strays && v.upTo < box.filed {
		v.strays = box.count(v, v.upTo, box.filed, 1)
	}
	v.upTo = box.filed
}

// count adds a voter's counted batches, with a weight, to the tallies with numbers from first up to end.
// It reports whether they have a vote for which there is no tally.
func (box *BallotBox) count(v *voter, first, end int32, weight int16) (strays bool) {
	if len(v.counted) == 0 {
		return false
	}
	for _, by := range v.counted {
		var checks []tagCheck
		if heard := v.heard[by.Slot]; heard != nil && heard.ID() == by.ID() {
			checks = v.checks[by.Slot]
		}
		place, next := -1, 0
		for vote := range by.Votes.All() {
			place++
			t, check := box.seek(&next, vote.Origin), unchecked
			if strays = strays || t == nil; t == nil || t.number < first || t.number >= end {
				continue
			}
			if checks != nil && !t.replaced {
				check = checks[place]
			}
			if check == unchecked && vote.Confirmed&t.claims&^t.confirmed != 0 {
				check = t.check(by, vote)
			}
			if check == tagHolds {
				t.confirmed |= vote.Confirmed
			}
			t.refuted, t.silent = t.refuted|vote.Refuted, t.silent|vote.Silent
		}
	}
	for i := range box.tallies {
		box.tallies[i].enter(weight)
	}
	return strays
}

// enter counts the votes of the auditor being read, and makes way for the next one's.
func (t *tally) enter(weight int16) {
	confirmed, refuted := t.confirmed&t.claims, t.refuted&t.claims&^t.confirmed
	silent := t.silent & confirmed
	switch t.confirmed, t.refuted, t.silent = 0, 0, 0; {
	case confirmed|refuted == 0:
	case confirmed == t.claims && silent == 0:
		t.confirmers += weight
	case refuted == t.claims:
		t.refuters += weight
	default:
		if t.byClaim == nil {
			t.byClaim = new(counts)
		}
		for i := range Members(confirmed) {
			t.byClaim.Confirmers[i] += weight
			t.byClaim.Silent[i] += weight * int16(silent>>i&1)
		}
		for i := range Members(refuted) {
			t.byClaim.Refuters[i] += weight
		}
	}
}
