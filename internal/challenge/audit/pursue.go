package audit

import (
	"maps"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// ruinedPercent is the share of failed runs above which a provider's lost copies
// wait for all others': they fail with it for now.
const ruinedPercent = 60

// followUpRetries is in how many later slots a follow-up that showed nothing is made again.
const followUpRetries = 3

// pursue follows up a challenge that failed. Bad data implicates the copy at
// once. Either kind of failure may be the start of shutting the auditor out.
func (d *Desk) pursue(s *Sheet, a Ask, outcome mesh.Outcome) {
	target, err := s.asked(a)
	if d.note(err); err != nil {
		return
	}
	schedule := d.Genesis.Schedule
	if d.conduct.noteFailure(target, outcome, d.slotNow()); outcome == mesh.BadData {
		d.suspect(target)
	}
	e := &exam{term: s.term, kind: FollowUp, lane: followUpLane, target: target, at: a.Moment.Add(schedule.SlotLength() / 2)}
	origin := s.Origin // the exam may wait for long, and must not keep the sheet
	e.begin = func() {
		p := target.Provider
		switch {
		case d.now.plan.Epoch > origin.Epoch+1 || d.unreachable(p):
		case e.lane == followUpLane && (d.rank(p) < 0 || d.agenda.Swamped(d.now.plan, p)):
			e.lane = spareLane
			d.queue(e)
		case outcome == mesh.NoAnswer && !d.agenda.Claimed(target) && !d.gone(target):
			e.test(toClaim, 1, uncontrolled, e.report)
		case d.servedIn[p] <= d.slotNumber(origin):
			e.control(controlTries, func(c control, _ bool) {
				if c == noneServed {
					e.report(shutOut)
				} else if c >= anyServed {
					d.noteServed(p)
				} else {
					e.report(nothing)
				}
			})
		}
	}
	d.queue(e)
}

// report acts on what a follow-up, sweep or tip found.
func (e *exam) report(found finding) {
	switch p := e.target.Provider; found {
	case lost:
		e.suspect(e.target)
		e.noteServed(p)
	case served:
		e.noteServed(p)
	case nothing: // its run has ended, so nothing else would ask again
		if e.retries++; e.retries <= followUpRetries {
			e.at = e.within(e.slotEnd(), e.Genesis.Schedule.SlotLength()/2)
			e.queue(e)
		}
	case shutOut:
		e.agenda.Forget(e.target)
		e.shutOut[p] = e.term.plan.Epoch
	}
}

func (d *Desk) suspect(t batch.Target) {
	if !d.gone(t) {
		d.agenda.Suspect(docket.ClaimOn(batch.Lost, t), d.now.plan.Epoch)
	}
}

// slotNumber counts slots from the beginning of time.
func (d *Desk) slotNumber(o batch.Origin) uint64 {
	return uint64(o.Epoch)*uint64(d.Genesis.Schedule.Slots) + uint64(o.Slot)
}

func (d *Desk) slotNow() uint64 {
	return d.slotNumber(batch.Origin{Epoch: d.now.plan.Epoch, Slot: d.slot})
}

// noteServed records that a provider has just served a copy, so it has not shut the auditor out.
func (d *Desk) noteServed(p mesh.ProviderID) {
	d.servedIn[p] = d.slotNow()
	delete(d.shutOut, p)
}

// notePass takes a challenge that passed in a slot which is being closed.
func (d *Desk) notePass(s *Sheet, p mesh.ProviderID) {
	d.conduct.notePasses(p, 1)
	if len(d.shutOut) > 0 {
		delete(d.shutOut, p)
	}
	if len(s.shutOut) > 0 && s.shutOut[p] {
		s.shutOut[p] = false // or one bad moment would end its follow-ups for the epoch
	}
}

// shutsOut reports whether p has been found to serve this auditor nothing.
func (d *Desk) shutsOut(p mesh.ProviderID) bool { return d.shutOut[p] != 0 || d.now.shutOut[p] }

// unreachable reports whether looking for p's losses would probably be in vain.
func (d *Desk) unreachable(p mesh.ProviderID) bool { return d.shutsOut(p) || d.now.tally.down(p) }

// rank orders providers by how much has gone wrong with them, and is negative
// for ruined ones that are not known to serve anything. Until this epoch's first reports are in, the last's stand in.
func (d *Desk) rank(p mesh.ProviderID) int {
	percent := d.now.tally.failedPercent(p)
	if d.before != nil && d.slot < unheardSlots {
		percent = max(percent, d.before.tally.failedPercent(p))
	}
	if percent > ruinedPercent && d.agenda.Losses(p) == 0 && !d.onlyCopyRefused(p) {
		return -1
	}
	return percent / 10
}

// shutOutReports returns up to limit providers to report, of those that have also
// failed a challenge that counts. Those that fail whatever happens are left out:
// a fifth of all may be dead.
func (d *Desk) shutOutReports(t *term, limit int) batch.Set {
	var providers []int
	for _, p := range slices.Sorted(maps.Keys(d.shutOut)) {
		found := d.termOf(d.shutOut[p])
		if !t.shutOut[p] && !t.tally.down(p) && (t.runs.anyEnded(p) || found != nil && found.runs.anyEnded(p)) {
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

// look queues a test of a copy on no more than a guess, with reads that nothing else needs.
func (d *Desk) look(kind Kind, t batch.Target, at time.Time) bool {
	e := &exam{term: d.now, kind: kind, lane: spareLane, target: t, at: at}
	e.begin = func() {
		if d.now.plan.Epoch <= e.term.plan.Epoch+1 && !d.unreachable(t.Provider) && !d.gone(t) && !d.agenda.Claimed(t) {
			e.test(toClaim, 0, uncontrolled, e.report)
		}
	}
	return d.queue(e)
}
