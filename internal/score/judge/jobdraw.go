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
	"github.com/auditmesh/auditmesh/internal/format/job"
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

// DrawByCountersignature is DrawJobs where a job's lot depends on its client's signature too. Liars know their own seeds
// beforehand, but nobody can know that signature before the provider has signed its result.
//
// Each seed hits each job on its own, with a chance of one in all the jobs that wait. So the lots of
// earlier results say nothing of the next one's. If none is hit, and most of those jobs are new, one is drawn all the same.
func DrawByCountersignature(seeds []challenge.Seed, earlier uint32, added []job.Record) (drawn []int) {
	lots, waiting := make([]mesh.Hash, len(added)), uint64(earlier)+uint64(len(added))
	for i := range added {
		id := added[i].ID()
		lots[i] = mesh.Sum("job lot", id[:], added[i].ClientSignature[:])
		if slices.ContainsFunc(seeds, func(seed challenge.Seed) bool { return scaled(mesh.Sum("job hit", seed[:], lots[i][:]), waiting) == 0 }) {
			drawn = append(drawn, i)
		}
	}
	if len(drawn) == 0 && len(seeds) > 0 && len(added) > int(earlier) {
		return []int{lowestHash(seeds[0], lots)}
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

// drawHolds holds the jobs that are drawn among those that the last verdict counted. Liars can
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
		for _, at := range d.draw(seeds, p, records) {
			d.addHold(&records[at])
		}
	}
}

// draw returns the positions of those to hold among one provider's new records.
func (d *decider) draw(seeds []challenge.Seed, p mesh.ProviderID, records []job.Record) []int {
	earlier := d.Prev.HeldJobs[p] - uint32(len(records))
	if d.Charter.Rules().DrawsByCountersignature {
		return DrawByCountersignature(seeds, earlier, records)
	}
	ids := make([]mesh.Hash, len(records))
	for i := range records {
		ids[i] = records[i].ID()
	}
	return DrawJobs(seeds, p, earlier, ids)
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
