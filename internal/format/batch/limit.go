package batch

import "github.com/auditmesh/auditmesh/internal/mesh"

// MaxBytes bounds a batch under any charter.
const MaxBytes = 1 << 20

// A liar's positions and IDs would overflow a 32-bit int, and so change what is
// valid or crash scoring. This line keeps the program from being built for one.
const _ int = 1 << 32

// HeaderBytes bounds what a batch has before its body.
const HeaderBytes = 1 + 10 + 1 + 5 + 10 + 80 + 32 + 64

// Limit returns the most bytes that a batch may have. Liars can use all of them
// in every slot, so it is what an honest auditor can need and little more.
func Limit(c *mesh.Charter) int {
	// Three bits a run. Large providers add half a run to the average one's.
	n := uint64(len(c.Roster))
	halfRuns := c.Params.BatchProviders * (2*((c.Params.MinRuns+n-1)/n) + 1)
	return int(min(halfRuns*3/16+uint64(Reserved(c)), MaxBytes))
}

// Reserved returns the part of Limit that an honest auditor keeps free of
// results: 4 KiB for the header, claims and tickets, and a vote for each peer.
func Reserved(c *mesh.Charter) int { return 4096 + VoteBytes(c) }

// VoteBytes returns the part of Reserved that is for votes.
func VoteBytes(c *mesh.Charter) int { return 24 * len(c.Roster) }

// JobLimit returns the most job records that a batch may have. It binds only in a small
// mesh, whose few batches are large. In a mesh of 300, Limit allows fewer.
func JobLimit(c *mesh.Charter) int {
	if !c.Rules().LongJobLists {
		return 256
	}
	return MaxJobs
}
