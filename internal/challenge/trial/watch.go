package trial

import (
	"math/bits"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// An auditor whose reads disagree with the bulletin reads again, up to retries times. It
	// first waits retryAnswers times to answer, in which the bulletin usually catches up.
	retries      = 3
	retryAnswers = 6

	// A provider that returns from its second suspension stays accused for two minutes. The time doubles with
	// each further one, up to mostReturns. They are forgotten after calmMinutes without one.
	mostReturns = 4
	calmMinutes = 120
)

// watch is what is kept about a provider with which something is amiss.
// The times of reads are when they began, since a failure is known later than a pass.
type watch struct {
	id    mesh.ProviderID
	found bulletin.Reason

	passed, failed instant // the latest of each
	missed         instant // the latest read that was late or failed
	down           bool    // by this auditor's own reads

	drops uint64 // a bit for each of the latest reads, set if it was dropped under suspicion
	// crowded is until when all auditors' reads, for a confirmed Down alarm or for a return, may overload the provider.
	crowded instant

	returns   int // from suspensions, lately
	returned  instant
	heldUntil instant // it stays accused until then, although it answers

	// The reads to come.
	second   bool
	tried    instant // when the latest read for an alarm began
	trial    trialRead
	knock    trialRead
	series   int  // reads left in a trial for dropping
	sampling bool // whether those are for an alarm that is not yet confirmed
	retries  int
	last     instant // what the next routine read is timed from
	waits    instant // no read begins before then

	index  int     // in the timers, or -1
	queued purpose // of the read that is due and waits in a queue
}

// watch returns p's watch, and makes one if need be. The caller must review it.
func (m *Machine) watch(p mesh.ProviderID) *watch {
	if m.providers[p].watch == nil {
		m.providers[p].watch = &watch{id: p, index: -1, last: m.now}
	}
	return m.providers[p].watch
}

// seemsUp reports whether the verdict and the bulletin say that p answers.
func (p *provider) seemsUp() bool {
	if p.failed {
		return p.listed == bulletin.Answering
	}
	return p.listed != bulletin.Down
}

// up reports whether the auditor itself takes p to answer.
func (w *watch) up(p *provider) bool { return !w.down && (!p.failed || w.found == bulletin.Answering) }

func (p *provider) suspended() bool { return p.listed == bulletin.Down || p.listed == bulletin.Flaky }

// missed takes a read that is late, or has failed sooner. That raises an alarm.
// After a recent false alarm about the provider it takes two in a row.
func (m *Machine) missed(w *watch, f *flight) {
	if f.began < w.passed {
		return
	}
	p, twice := &m.providers[w.id], w.down || w.missed > w.passed
	w.missed = max(w.missed, f.began)
	switch news := p.seemsUp() && p.listed != bulletin.Flaky || m.now < w.heldUntil; {
	case f.purpose.forAlarm() && !f.wasUp:
		m.deny(w, bulletin.Answering)
	case !news:
	case f.purpose.forAlarm():
		if f.trial.echo {
			m.raise(w, bulletin.Down, Echo)
		}
	case twice:
		m.raise(w, bulletin.Down, Notice)
	case f.purpose == patrol:
		w.second = true
		if t := p.tally(bulletin.Down); t == nil || m.now < t.streak.ends {
			m.raise(w, bulletin.Down, Notice)
		}
	}
}

// fell takes a failure as evidence that the provider is down. One alone shows that only if
// somebody else says so too: an alarm, the bulletin or the verdict.
func (m *Machine) fell(w *watch, f *flight) {
	if !f.late {
		m.missed(w, f)
	}
	p := &m.providers[w.id]
	if f.began >= w.passed && !w.down && (w.failed > w.passed || f.purpose.forAlarm() || !p.seemsUp()) {
		m.turn(w, true)
		f.turned = true
	}
	w.failed, w.last = max(w.failed, f.began), max(w.last, f.began)
}

// failed takes a failure under a proven link.
func (m *Machine) failed(w *watch, f *flight, outcome mesh.Outcome) {
	if !f.settled {
		m.fell(w, f)
	}
	// Bad data is no drop. It shows a lost copy, which claims deal with. Nor is a knock, since those that pass are not counted.
	p := &m.providers[w.id]
	if outcome != mesh.NoAnswer || p.failed || f.knock {
		return
	}
	w.drops <<= 1
	if w.series > 0 || p.listed == bulletin.Flaky {
		w.drops |= 1
	} else if f.purpose == patrol && w.passed > f.began && f.began > w.crowded { // so it was no outage, and no trial caused it
		m.raise(w, bulletin.Flaky, Notice)
		return
	}
	m.counted(w, true)
}

// passed takes a verified answer. It counts whatever the link's state, since it accuses nobody.
func (m *Machine) passed(w *watch, f *flight) {
	p := &m.providers[w.id]
	w.passed, w.last = max(w.passed, f.began), max(w.last, f.began)
	w.drops <<= 1
	if f.began >= w.missed {
		w.second = false
	}
	back := w.down && f.began > w.failed
	if back {
		m.turn(w, false)
	}
	if back && p.listed == bulletin.Down {
		m.hold(w)
	}
	if !w.down && !p.seemsUp() && f.purpose == patrol && (back || m.now >= w.heldUntil+m.answer) {
		m.raise(w, bulletin.Answering, Notice)
	}
	if t := p.tally(bulletin.Down); f.purpose == confirmed || (f.late || f.purpose == second) && t != nil && t.upheld(m.place(p, m.self)) {
		m.deny(w, bulletin.Down)
	}
	m.counted(w, false)
}

// voided takes a read that does not count. A trial's is made again.
func (m *Machine) voided(w *watch, f *flight) {
	p := &m.providers[w.id]
	if w.missed == f.began {
		w.missed = 0
	}
	if f.purpose.forAlarm() && !w.trial.planned() && m.now < f.trial.at+FindingLife {
		w.trial = trialRead{at: f.trial.at, payer: nobody, echo: f.trial.echo}
		w.waits = max(w.waits, m.nextTurn(p, max(m.now, f.began+m.answer), m.gap(p.Provider)))
	}
}

// counted advances a trial for dropping by one read.
func (m *Machine) counted(w *watch, dropped bool) {
	if dropped && w.series > 0 && w.sampling {
		w.series = 0
		m.raise(w, bulletin.Flaky, Echo)
	}
	w.series = max(0, w.series-1)
	if dropped && m.dropsTooMany(w) {
		w.series = 0 // further reads would show nothing more, and the trial's own load may be the cause
	}
}

func (m *Machine) dropsTooMany(w *watch) bool {
	return bits.OnesCount64(w.drops<<(64-m.window)) >= m.drops
}

// turn notes that a provider has gone down, or come back. That answers any alarm about it.
func (m *Machine) turn(w *watch, down bool) {
	w.down, w.heldUntil, w.retries = down, 0, retries
	m.cancelTrial(w)
}

// hold keeps a provider accused that has come back from one suspension soon after another.
func (m *Machine) hold(w *watch) {
	if m.now-w.returned > calmMinutes*m.minute {
		w.returns = 0
	}
	w.returns, w.returned = min(w.returns+1, mostReturns), m.now
	if w.returns > 1 {
		w.heldUntil = m.now + m.minute<<(w.returns-1)
	}
}

// reconsider acts on a change in what the catalog, the verdict or the bulletin says of a provider.
// If the auditor's own reads have not shown the same, as after a restart, it reads the provider.
func (m *Machine) reconsider(id mesh.ProviderID) {
	p, w := &m.providers[id], m.watch(id)
	w.retries = retries
	switch {
	case !p.audited():
	case p.listed == bulletin.Flaky && !p.failed:
		if w.passed == 0 && w.failed == 0 {
			m.openSeries(w, m.window)
		}
	case w.down == p.seemsUp() && w.missed <= max(w.passed, w.failed), p.listed == bulletin.Answering && w.passed == 0:
		m.verify(w)
	}
	m.review(w)
}

// finding returns what the auditor says of a provider now, and until when at the latest.
func (m *Machine) finding(w *watch) (bulletin.Reason, instant) {
	p, ends := &m.providers[w.id], w.failed+FindingLife
	switch {
	case !p.audited():
	case p.failed:
		if !w.down && m.now < w.passed+FindingLife {
			return bulletin.Answering, w.passed + FindingLife
		}
	case m.now >= ends:
	case w.down:
		return bulletin.Down, ends
	case m.now < w.heldUntil:
		return bulletin.Down, min(ends, w.heldUntil)
	case m.dropsTooMany(w):
		return bulletin.Flaky, ends
	}
	return bulletin.Unlisted, never
}

// review publishes a change of finding, and sets the watch's timer. It drops a watch that has no more use.
func (m *Machine) review(w *watch) {
	p := &m.providers[w.id]
	if m.now >= w.failed+FindingLife {
		w.down, w.drops = false, 0
	}
	if p.failed || p.listed == bulletin.Down && w.down { // the failures of an outage are no drops
		w.series, w.drops = 0, 0
	}
	found, wake := m.finding(w)
	if found != w.found {
		m.stats.count(w.found, -1)
		m.stats.count(found, 1)
		w.found = found
		m.findings = append(m.findings, bulletin.Entry{Provider: w.id, Reason: found})
	}
	why, due := m.next(w)
	if why != w.queued || due > m.now {
		w.queued = none
		wake = min(wake, due)
	}
	keep := max(w.returned+calmMinutes*m.minute, max(w.missed, w.tried)+retryAnswers*m.answer+m.gap(p.Provider)) // reads may be under way
	if w.missed > w.passed || w.down {
		keep = max(keep, max(w.missed, w.failed)+FindingLife)
	}
	switch {
	case !p.audited() || wake == never && due == never && keep <= m.now:
		m.timers.set(w, never)
		p.watch, w.queued = nil, none
	case keep > m.now:
		m.timers.set(w, min(wake, keep))
	default:
		m.timers.set(w, wake)
	}
}
