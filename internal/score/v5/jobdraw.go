package v5

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// jobDraws is how often a verdict draws from the jobs of a provider whose pay waits.
// With one draw a wrong result earns nothing on average. With two it loses pay.
const jobDraws = 2

// DrawJobs returns which of a provider's new jobs must be re-run before its pay is freed,
// as positions among them. The pay for so many earlier jobs waits already.
//
// Each draw is from all jobs whose pay waits, and counts only if it hits a new one. So every
// job has at least the chance that a draw at the end of the wait would give it. Yet the holds
// grow only with the logarithm of the jobs, so the slowest line catches up with them.
func DrawJobs(seed mesh.Hash, p mesh.ProviderID, earlier, added uint32) (drawn []int) {
	if added == 0 {
		return nil
	}
	random := mesh.Sum("job draw", binary.BigEndian.AppendUint32(seed[:], uint32(p)))
	for i := range jobDraws {
		at := binary.BigEndian.Uint64(random[8*i:]) % (uint64(earlier) + uint64(added))
		if at < uint64(added) {
			drawn = append(drawn, int(at))
		}
	}
	return drawn
}

// drawHolds holds the jobs that DrawJobs picks. Liars can choose which jobs are claimed,
// so holds on claimed jobs alone could all be on a cheat's right results.
func (d *decider) drawHolds(evidence *docket.Evidence) {
	waiting := providersOf(d.Prev.Holds, d.next.Holds)
	if len(waiting) == 0 {
		return
	}
	seed := drawSeed(d.Batches)
	for p, records := range evidence.JobsOf(waiting) {
		for _, at := range DrawJobs(seed, p, d.Prev.HeldJobs[p], uint32(len(records))) {
			d.addHold(&records[at])
		}
	}
}

// drawSeed hashes all of the epoch's batches, so that a provider cannot know it when it signs a result.
func drawSeed(batches []*batch.Batch) mesh.Hash {
	ids := make([][]byte, len(batches))
	for i, b := range batches {
		id := b.ID()
		ids[i] = id[:]
	}
	slices.SortFunc(ids, bytes.Compare)
	return mesh.Sum("job draw seed", slices.Concat(ids...))
}
