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
	counts
}

// counts has numbers of auditors, by open claim.
type counts struct {
	Confirmers, Refuters [batch.MaxClaims]int16 // Those that did both only confirm.
	Silent               [batch.MaxClaims]int16 // of the confirmers
}

// hold returns the filings that are open in the epoch, oldest first, with their votes.
func hold(in Input, authors [][]*batch.Batch) []*Ballot {
	filings := append(make([]Filing, 0, len(in.Prev.Filings)+min(len(in.Batches), MaxFilings)), in.Prev.Filings...)
	account := NewAccount(len(authors))
	for _, batches := range authors {
		account.reset(len(authors))
		for _, b := range batches {
			if f, ok := account.File(in.Drawn[b.Catalog], b); ok {
				f.Open &^= in.Prev.Untimely(&f, in.Charter)
				filings = append(filings, f)
			}
		}
	}
	slices.SortFunc(filings, func(a, b Filing) int { return a.Compare(b.Origin) })
	box := in.Ballots
	if box == nil {
		box = NewBallotBox(new(State), len(authors), 0)
	}
	return box.ballots(filings, authors)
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
