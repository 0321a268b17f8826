package docket

import (
	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/job"
	"github.com/auditmesh/auditmesh/internal/exchange/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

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
