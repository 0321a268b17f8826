package trial

import (
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
)

// open sets a trial's one read for a random moment, so that all auditors' reads are spread
// over the home's gap. Asker is the seat in whose turn it is made.
func (m *Machine) open(w *watch, asker int) {
	if slices.Contains(w.askers, asker) {
		return
	}
	moment := m.now + m.within(m.gap(m.providers[w.id].Provider))
	if w.trialAt == 0 {
		w.trialAt = moment
	} else if w.queued == alarmed && w.joined == len(w.askers) { // it waits for other seats' turns, and keeps its places there
		w.joinAt = moment
	}
	w.askers = append(w.askers, asker)
}

// openSeries begins a trial for dropping.
func (m *Machine) openSeries(w *watch) {
	w.series, w.check.left = m.window, 0
	w.last = m.now - m.within(m.pace(&m.providers[w.id]))
}

// pace returns the time between the reads of a series.
func (m *Machine) pace(p *provider) time.Duration {
	if m.auditors < smallRoster {
		return max(smallRosterGaps*m.gap(p.Provider), m.leastPace)
	}
	return max(m.gap(p.Provider), m.leastPace)
}

func (m *Machine) within(d time.Duration) time.Duration {
	return time.Duration(m.rand.Int64N(int64(d) + 1))
}

// next returns the purpose of the next read of a provider, and when it is due. That may be never.
func (m *Machine) next(w *watch) (purpose, instant) {
	p, why, due := &m.providers[w.id], routine, never
	switch {
	case !p.audited():
	case w.second:
		why, due = second, m.now
	case w.trialAt != 0:
		why, due = alarmed, w.trialAt
	case w.series > 0 || w.check.left > 0:
		due = w.last + m.pace(p)
	case p.listed == bulletin.Flaky && !p.failed:
		due = w.last + max(m.pace(p), m.minute/time.Duration(m.drops))
	case w.retries > 0 && w.down == p.seemsUp() && m.now >= w.heldUntil:
		due = w.last + (retryAnswers*m.answer+m.gap(p.Provider))<<(retries-w.retries)
	}
	if p.audited() && p.listed.Listed() && why == routine {
		due = min(due, w.last+renewAfter)
	}
	return why, max(due, w.waits)
}

// wake reviews the watches whose timers have run out, and queues their reads.
func (m *Machine) wake() {
	for len(m.timers) > 0 && m.timers[0].wake <= m.now {
		w := m.timers[0].watch
		if why, due := m.next(w); due <= m.now && why != w.queued {
			switch w.queued = why; why {
			case second:
				m.seconds = append(m.seconds, w)
			case alarmed:
				w.joined, w.joinAt = 0, m.now
			default:
				m.routines = append(m.routines, w)
			}
		}
		for ; w.queued == alarmed && w.joinAt <= m.now && w.joined < len(w.askers); w.joined++ {
			m.turns.push(w.askers[w.joined], w, m.providers[w.id].trials)
		}
		m.review(w)
	}
}

// startReads begins queued reads: second reads, then those for alarms, then routine ones. The peers
// take turns, so that one with many false alarms does not delay another's true one.
func (m *Machine) startReads(room int, admit func() bool) {
	for len(m.out.Reads) < room && m.start.left(&m.starts, m.now) >= 1 {
		w, why := m.dequeue()
		if w == nil {
			return
		} else if w.queued == why { // or it has had its read, or needs none any more
			w.queued = none
			m.try(w, why, admit)
			m.review(w)
		}
	}
}

func (m *Machine) dequeue() (w *watch, why purpose) {
	if len(m.seconds) > 0 {
		w, m.seconds = m.seconds[0], m.seconds[1:]
		return w, second
	}
	if asked, seat := m.turns.pop(m.now); asked != nil {
		asked.asker = seat
		return asked, alarmed
	}
	if len(m.routines) > 0 {
		w, m.routines = m.routines[0], m.routines[1:]
	}
	return w, routine
}

// try begins a read, or puts it off.
func (m *Machine) try(w *watch, why purpose, admit func() bool) {
	p := &m.providers[w.id]
	h, gap := m.homes[p.Home], m.gap(p.Provider)
	switch {
	case why == alarmed && w.asker != m.self && p.Bytes > DaemonBytes && m.now > w.trialAt+m.answer/lateParts && (m.now-w.joinAt).Abs() > m.answer/lateParts:
		// It has waited in a queue that every auditor may be emptying now, and only a plain daemon's line can take them all at once.
		m.turns.rest(w.asker, m.now, m.minute/refutedPerMinute)
		w.trialAt, w.askers = 0, nil
		m.open(w, m.self)
		return
	case why == routine && m.now < max(h.free, h.reserved):
		w.waits = max(h.free, h.reserved)
		return
	case m.now < h.free:
		w.waits, h.reserved = h.free, h.free+m.answer/lateParts
		m.homes[p.Home] = h
		return
	case !admit():
		w.waits = m.now + max(gap, m.answer/lateParts) // which keeps the auditors' reads spread
		return
	}
	m.homes[p.Home] = home{free: m.now + gap}
	m.starts.spent++
	if why == routine {
		w.retries = max(0, w.retries-1)
	} else if why == alarmed && w.asker != m.self {
		// A third of the seats can still use all of ReadsPerSecond, but one cannot empty its queue before any outcome is known.
		m.turns.rest(w.asker, m.now, time.Duration(m.faulty)*time.Second/ReadsPerSecond)
	}
	w.second, w.trialAt, w.askers, w.last = false, 0, nil, m.now
	m.out.Reads = append(m.out.Reads, m.launch(flight{provider: w.id, purpose: why, asker: w.asker, wasUp: w.up(p)}))
}
