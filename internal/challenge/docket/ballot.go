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
		account := NewAccount(len(authors))
		for _, b := range batches {
			if f, ok := account.File(in.Drawn[b.Catalog], b); ok {
				ballots = append(ballots, &ballot{Filing: f})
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

// cast records votes from the batch by.
func (b *ballot) cast(by *batch.Batch, v batch.Votes) {
	b.refuted |= v.Refuted
	b.confirmed |= b.Confirmed(by, v)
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

// count adds up one auditor's votes, and makes way for the next one's.
func (b *ballot) count() {
	for i := range Members(b.confirmed) {
		b.confirmers[i]++
	}
	for i := range Members(b.refuted &^ b.confirmed) {
		b.refuters[i]++
	}
	b.confirmed, b.refuted = 0, 0
}
