package judge

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Each draw of held jobs depends on one auditor's seed, which is a VRF output, and on no other batch.
// A liar cannot choose its seed. It can keep its batch back, and that cancels only its own draw.
// Any hash over several batches would let whoever signs last try many results. See journal/bugs/jobs/liar-steers-job-draw.md.

// jobDraws is how often, at least, a verdict draws from the jobs of a provider whose pay waits.
// With one draw a wrong result earns nothing on average. With two it loses pay.
const jobDraws = 2

// DrawingSeeds returns those of one slot's seeds that make a draw: the lowest jobDraws, and any others in
// the lowest 1/seats of the range. So liars' low seeds displace none of those. It sorts seeds.
func DrawingSeeds(seeds []challenge.Seed, seats int) []challenge.Seed {
	slices.SortFunc(seeds, func(a, b challenge.Seed) int { return bytes.Compare(a[:], b[:]) })
	n := min(jobDraws, len(seeds))
	for n < len(seeds) && scaled(seeds[n], uint64(seats)) == 0 {
		n++
	}
	return seeds[:n]
}

// scaled maps random bytes evenly, and in order, onto 0..n-1. A small change of n changes the result little.
func scaled(random [32]byte, n uint64) uint64 {
	hi, _ := bits.Mul64(binary.BigEndian.Uint64(random[:]), n)
	return hi
}

// DrawJobs returns which of a provider's new jobs must be re-run before its pay is freed, as positions
// among their IDs. Each seed makes one draw. The pay for so many earlier jobs waits already.
//
// Each draw is from all jobs whose pay waits, and counts only if it hits a new one. So every
// job has at least the chance that a draw at the end of the wait would give it. Yet the holds
// grow only with the logarithm of the jobs, so the slowest line catches up with them.
func DrawJobs(seeds []challenge.Seed, p mesh.ProviderID, earlier uint32, added []mesh.Hash) (drawn []int) {
	for _, seed := range seeds {
		random := mesh.Sum("job draw", binary.BigEndian.AppendUint32(seed[:], uint32(p)))
		if count := uint64(len(added)); scaled(random, uint64(earlier)+count) < count {
			drawn = append(drawn, lowestHash(random, added))
		}
	}
	return drawn
}

// lowestHash picks one of the IDs. Their order has no say, since a liar could change it.
func lowestHash(random mesh.Hash, ids []mesh.Hash) (at int) {
	var lowest mesh.Hash
	for i := range ids {
		if sum := mesh.Sum("job pick", random[:], ids[i][:]); i == 0 || bytes.Compare(sum[:], lowest[:]) < 0 {
			at, lowest = i, sum
		}
	}
	return at
}

// drawHolds holds the jobs that DrawJobs picks among those that the last verdict counted. Liars can
// choose which jobs are claimed, so holds on claimed jobs alone could all be on a cheat's right results.
//
// The records are an epoch older than the seeds. Otherwise a liar that signs last
// could compute the draw, and leave the drawn records out of its batch.
func (d *decider) drawHolds() {
	if len(d.Prev.Undrawn) == 0 {
		return
	}
	seeds := DrawingSeeds(lastSeeds(d.Batches, d.Charter.Roster.Faulty()), len(d.Charter.Roster))
	for p, records := range d.Prev.Undrawn {
		ids := make([]mesh.Hash, len(records))
		for i := range records {
			ids[i] = records[i].ID()
		}
		earlier := d.Prev.HeldJobs[p] - uint32(len(records))
		for _, at := range DrawJobs(seeds, p, earlier, ids) {
			d.addHold(&records[at])
		}
	}
}

// listUndrawn lists this epoch's records whose pay is held, for the next verdict's draw.
func (d *decider) listUndrawn(evidence *docket.Evidence) {
	waiting := providersOf(d.Prev.Holds, d.next.Holds)
	maps.DeleteFunc(waiting, func(p mesh.ProviderID, _ bool) bool { return d.next.Barred(p, d.Plan.Epoch) })
	if len(waiting) == 0 {
		return
	}
	if records := evidence.JobsOf(waiting); len(records) > 0 {
		d.next.Undrawn = records
	}
}

// lastSeeds returns the seeds of the last slot that has more batches than liars could sign, or else
// of the slot with the most. Honest auditors keep those secret until that slot ends.
func lastSeeds(batches []*batch.Batch, faulty int) (last []challenge.Seed) {
	bySlot := map[mesh.Slot][]challenge.Seed{}
	for _, b := range batches {
		bySlot[b.Slot] = append(bySlot[b.Slot], b.Seed())
	}
	for _, slot := range slices.Sorted(maps.Keys(bySlot)) {
		if len(bySlot[slot]) >= min(len(last), faulty+1) {
			last = bySlot[slot]
		}
	}
	return last
}
