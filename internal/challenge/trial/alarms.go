package trial

import (
	"math"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// An auditor pays for an alarm about a provider that has had k trials lately only if that leaves it
	// k/(k+halfKept) of its ration. So providers that provoke false alarms cannot use up what the others need.
	halfKept = 4
	// An alarm that has not changed the bulletin after repeatAnswers times to answer may be repeated by
	// other auditors, since a liar may have sent it to only a few. That counts as repeatTrials more trials.
	repeatAnswers = 2
	repeatTrials  = 8
	// failedTrials is how many recent trials of a failed provider end all alarms about it.
	// Clients try it late either way, and the patrol keeps its finding up to date.
	failedTrials = 4
)

// subject is what an alarm is about.
type subject struct {
	provider mesh.ProviderID
	reason   bulletin.Reason
}

// tally is the seats that have raised one alarm. It is kept for an epoch, or until the bulletin
// changes for that provider. Each seat is heard once in that time.
type tally struct {
	opened instant
	seats  bitset.BitSet
}

// note adds a seat to an alarm's tally. It returns the new count, or 0 if the seat was there already.
func (m *Machine) note(s subject, seat int) int {
	t := m.tallies[s]
	if t == nil {
		t = &tally{opened: m.now}
		m.tallies[s] = t
	}
	if t.seats.Test(uint(seat)) {
		return 0
	}
	return int(t.seats.Set(uint(seat)).Count())
}

// ration is what one auditor may still ask of the others. Each keeps every seat's, its own included.
type ration struct{ reads, series bucket }

// pay charges a seat for a trial, if that leaves the given share of its ration.
func (m *Machine) pay(seat int, reason bulletin.Reason, keep float64) bool {
	r := &m.rations[seat]
	if reason != bulletin.Flaky {
		return m.ration.take(&r.reads, m.now, 1, keep)
	}
	return m.series.left(&r.series, m.now) >= 1 && m.ration.take(&r.reads, m.now, m.window, keep) && m.series.take(&r.series, m.now, 1, 0)
}

// raise sends an alarm. Repeat says that another auditor has already sent it.
func (m *Machine) raise(w *watch, reason bulletin.Reason, repeat bool) {
	p := &m.providers[w.id]
	if p.failed && p.trials >= failedTrials || repeat && m.now < w.tried+repeatAnswers*m.answer || m.note(subject{w.id, reason}, m.self) == 0 {
		return
	}
	k := float64(p.trials)
	if repeat {
		k += repeatTrials
	} else if reason == bulletin.Flaky { // these cost much, so they leave half of the ration to the others
		k = halfKept + float64(p.series)*readsPerDrop
	}
	paid := m.pay(m.self, reason, k/(k+halfKept))
	m.stats.Raised++
	m.unsent = append(m.unsent, Alarm{Provider: w.id, Reason: reason, Paid: paid})
	if paid && !repeat {
		m.begin(w, reason)
	}
}

// begin notes that a trial has started.
func (m *Machine) begin(w *watch, reason bulletin.Reason) {
	p := &m.providers[w.id]
	m.stats.Trials++
	if reason == bulletin.Flaky {
		p.series = min(p.series, math.MaxUint8-1) + 1
		m.openSeries(w)
	} else {
		p.trials = min(p.trials, math.MaxUint8-1) + 1
		w.tried = m.now
	}
}

// Hear takes a peer's alarms. One starts a trial if that peer's ration pays for it,
// or if it completes a group of more auditors than can be lying.
func (m *Machine) Hear(from mesh.AuditorID, alarms []Alarm) {
	seat, seated := slices.BinarySearch(m.roster, from)
	if !seated || seat == m.self {
		return
	}
	m.stats.Heard += uint64(len(alarms))
	for _, a := range alarms {
		if !m.isNews(a) {
			continue
		}
		count := m.note(subject{a.Provider, a.Reason}, seat)
		if count == 0 {
			continue
		}
		w := m.providers[a.Provider].watch
		if underWay := a.Reason != bulletin.Flaky && w != nil && w.trialAt != 0; !underWay {
			if count%(m.faulty+1) != 0 && (!a.Paid || !m.pay(seat, a.Reason, 0)) {
				m.stats.Deferred++
				continue
			}
			w = m.watch(a.Provider)
			m.begin(w, a.Reason)
		}
		if a.Reason != bulletin.Flaky {
			m.open(w, seat)
		}
		m.review(w)
	}
}

// isNews reports whether reading for an alarm could change the auditor's finding.
func (m *Machine) isNews(a Alarm) bool {
	if int(a.Provider) >= len(m.providers) || !m.providers[a.Provider].audited() {
		return false
	}
	p, w := &m.providers[a.Provider], m.providers[a.Provider].watch
	if w == nil {
		w = &watch{}
	}
	switch a.Reason {
	case bulletin.Down: // a trial's read that is already late needs no other
		return w.up(p) && (w.tried <= w.passed || w.missed < w.tried)
	case bulletin.Flaky:
		return w.series == 0 && !p.failed && !p.suspended()
	case bulletin.Answering:
		return !w.up(p)
	}
	return false
}
