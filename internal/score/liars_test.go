package score

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// extreme returns a number up to most, with a liking for both ends.
func extreme(r *rand.Rand, most uint64) uint64 {
	return [...]uint64{0, most, min(r.Uint64N(8), most), r.Uint64N(most)}[r.IntN(4)]
}

func extremeSet(r *rand.Rand, limit uint64) batch.Set {
	var positions []int
	for range r.IntN(8) {
		positions = append(positions, int(extreme(r, limit-1)))
	}
	return batch.NewSet(slices.Compact(slices.Sorted(slices.Values(positions))))
}

// anyEvidence claims anything, and confirms every claim of the batches before.
func (c *chain) anyEvidence(r *rand.Rand, seed [32]byte, before []*batch.Batch) batch.Evidence {
	rec := job.Record{Job: job.Job{Epoch: c.last.Epoch + 1, Provider: mesh.ProviderID(extreme(r, 1<<32-1))}}
	rec.Client, rec.Due = job.Tag(c.Genesis.Charter.Archive), rec.Epoch
	e := batch.Evidence{
		Claims:  []batch.Claim{{Kind: batch.WrongJob, Job: &rec}},
		ShutOut: extremeSet(r, batch.MaxRuns), Jobs: batch.NewJobList(rec),
		Tickets: extremeSet(r, batch.MaxRuns), Idle: extremeSet(r, mesh.MaxAuditors),
	}
	for range r.IntN(batch.MaxClaims) {
		e.Claims = append(e.Claims, batch.Claim{
			Kind: batch.ClaimKind(r.IntN(2)), Provider: mesh.ProviderID(extreme(r, 1<<32-1)), Item: c.items[r.IntN(len(c.items))].ID,
			Chunk: extreme(r, 1<<52-1), Chunks: uint8(1 + r.IntN(batch.MaxChunks)),
		})
	}
	var votes []batch.Votes
	for _, b := range before {
		votes = append(votes, batch.Votes{Origin: b.Origin(), Confirmed: 1<<32 - 1, Tag: batch.NewTag(seed, b.ID())})
	}
	e.Votes = batch.NewVoteList(votes)
	return e
}

// lie returns valid batches that say anything, under any version of the catalog.
func (c *chain) lie(r *rand.Rand, seats ...int) (batches []*batch.Batch) {
	scope := batch.Scope{Mesh: c.last.Mesh, Slots: slots, Charter: c.Genesis.Charter}
	for slot := range mesh.Slot(slots) {
		for _, seat := range seats {
			h := batch.Header{Epoch: c.last.Epoch + 1, Slot: slot, Author: mesh.AuditorID(seat), Catalog: r.Uint64N(5)}
			all := anything(r, Layout{0, r.IntN(400)})[0]
			results := batch.Compress(all)
			if more := r.IntN(2) * int(extreme(r, uint64(batch.MaxRuns-len(all)))); more > 0 {
				results.Runs, results.Ended = len(all)+more, int(extreme(r, uint64(more)))
			}
			body := batch.Body{Results: results, Evidence: c.anyEvidence(r, batch.Seed(c.Auditors[seat], scope.Mesh, h.Epoch, slot), batches)}
			batches = append(batches, must(scope.Open(batch.Sign(c.Auditors[seat], scope.Mesh, h, body).Bytes())))
		}
	}
	return batches
}

// In the last epochs more than f lie, which voids the promise, and must still be scored.
func TestPromise6NoValidBatchStopsScoringOrHarmsAGoodProvider(t *testing.T) {
	for seed := range uint64(6) {
		c, r := newChain(t), rand.New(rand.NewPCG(seed, 5))
		for epoch := range 8 {
			switch epoch {
			case 0: // This shifts every other provider's runs.
				c.Change(t, catalog.Draft{Drop: c.heldBy(0)})
			case 2, 4:
				c.Change(t, catalog.Draft{Drop: c.heldBy(1)[epoch:][:1]})
			}
			liars := 2 + max(epoch-5, 0)*2
			rows := c.finish(append(c.audit(c.last.Next.Catalog.Seq, always, everyone[liars:]...), c.lie(r, everyone[:liars]...)...))
			paid := c.last.Unallocated
			for _, row := range rows {
				if paid += row.Share; liars == 2 && (row.Standing.Passes() != (row.Runs > 0) || row.Lost > 0 || row.BarredUntil > 0 || row.Jobs > 0) {
					t.Fatalf("seed %d, epoch %d: a perfect provider has the row %+v", seed, epoch, row)
				}
			}
			if paid != verdict.Whole {
				t.Fatalf("seed %d, epoch %d: the shares sum to %d", seed, epoch, paid)
			}
		}
	}
}
