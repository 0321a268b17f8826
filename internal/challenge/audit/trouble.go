package audit

import (
	"math"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/exchange/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/verdict"
)

// Link is what is known of the auditor's connection to its peers.
type Link struct {
	Heard  time.Time // a quorum has been heard from since then
	Lapsed bool      // at some point in the slot, none had been for too long
}

// usualSlots is how many recent slots define the usual amount of silence.
const usualSlots = 9

// silence tells the providers' silence from the auditor's own deafness.
type silence struct {
	grace  time.Duration
	quiet  map[mesh.ProviderID]bool // answered nothing when last reported on
	failed []bool                   // by provider, in the latest verdict
	recent []int                    // surprising silences, in slots with a quorum
	// blank holds the start of each auditor's last heard slot, if nothing passed in it.
	blank map[mesh.AuditorID]time.Time
	// The latest unbroken series of slots with a quorum in reach spans these times.
	linkedFrom, linkedTo time.Time
	// deafened is set if the last slot was discarded as cut off, or as deaf throughout.
	deafened bool
}

// expected reports whether silence from p says nothing of the auditor's link.
// If a flaky provider's could void a slot, it would be judged on its good ones.
func (q *silence) expected(p mesh.ProviderID) bool {
	return q.quiet[p] || int(p) < len(q.failed) && q.failed[p]
}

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

// surprises counts the runs that met silence at or after since, and all that
// were asked, leaving out providers whose silence is expected.
func (q *silence) surprises(s *Sheet, results []batch.Result, since time.Time) (silent, asked int) {
	for run, result := range results {
		if result.Challenges() == 0 || q.expected(s.plan.Provider(run)) {
			continue
		}
		if asked++; result.End == mesh.NoAnswer && !s.failure(run, result).Moment.Before(since) {
			silent++
		}
	}
	return silent, asked
}

// stallTime is how long TCP goes on sending without acknowledgements, on a short
// path: a loss probe and a timeout, each at least 200 ms.
const stallTime = 600 * time.Millisecond

// afterglow returns how long peers may still be heard when all that the auditor
// sends is lost: for a heartbeat, which is at most half the time to answer, and
// until TCP stalls. A test's slots may be unable to wait for that, and go without.
func afterglow(answer, grace time.Duration) time.Duration {
	if glow := answer/2 + max(answer/4, stallTime); glow <= answer+overtime(answer, grace) {
		return glow
	}
	return answer * 3 / 4
}

// cutOff reports whether unusually many runs met silence while no quorum is
// known to have been in reach. Unusual is four standard deviations above the
// recent median, so in a mesh where nobody drops requests, one is. With few runs
// that could be most of them, so anything above the median and a fifth is too.
func (q *silence) cutOff(s *Sheet, results []batch.Result, link Link) bool {
	since := link.Heard.Add(-afterglow(s.Charter.Params.AnswerTime(), q.grace))
	if link.Lapsed {
		since = time.Time{}
	}
	usual := 0.0
	if len(q.recent) > 1 { // the first slot alone is no guide: it finds all the dead
		usual = float64(slices.Sorted(slices.Values(q.recent))[(len(q.recent)-1)/2])
	}
	silent, asked := q.surprises(s, results, since)
	return float64(silent) > min(usual+4*math.Sqrt(usual), max(usual, float64(asked)/5))
}

// deaf reports whether several providers were asked and none answered at all.
func deaf(s *Sheet, results []batch.Result) bool {
	first, several := -1, false
	for run, result := range results {
		if result.Passes > 0 || result.End == mesh.BadData {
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
	var answered time.Time
	for run, result := range results {
		for attempt := range result.Challenges() {
			at := s.window.Moment(s.Lot(Ask{Run: run, Attempt: attempt}).Phase())
			if result.Outcome(attempt) != mesh.NoAnswer && (answered.IsZero() || at.Before(answered)) {
				answered = at
			}
		}
	}
	before := make([]batch.Result, len(results))
	for run, result := range results {
		if result.End == mesh.NoAnswer && !q.expected(s.plan.Provider(run)) && s.failure(run, result).Moment.Before(answered) {
			before[run].End = mesh.NoAnswer
		}
	}
	return deaf(s, before)
}

// learn takes a slot whose results are reported.
func (q *silence) learn(s *Sheet, results []batch.Result, link Link) {
	if !link.Lapsed {
		silent, _ := q.surprises(s, results, time.Time{})
		q.recent = append(q.recent[max(0, len(q.recent)+1-usualSlots):], silent)
	}
	for run, result := range results {
		if result.End == mesh.NoAnswer {
			q.quiet[s.plan.Provider(run)] = true
		}
	}
	for run, result := range results {
		if len(q.quiet) > 0 && (result.Passes > 0 || result.End == mesh.BadData) {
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
	if cutOff := q.cutOff(s, results, link); cutOff || link.Lapsed {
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
