package audit

import (
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// countBytes covers the counts and padding of votes, shut-outs and jobs.
const countBytes = 32

const (
	// votesPercent of the room that is left last goes to votes, and the rest to reports of being shut out.
	votesPercent = 75
	// positionBytes is the most that one such report takes.
	positionBytes = 3
)

// Close ends a slot and returns what to report, within the size limit. What
// does not fit waits for the next slot.
func (d *Desk) Close(s *Sheet) batch.Body {
	if s.Slot > 0 { // before this slot's failures count, since the peers' are not in yet
		d.stats.CutOff = d.cutOff(s.term)
	}
	results, reported := d.returns.settle(s, d.Genesis.Schedule)
	forResults := resultBytes(s.Charter) - redrawBytes*len(s.redraws)
	body := batch.Body{Results: d.fit(results, forResults), Newest: s.drawing.Newest(), Turns: s.turns}
	body.Redraws = s.redrawn(results)
	body.SetUndrawn(s.undrawn())
	d.addLater(s, &body, forResults)
	d.closed = closedSlot{s.plan, s.drawing, s.redraws, results}
	for run, result := range results {
		m := &s.marks[run]
		d.stats.count(result, m.challenges > 0 && s.runs.state[run] == clean)
		// A refusal is nobody's network fault, so it is pursued even if it does not count.
		if met := m.met(); !m.pursued && (result.End.Failed() && met.Failed() || met == mesh.BadData && s.runs.state[run] != ended) {
			d.pursue(s, s.failure(run), met)
			m.refused &^= 1 << m.failedAt
		}
		if m.refused != 0 {
			d.refusedBeside(s, run)
		}
		s.runs.report(run, m.challenges, result)
		if result.Passes > 0 {
			d.exams.Passed(s.Epoch, s.plan.Provider(run))
			d.offerWitness(run)
		}
	}
	reported()
	passed := body.Results.PassedRuns()
	body.Tickets, d.reaching = s.tickets(results, passed), 2*passed > len(results)
	body.Idle = d.idleSeats(s.term)
	body.Claims = d.exams.Raise(d.slotOf(s.term, s.Origin))
	d.stats.Claims += uint64(len(body.Claims))
	body.SetMissing(d.reruns.TakeMissing())
	body.SetLateVerdict(s.lateVerdict)

	left := func() int {
		return max(0, batch.Limit(s.Charter)-batch.HeaderBytes-len(body.EncodeAs(max(batch.V2, s.plan.Version())))-countBytes)
	}
	body.SetStatements(d.statementsFor(s, (left()-batch.VoteBytes(s.Charter))/2))
	body.Jobs = d.recordsFor(s, left()-batch.VoteBytes(s.Charter))
	body.Admissions = d.exams.Admissions(d.slotOf(s.term, s.Origin), left()-batch.VoteBytes(s.Charter)/2)
	room := left()
	body.Votes = d.agenda.Votes(s.plan, s.seed, room*votesPercent/100)
	body.ShutOut = d.shutOutReports(s.term, room*(100-votesPercent)/100/positionBytes)
	return body
}

// resultBytes returns the room in a batch for results and their redraws.
func resultBytes(c *mesh.Charter) int { return batch.Limit(c) - batch.Reserved(c) }

// fit compresses results. If they exceed room, which takes a catalog that has
// outgrown its charter, a random stretch becomes "not asked" until they fit.
func (d *Desk) fit(results []batch.Result, room int) batch.Results {
	for keep, from := len(results), d.rand.IntN(len(results)+1); ; {
		packed := batch.Compress(results)
		size := packed.Size()
		if size <= room {
			return packed
		}
		d.note(errTooLarge)
		keep = min(keep*room/size, keep*15/16) // in proportion, so that little room is left unused
		for i := keep; i < len(results); i++ {
			results[(from+i)%len(results)] = batch.Result{}
		}
	}
}
