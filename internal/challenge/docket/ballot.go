package docket

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/batch"
)

// ballot is a filing with the votes that one epoch's batches cast on it. Votes
// are not carried over: auditors repeat them while a claim stays open, so a
// change of roster needs no care.
type ballot struct {
	Filing
	confirmers, refuters [batch.MaxClaims]int // by claim; those that did both only confirm
	// The votes of the auditor being read, which may be spread over its batches.
	confirmed, refuted uint32
}

// hold returns the filings that are open in the epoch, oldest first, with their votes.
func hold(in Input, authors [][]*batch.Batch) []*ballot {
	var ballots []*ballot
	for _, f := range in.Prev.Filings {
		ballots = append(ballots, &ballot{Filing: f})
	}
	for _, batches := range authors {
		var earlier []*Filing
		for _, b := range batches {
			if len(b.Claims) > 0 && len(earlier) < turns(len(authors)) {
				filed := &ballot{Filing: file(in.Drawn[b.Catalog], b, earlier)}
				ballots, earlier = append(ballots, filed), append(earlier, &filed.Filing)
			}
		}
	}
	slices.SortFunc(ballots, func(a, b *ballot) int { return a.Compare(b.Origin) })
	byOrigin := make(map[batch.Origin]*ballot, len(ballots))
	for _, b := range ballots {
		byOrigin[b.Origin] = b
	}
	for _, batches := range authors {
		for _, b := range batches {
			for v := range b.Votes.All() {
				if on := byOrigin[v.Origin]; on != nil {
					on.cast(b, v)
				}
			}
		}
		for _, b := range ballots {
			b.count()
		}
	}
	return ballots
}

// cast records votes from the batch by. Refutations carry no tag: one meant for
// another version can only cost an accuser that signed two its own claim.
func (b *ballot) cast(by *batch.Batch, v batch.Votes) {
	b.refuted |= v.Refuted
	if v.Confirmed != 0 && v.Tag == batch.NewTag(by.Seed(), b.Batch) {
		b.confirmed |= v.Confirmed
	}
}

// count adds up one auditor's votes, and makes way for the next one's.
func (b *ballot) count() {
	for i := range members(b.confirmed) {
		b.confirmers[i]++
	}
	for i := range members(b.refuted &^ b.confirmed) {
		b.refuters[i]++
	}
	b.confirmed, b.refuted = 0, 0
}
