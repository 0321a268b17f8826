package replica

import (
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// staleReports is how many may go missing before a peer's clock no longer counts.
	staleReports = 3
	// clockTolerance is the largest jump or offset that passes without a warning.
	clockTolerance = 2 * time.Second
	// minProbation is how long a larger jump of our clock must last before it ends epochs, unless an epoch is longer.
	minProbation = 15 * time.Minute
)

// peerClock bounds a peer's wall clock, as its reading when our Mono was zero.
// A report may have been queued for any time, so it shows only that the clock
// is at least so far on. A reply to a probe shows that it is at most so far.
type peerClock struct {
	least, most time.Time // most is zero until a probe is answered
	// soonest is least according to the least delayed of the recent reports.
	soonest   time.Time
	soonestAt time.Duration
}

// probe returns the value for Report.Probe.
func (m *Machine) probe() uint64 { return uint64(m.now.Mono) + 1 }

func (m *Machine) hearClock(c *peerClock, r *Report) {
	clock := time.UnixMilli(r.Clock)
	c.least = clock.Add(-m.now.Mono)
	if delay := c.soonest.Sub(c.least); delay <= 0 || delay > clockTolerance || m.now.Mono > c.soonestAt+staleReports*m.calm() {
		c.soonest, c.soonestAt = c.least, m.now.Mono
	}
	if r.Probed != 0 && r.Probed <= m.probe() {
		c.most = clock.Add(-time.Duration(r.Probed - 1))
	}
	if !c.most.IsZero() && c.most.Before(c.least) {
		c.most = c.least
	}
}

// clockOffset returns the median of how far our clock is surely ahead of a
// peer's, or negative, behind it. Delays and overload can only shrink that.
func (m *Machine) clockOffset() time.Duration { return m.medianOffset(sureOffset) }

func sureOffset(ours time.Time, c peerClock) time.Duration {
	if c.most.IsZero() || ours.Before(c.most) {
		return min(ours.Sub(c.least), 0)
	}
	return ours.Sub(c.most)
}

// ClockOffsets returns how far our clock is surely ahead of each peer's, or if
// negative, behind it. Peers that have yet to answer a probe are left out.
func (m *Machine) ClockOffsets(now Now) (offsets []time.Duration) {
	m.now = now
	for _, id := range m.up {
		if p := m.peers[id]; m.recent(p) && !p.clock.most.IsZero() {
			offsets = append(offsets, sureOffset(now.Wall.Round(0).Add(-now.Mono), p.clock))
		}
	}
	return offsets
}

// mayBeAhead reports whether it takes a probe to tell that our clock is right.
func (m *Machine) mayBeAhead() bool {
	return m.medianOffset(func(ours time.Time, c peerClock) time.Duration { return ours.Sub(c.least) }) > clockTolerance
}

func (m *Machine) medianOffset(offset func(ours time.Time, c peerClock) time.Duration) time.Duration {
	ours := m.now.Wall.Round(0).Add(-m.now.Mono)
	var offsets []time.Duration
	for _, id := range m.up {
		if p := m.peers[id]; m.recent(p) {
			offsets = append(offsets, offset(ours, p.clock))
		}
	}
	if len(offsets) == 0 {
		return 0
	}
	if len(offsets)%2 == 0 {
		offsets = append(offsets, 0) // our own clock breaks a tie
	}
	slices.Sort(offsets)
	return offsets[len(offsets)/2]
}

// recent reports whether a peer, which may be nil, has reported lately.
func (m *Machine) recent(p *peer) bool {
	return p != nil && p.report != nil && m.now.Mono <= p.heardAt+staleReports*m.calm()+clockTolerance
}

// watchClock tells peers at once of a jump, so that they do not go by the old time.
func (m *Machine) watchClock() {
	origin := m.now.Wall.Round(0).Add(-m.now.Mono)
	if !m.origin.IsZero() && origin.Sub(m.origin).Abs() > clockTolerance {
		m.note(ClockJumped, m.open[0].Epoch, mesh.Hash{})
		m.announce = true
	}
	m.origin = origin
	// If by its time a final epoch has yet to end, the settled clock is wrong. Unless it was right
	// before a step back, a jump is then a correction.
	if ended := m.schedule.Start(m.final.Epoch + 1).Add(-m.now.Mono); m.final.Certificate != nil && m.settled.origin.Before(ended) {
		if m.settled.origin = m.settled.highest; m.settled.origin.Before(ended) {
			m.settled = settledClock{}
		}
	}
	m.settled.follow(origin, m.now.Mono, max(minProbation, m.schedule.EpochLength()))
}

// settledClock is our wall clock without the large jumps that have yet to prove lasting.
// Clocks that share a bad source jump together, and a final epoch cannot be reopened:
// believing them at once would leave no verdict due until real time had caught up.
// A jump may as well be a correction, so it is believed in the end.
type settledClock struct {
	highest time.Time     // of its origins
	origin  time.Time     // the reading when our Mono was zero
	heldAt  time.Duration // when the wall clock last agreed with it
}

func (c *settledClock) follow(origin time.Time, mono, probation time.Duration) {
	if c.origin.After(c.highest) {
		c.highest = c.origin
	}
	if c.origin.IsZero() || origin.Sub(c.origin).Abs() <= probation || mono-c.heldAt > probation {
		c.origin, c.heldAt = origin, mono
	}
}

// awaitsSettledClock reports whether e is past cutoff only by a jump that is on probation. The seals of
// more than f others overrule that, so a clock that jumps to join the right ones delays nobody.
func (m *Machine) awaitsSettledClock(e *epoch) bool {
	if !m.settled.origin.Add(m.now.Mono).Before(m.schedule.Cutoff(e.Epoch)) || m.settled.origin.Equal(m.origin) {
		return false
	}
	seals := 0
	for seat := range e.ids {
		if e.pool.SealOf(seat) != nil {
			seals++
		}
	}
	return seals <= e.Charter.Roster.Faulty()
}
