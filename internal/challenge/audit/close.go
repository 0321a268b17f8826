package audit

import (
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// countBytes covers the counts and padding of votes, shut-outs and jobs.
	countBytes = 32
	// ruinedPercent is the share of failed runs above which a provider's lost
	// copies are not worth listing one by one: they all fail with it.
	ruinedPercent = 60
)

// Close ends a slot and returns what to report, within the size limit. What
// does not fit waits for the next slot.
func (d *Desk) Close(s *Sheet) batch.Body {
	results := s.results()
	body := batch.Body{Results: d.fit(results, batch.Limit(s.Charter)-batch.Reserved(s.Charter))}
	for run, result := range results {
		m := &s.marks[run]
		d.stats.count(result, m.challenges > 0 && s.runs.state[run] < failedExtra)
		// Bad data is nobody's network fault, so it is pursued even if it does not count.
		if result.End.Failed() || m.end == mesh.BadData && s.runs.state[run] != ended {
			d.pursue(s, s.failure(run), m.end)
		}
		s.runs.report(run, m.challenges, result)
		if p := s.plan.Provider(run); result.Passes > 0 && s.shutOut[p] {
			s.shutOut[p] = false // or one bad moment would end its follow-ups for the epoch
		}
	}
	body.Tickets = s.tickets(results, body.Results.PassedRuns())
	body.Idle = d.idleSeats(s.term)
	n := len(s.Charter.Roster)
	body.Claims = d.agenda.Raise(s.plan, docket.Occasion{Origin: s.Origin, Auditors: n, Slots: d.Genesis.Schedule.Slots, Draw: d.rand.IntN(n)}, d.rank)
	d.stats.Claims += uint64(len(body.Claims))

	left := func() int { return max(0, batch.Limit(s.Charter)-batch.HeaderBytes-len(body.Encode())-countBytes) }
	body.Jobs = d.recordsFor(s, left()-batch.VoteBytes(s.Charter))
	room := left()
	body.Votes = d.agenda.Votes(s.Epoch, s.seed, room*3/4)
	body.ShutOut = d.shutOutReports(s.term, room/4/3) // a position takes at most 3 bytes
	return body
}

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

// pursue follows up the failure that ended a run. Bad data implicates the item
// at once. Either kind may be the start of shutting the auditor out.
func (d *Desk) pursue(s *Sheet, a Ask, outcome mesh.Outcome) {
	target, err := s.Target(a)
	if err != nil {
		d.note(err)
		return
	}
	if outcome == mesh.BadData {
		d.agenda.Suspect(docket.ClaimOn(batch.Lost, target), s.Epoch)
	}
	d.followUp(s.term, target, outcome, false, a.Moment.Add(d.Genesis.Schedule.SlotLength()))
}

// rank orders providers by how much has gone wrong with them, and is negative
// for ruined ones. Until this epoch's first reports are in, the last's stand in.
func (d *Desk) rank(p mesh.ProviderID) int {
	percent := d.now.tally.failedPercent(p)
	if d.before != nil && d.slot < unheardSlots {
		percent = max(percent, d.before.tally.failedPercent(p))
	}
	if percent > ruinedPercent {
		return -1
	}
	return percent / 10
}

// shutOutReports returns up to limit providers to report. Those that fail
// whatever happens are left out: a fifth of all may be dead.
func (d *Desk) shutOutReports(t *term, limit int) batch.Set {
	var providers []int
	for _, p := range slices.Sorted(maps.Keys(d.shutOut)) {
		if !t.shutOut[p] && !t.tally.down(p) && d.backed(d.shutOut[p]) {
			if len(providers) >= limit {
				break
			}
			providers, t.shutOut[p] = append(providers, int(p)), true
		}
		delete(d.shutOut, p)
	}
	d.stats.ShutOuts += uint64(len(providers))
	return batch.NewSet(providers)
}

// idleSeats returns those found idle that the epoch's batches do not name yet.
// Seats are those of the batch's own version, whose roster may not be the epoch's.
func (d *Desk) idleSeats(t *term) batch.Set {
	var seats []int
	for _, id := range slices.Sorted(maps.Keys(d.idle)) {
		if seat, ok := t.Catalog.Charter().Roster.Seat(id); ok && !t.idle[id] {
			seats, t.idle[id] = append(seats, seat), true
		}
	}
	clear(d.idle)
	return batch.NewSet(seats)
}
