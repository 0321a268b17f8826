package replica

import (
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/vouch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// stepsPerEpoch sets the largest step of a clock that is followed at once: one slot of the usual schedule.
const stepsPerEpoch = 10

// Steady is a wall clock that a quorum once bore out, carried forward by the monotonic clock.
//
// Clocks with one bad source jump together, so their agreement after a jump proves nothing. An auditor
// therefore audits and seals by this clock, until peers that did not jump or the archive confirm the new time.
// The zero value follows the wall clock.
type Steady struct {
	origin time.Time     // its reading when Mono was zero, which never falls
	step   time.Duration // how far the wall clock may be ahead, and still be followed
}

// SteadyAt resumes the clock of an earlier process, by which the time is now t. It returns the zero value if t is
// zero, or if the wall clock has gone back since: clocks that were ahead together may have been put right.
func SteadyAt(schedule mesh.Schedule, now Now, t time.Time) Steady {
	if t.IsZero() || t.Sub(now.Wall) > largestStepOf(schedule) {
		return Steady{}
	}
	return Steady{Now{t, now.Mono}.origin(), largestStepOf(schedule)}
}

// Confirmed returns the time whatever the wall clock says, and whether a quorum has borne any out.
func (s Steady) Confirmed(now Now) (time.Time, bool) { return s.origin.Add(now.Mono), s.isSet() }

// Read returns the wall clock's time, less any jump ahead that has not been confirmed.
func (s Steady) Read(now Now) time.Time {
	if s.doubts(now) {
		return s.origin.Add(now.Mono)
	}
	return now.Wall
}

func (s Steady) isSet() bool { return !s.origin.IsZero() }

func (s Steady) doubts(now Now) bool { return s.isSet() && now.origin().Sub(s.origin) > s.step }

func (s Steady) confirms(now Now) bool { return s.isSet() && !s.doubts(now) }

// passed reports whether t has surely come, whatever the wall clock says.
func (s Steady) passed(now Now, t time.Time) bool {
	return s.isSet() && !s.origin.Add(now.Mono).Before(t)
}

// reach takes evidence that the time is at least t. It never moves the clock ahead of the wall clock.
func (s *Steady) reach(now Now, t time.Time) {
	if t.After(now.Wall) {
		t = now.Wall
	}
	if s.isSet() && !s.passed(now, t) {
		s.origin = Now{t, now.Mono}.origin()
	}
}

// Steady returns the clock by which the host should run its slots.
func (m *Machine) Steady() Steady { return m.steady }

func (m *Machine) largestStep() time.Duration { return largestStepOf(m.schedule) }

// largestStepOf returns how far a wall clock may step ahead and still be followed.
func largestStepOf(schedule mesh.Schedule) time.Duration {
	return max(schedule.EpochLength()/stepsPerEpoch, clockTolerance)
}

// steadyClock follows small steps of the wall clock, and asks peers for their time while ours is not confirmed.
func (m *Machine) steadyClock() {
	begun := m.schedule.Start(m.open[0].Epoch)
	if m.steady.reach(m.now, begun); m.steady.confirms(m.now) {
		m.steady.reach(m.now, m.now.Wall)
		return
	}
	// A clock from before the end of a final epoch is wrong, whoever shares it.
	if !m.recovered || m.now.Wall.Before(begun) || !m.due(m.askTimeAt) {
		return
	}
	m.askTimeAt = m.now.Mono + m.hurried()
	if m.weighClocks(); !m.steady.confirms(m.now) {
		m.send(m.up, m.final.Epoch, &Doubt{m.cfg.Nonce})
	}
}

// weighClocks sets or advances the steady clock by those that peers have vouched for.
// Each of those is a lower bound, since its message may have been delayed.
func (m *Machine) weighClocks() {
	e := m.open[0]
	var times []time.Time // the latest first
	for _, id := range e.ids {
		if p := m.peers[id]; p != nil && !p.clock.steady.IsZero() {
			times = append(times, p.clock.steady.Add(m.now.Mono))
		}
	}
	slices.SortFunc(times, func(a, b time.Time) int { return b.Compare(a) })
	if m.steady.isSet() {
		if needed := vouch.Needed(e.Charter.Roster); len(times) >= needed {
			m.steady.reach(m.now, times[needed-1])
		}
		return
	}
	agreeing := slices.DeleteFunc(times, func(t time.Time) bool { return m.now.Wall.Sub(t) > m.largestStep() })
	if 1+len(agreeing) >= e.Charter.Roster.Quorum() && !m.needsWord() {
		m.steady = Steady{m.now.origin(), m.largestStep()}
	}
}
