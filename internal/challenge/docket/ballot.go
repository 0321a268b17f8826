package docket

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/batch"
)

// Ballot is a filing with the votes that one epoch's batches cast on it. Votes
// are not carried over: auditors repeat them while a claim stays open, so a
// change of roster needs no care.
type Ballot struct {
	Filing
	Confirmers, Refuters [batch.MaxClaims]int // by open claim; those that did both only confirm
	Silent               [batch.MaxClaims]int // of the confirmers
}

// hold returns the filings that are open in the epoch, oldest first, with their votes.
func hold(in Input, authors [][]*batch.Batch) []*Ballot {
	var ballots []*Ballot
	for _, f := range in.Prev.Filings {
		ballots = append(ballots, &Ballot{Filing: f})
	}
	account := NewAccount(len(authors))
	for _, batches := range authors {
		account.reset(len(authors))
		for _, b := range batches {
			if f, ok := account.File(in.Drawn[b.Catalog], b); ok {
				f.Open &^= in.Prev.Untimely(&f, in.Charter)
				ballots = append(ballots, &Ballot{Filing: f})
			}
		}
	}
	slices.SortFunc(ballots, func(a, b *Ballot) int { return a.Compare(b.Origin) })
	box := newBallotBox(ballots, in.Tags)
	for _, batches := range authors {
		for _, b := range batches {
			box.cast(b)
		}
		box.count()
	}
	box.finish()
	return ballots
}

// A ballotBox counts an epoch's votes, one auditor at a time.
type ballotBox struct {
	ballots []*Ballot // by origin, as are the next two
	origins []batch.Origin
	tallies []tally
	tags    *Tags
}

// tally is the little of a ballot that every vote on it touches.
type tally struct {
	open uint32
	// The votes of the auditor being read, which may be spread over its batches.
	confirmed, refuted, silent uint32
	// Most auditors vote alike on every open claim, and are counted here, not by claim.
	confirmers, refuters int32
	tagsKnown            bool
}

func newBallotBox(ballots []*Ballot, tags *Tags) *ballotBox {
	box := &ballotBox{ballots: ballots, tags: tags}
	for _, b := range ballots {
		box.origins, box.tallies = append(box.origins, b.Origin), append(box.tallies, tally{open: b.Open, tagsKnown: tags.knows(&b.Filing)})
	}
	return box
}

// cast records the votes in a batch. Both they and the ballots rise by origin, and
// an honest auditor votes on nearly all, so the next ballot is tried first.
func (box *ballotBox) cast(by *batch.Batch) {
	checks, place, next := box.tags.of(by), -1, 0
	for v := range by.Votes.All() {
		if place++; next == len(box.origins) || box.origins[next] != v.Origin {
			skipped, found := slices.BinarySearchFunc(box.origins[next:], v.Origin, batch.Origin.Compare)
			if next += skipped; !found {
				continue
			}
		}
		t, check := &box.tallies[next], unchecked
		if checks != nil && t.tagsKnown {
			check = checks[place]
		}
		if t.refuted |= v.Refuted; check == tagHolds {
			t.confirmed |= v.Confirmed
		} else if check == unchecked && v.Confirmed&t.open&^t.confirmed != 0 {
			t.confirmed |= box.ballots[next].Confirmed(by, v)
		}
		t.silent |= v.Silent
		next++
	}
}

// count adds up one auditor's votes, and makes way for the next one's.
func (box *ballotBox) count() {
	for i := range box.tallies {
		t := &box.tallies[i]
		confirmed, refuted := t.confirmed&t.open, t.refuted&t.open&^t.confirmed
		for claim := range Members(t.silent & confirmed) {
			box.ballots[i].Silent[claim]++
		}
		switch t.confirmed, t.refuted, t.silent = 0, 0, 0; {
		case confirmed|refuted == 0:
		case confirmed == t.open:
			t.confirmers++
		case refuted == t.open:
			t.refuters++
		default:
			box.ballots[i].add(confirmed, refuted, 1, 1)
		}
	}
}

func (box *ballotBox) finish() {
	for i, t := range box.tallies {
		box.ballots[i].add(t.open, t.open, int(t.confirmers), int(t.refuters))
	}
}

// add gives some claims so many more confirmers, and some so many more refuters.
func (b *Ballot) add(confirmed, refuted uint32, confirmers, refuters int) {
	for i := range Members(confirmed) {
		b.Confirmers[i] += confirmers
	}
	for i := range Members(refuted) {
		b.Refuters[i] += refuters
	}
}

// Confirmed returns the claims that votes in the batch by confirm: none, unless
// they are tied to this version of the filing. Refutations need no such tie. One
// meant for another version can only cost an accuser that signed two its own claim.
func (f *Filing) Confirmed(by *batch.Batch, v batch.Votes) uint32 {
	pinned := by.Version >= batch.V2 && by.Epoch > f.Epoch && v.Tag == batch.Tag{}
	if v.Confirmed == 0 || pinned || v.Tag == batch.NewTag(by.Seed(), f.Batch) {
		return v.Confirmed
	}
	return 0
}
