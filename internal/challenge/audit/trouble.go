package audit

import (
	"math"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// usualSlots is how many recent slots define the usual amount of silence.
const usualSlots = 9

// recent is a count for each of the last slots.
type recent []int

func (r *recent) add(count int) { *r = append((*r)[max(0, len(*r)+1-usualSlots):], count) }

// usual returns the median. The first slot alone is no guide: it finds all the dead.
func (r *recent) usual() int {
	if len(*r) < 2 {
		return 0
	}
	return slices.Sorted(slices.Values(*r))[(len(*r)-1)/2]
}

// health is what an auditor expects of a provider.
type health int

const (
	sound health = iota
	// Silence from an ailing provider voids no slot. If a flaky one's could, it
	// would be judged on its good slots.
	ailing
	healths
)

// silence tells the providers' silence from the auditor's own deafness.
type silence struct {
	quiet  map[mesh.ProviderID]bool // answered nothing when last reported on
	failed []bool                   // by provider, in the latest verdict
	silent [healths]recent          // runs, in slots with a quorum
	// served holds the start of the last slot in which an ailing provider answered, while the link is in doubt.
	served map[mesh.ProviderID]time.Time
	// blank holds the start of each auditor's last heard slot, if nothing passed in it.
	blank map[mesh.AuditorID]time.Time
	// The latest unbroken series of slots with a quorum in reach spans these times.
	linkedFrom, linkedTo time.Time
	// deafened is set if the last slot was discarded as cut off, or as deaf throughout.
	deafened bool
}

func newSilence() silence {
	return silence{quiet: map[mesh.ProviderID]bool{}, served: map[mesh.ProviderID]time.Time{}, blank: map[mesh.AuditorID]time.Time{}}
}

func (q *silence) health(p mesh.ProviderID) health {
	if q.quiet[p] || int(p) < len(q.failed) && q.failed[p] {
		return ailing
	}
	return sound
}

// answered reports whether the provider was reached.
func answered(result batch.Result) bool { return result.Passes > 0 || result.End == mesh.BadData }

// learnVerdict notes which providers a verdict fails.
func (q *silence) learnVerdict(t *verdict.Table) error {
	q.failed = q.failed[:0]
	for _, value := range t.Section(verdict.Providers).All() {
		row, err := verdict.DecodeProviderRow(value)
		if err != nil {
			return err
		}
		q.failed = append(q.failed, row.Standing.Failed())
	}
	return nil
}

// hear takes any auditor's batch, of the slot that began at start.
func (q *silence) hear(b *batch.Batch, start time.Time) {
	if b.Results.PassedRuns() > 0 {
		delete(q.blank, b.Author)
	} else if start.After(q.blank[b.Author]) {
		q.blank[b.Author] = start
	}
}

// shared reports whether a quorum has been served by no provider, in slots that
// began at or after since. Then it is the providers that are gone.
func (q *silence) shared(roster mesh.Roster, since time.Time) bool {
	auditors := 0
	for _, a := range roster {
		if !q.blank[a.ID].Before(since) {
			auditors++
		}
	}
	return auditors >= roster.Quorum()
}

// count returns how many runs to providers of some health met silence, and how many were asked.
func (q *silence) count(s *Sheet, results []batch.Result, h health) (silent, asked int) {
	for run, result := range results {
		if result.Challenges() == 0 || q.health(s.plan.Provider(run)) != h {
			continue
		}
		if asked++; result.End == mesh.NoAnswer {
			silent++
		}
	}
	return silent, asked
}

// unusual reports whether unusually many runs to providers of some health met
// silence: four standard deviations above the recent median, so in a mesh where
// nobody drops requests, one. With few runs that could be most of them, so
// anything above the median and a fifth is unusual too.
func (q *silence) unusual(s *Sheet, results []batch.Result, h health) bool {
	usual := float64(q.silent[h].usual())
	silent, asked := q.count(s, results, h)
	return float64(silent) > min(usual+4*math.Sqrt(usual), max(usual, float64(asked)/5))
}

// deaf reports whether several providers were asked and none answered at all.
func deaf(s *Sheet, results []batch.Result) bool {
	first, several := -1, false
	for run, result := range results {
		if answered(result) {
			return false
		}
		if result.End == mesh.NoAnswer {
			if first < 0 {
				first = run
			}
			several = several || s.plan.Provider(run) != s.plan.Provider(first)
		}
	}
	return several
}

// beganDeaf reports whether several providers were unexpectedly silent before any answered.
func (q *silence) beganDeaf(s *Sheet, results []batch.Result) bool {
	var first time.Time // answer
	for run, result := range results {
		for attempt := range result.Challenges() {
			at := s.window.Moment(s.Lot(Ask{Run: run, Attempt: attempt}).Phase())
			if result.Outcome(attempt) != mesh.NoAnswer && (first.IsZero() || at.Before(first)) {
				first = at
			}
		}
	}
	before := make([]batch.Result, len(results))
	for run, result := range results {
		if result.End == mesh.NoAnswer && q.health(s.plan.Provider(run)) == sound && s.failure(run, result).Moment.Before(first) {
			before[run].End = mesh.NoAnswer
		}
	}
	return deaf(s, before)
}

// withhold clears the results of ailing providers that have not answered since a
// quorum was last heard, as a split may be hiding ones that have been repaired.
// Only earlier slots decide, so what is left does not flatter a flaky one.
func (q *silence) withhold(s *Sheet, results []batch.Result, heard time.Time) {
	since := heard.Add(s.Charter.Params.AnswerTime()) // the cut may have come a heartbeat later
	var served []mesh.ProviderID
	for run, result := range results {
		if p := s.plan.Provider(run); q.health(p) == ailing {
			if answered(result) {
				served = append(served, p)
			}
			if !q.served[p].After(since) {
				results[run] = batch.Result{}
			}
		}
	}
	for _, p := range served {
		q.served[p] = s.window.Moment(0)
	}
}

// take learns from a slot that is not discarded, and leaves in results what may be reported.
func (q *silence) take(s *Sheet, results []batch.Result, link Link) {
	if link.Lapsed || link.Unanswered && q.unusual(s, results, ailing) {
		q.withhold(s, results, link.Heard)
	} else {
		clear(q.served)
		for h := range healths {
			silent, _ := q.count(s, results, h)
			q.silent[h].add(silent)
		}
	}
	for run, result := range results {
		if result.End == mesh.NoAnswer {
			q.quiet[s.plan.Provider(run)] = true
		}
	}
	for run, result := range results {
		if len(q.quiet) > 0 && answered(result) {
			delete(q.quiet, s.plan.Provider(run))
		}
	}
}

// troubled reports whether a slot's results may be the auditor's own doing. All
// of them are then "not asked": whichever were kept would skew the failure rate.
// It is called once for each slot, in order.
func (d *Desk) troubled(s *Sheet, results []batch.Result, link Link) bool {
	q := &d.silence
	// Peers may come back before providers do, so trouble can last into the next slot.
	lingered := q.deafened && q.beganDeaf(s, results)
	q.deafened = d.deafened(s, results, link)
	return q.deafened || lingered
}

// deafened reports whether the auditor was cut off, or reached no provider
// without a quorum that fared the same.
func (d *Desk) deafened(s *Sheet, results []batch.Result, link Link) bool {
	q, schedule := &d.silence, d.Genesis.Schedule
	if cutOff := (link.Lapsed || link.Unanswered) && q.unusual(s, results, sound); cutOff || link.Lapsed {
		return cutOff || deaf(s, results)
	}
	start := schedule.SlotStart(s.Epoch, s.Slot)
	if !start.Equal(q.linkedTo) {
		q.linkedFrom = start
	}
	q.linkedTo = schedule.SlotStart(s.Epoch, s.Slot+1)
	// A slot that was discarded for want of a quorum shows no pass either. So slots
	// count only from the second after such a time: peers may return a little later.
	since := start.Add(-2 * schedule.SlotLength())
	if settled := q.linkedFrom.Add(schedule.SlotLength()); settled.After(since) {
		since = settled
	}
	return deaf(s, results) && !q.shared(s.Charter.Roster, since)
}
