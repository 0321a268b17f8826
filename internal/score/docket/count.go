package docket

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/job"
	"github.com/auditmesh/auditmesh/internal/exchange/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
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
				filed := &ballot{Filing: file(in.Plan, b, earlier)}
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

// countReporters returns, for each position below size, how many auditors
// listed it in the given set of any of their batches.
func countReporters(authors [][]*batch.Batch, size int, set func(*batch.Batch) batch.Set) []uint32 {
	reporters, last := make([]uint32, size), make([]uint16, size)
	for seat, batches := range authors {
		for _, b := range batches {
			for at := range set(b).All() {
				if at >= size {
					break
				}
				if last[at] != uint16(seat+1) {
					last[at] = uint16(seat + 1)
					reporters[at]++
				}
			}
		}
	}
	return reporters
}

func countShutOuts(authors [][]*batch.Batch, providers []ProviderFindings) {
	for id, n := range countReporters(authors, len(providers), func(b *batch.Batch) batch.Set { return b.ShutOut }) {
		providers[id].ShutOutBy, providers[id].ShutOut = n, int(n) > mesh.Faulty(len(authors))
	}
}

// findIdle returns, by seat, who listed false tickets according to more than f
// peers, or listed too few for the passes that it reported.
func findIdle(authors [][]*batch.Batch) []bool {
	idle := make([]bool, len(authors))
	for seat, n := range countReporters(authors, len(authors), func(b *batch.Batch) batch.Set { return b.Idle }) {
		idle[seat] = int(n) > mesh.Faulty(len(authors)) || tooFewTickets(authors[seat])
	}
	return idle
}

// tooFewTickets reports a shortfall of more than six standard deviations, which
// an auditor that read all it reported meets in under one epoch in 10^9.
func tooFewTickets(batches []*batch.Batch) bool {
	expected, listed := 0, 0
	for _, b := range batches {
		passed := b.Results.PassedRuns()
		expected += passed / challenge.Odds(passed)
		listed += b.Tickets.Len()
	}
	short := expected - listed
	return short > 0 && short*short > 36*expected
}

// countJobs counts each job that a client vouched for once. Honest auditors
// check what they carry, so after one forgery its author's records are not read:
// otherwise forgeries could cost seconds of signature checks.
func countJobs(in Input, authors [][]*batch.Batch, providers []ProviderFindings) {
	clients, counted := job.ClientsOf(in.Charter), map[mesh.Hash]bool{}
	for _, batches := range authors {
		for _, b := range batches {
			records, ok := in.Vouchers.Check(in.Mesh, clients, b)
			if !ok {
				break
			}
			for _, rec := range records {
				if id := rec.ID(); !counted[id] && int(rec.Provider) < len(providers) {
					counted[id] = true
					providers[rec.Provider].Jobs++
				}
			}
		}
	}
}
