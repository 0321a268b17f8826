// Package docket is about what single reports cannot decide: which copies are lost,
// which job results are wrong, which providers shut auditors out, and which
// auditors do no work.
//
// A copy is seen too rarely for honest reports to outvote liars. So a report is
// only a claim. Every auditor rechecks it and votes, and it stands once more
// than f confirm it, since one of those is honest. A provider's own
// admission needs no votes.
//
// This package has what all auditors and all versions of the rules share: the state that
// verdicts carry, the caps, and the counting of votes. The rules under package score
// decide what follows from the counts. Package agenda is one auditor's side.
package docket

import (
	"iter"
	"math/bits"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// Lifetime is the number of epochs, its own included, in which a claim can
	// be decided. One that nobody could recheck by then expires.
	Lifetime = 4
	// CopyLifetime replaces it for claims about copies, where batches are V2.
	// Every open one is a row of each verdict, and can be made again at little cost.
	CopyLifetime = 2
	// ConvictedWithin is how many verdicts after the one that counts a job can convict its provider,
	// unless the job is held or verdicts are thin. The claim has a Lifetime to be made, and one to be decided.
	ConvictedWithin = 2 * (Lifetime - 1)
	// ConvictionEpochs is the least number of verdicts that list a wrong result, from rules 4 on.
	ConvictionEpochs = 2 * Lifetime
	// ReadWhole is the size of the largest copy that a voter reads whole. Larger
	// reads by every auditor would starve the provider's challenges.
	ReadWhole = 16 << 10
	// NewcomerJobs is how many jobs a provider must have on record before its
	// results are re-run at the ordinary rate.
	NewcomerJobs = 10
	// MaxFilings is how many batches of the whole mesh may make claims in an
	// epoch. Every auditor rechecks and votes on each, so without it the votes
	// would grow with the square of the roster.
	MaxFilings = 3000
)

// Filing is the claims of one batch.
type Filing struct {
	batch.Origin
	Batch  mesh.Hash
	Claims []batch.Claim // those not in Open may be zero or missing
	Open   uint32        // bit i is set while claim i awaits a decision
}

// Members yields the indexes of the bits set in mask.
func Members(mask uint32) iter.Seq[int] {
	return func(yield func(int) bool) {
		for ; mask != 0 && yield(bits.TrailingZeros32(mask)); mask &= mask - 1 {
		}
	}
}

// ClaimOn returns a claim about the range t.
func ClaimOn(kind batch.ClaimKind, t batch.Target) batch.Claim {
	return batch.Claim{
		Kind: kind, Provider: t.Provider, Item: t.Item,
		Chunk: t.Offset / batch.ChunkBytes, Chunks: uint8((t.Length + batch.ChunkBytes - 1) / batch.ChunkBytes),
	}
}

// Locate returns the range that a claim about an item names. It reports false
// if the provider does not owe that range: the copy is not in the catalog, is
// still being copied or has been released. It fails only on a damaged catalog.
func Locate(plan *challenge.Plan, c *batch.Claim) (t batch.Target, owed bool, err error) {
	err = LocateAll(plan, []batch.Claim{*c}, func(_ int, found batch.Target) { t, owed = found, true })
	return t, owed, err
}

// LocateAll is Locate for many claims, whose look-ups overlap. It calls owed in order.
func LocateAll(plan *challenge.Plan, claims []batch.Claim, owed func(i int, t batch.Target)) error {
	return (*Locator)(nil).Owed(plan, len(claims), func(i int) batch.Claim { return claims[i] }, owed)
}

// claimedRange returns the range that c names in an item of a size.
func claimedRange(c *batch.Claim, size uint64) batch.Target {
	whole := batch.Target{Provider: c.Provider, Item: c.Item, Size: size}
	return whole.Around(c.Chunk*batch.ChunkBytes, uint64(c.Chunks))
}
