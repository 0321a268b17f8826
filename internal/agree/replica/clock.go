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
)

// peerClock bounds a peer's wall clock, as its reading when our Mono was zero.
// A report may have been queued for any time, so it shows only that the clock
// is at least so far on. A reply to a probe shows that it is at most so far.
type peerClock struct {
	least, most time.Time // most is zero until a probe is answered
	// soonest is least according to the least delayed of the recent reports.
	soonest   time.Time
	soonestAt time.Duration
	// steady is least for the peer's Steady clock, by its latest voucher. It is zero before the first.
	steady time.Time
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

// meshTime returns the time by which most auditors plan their epochs, if our clock is ahead of that, and otherwise ours.
func (m *Machine) meshTime() time.Time {
	if offset := m.clockOffset(); offset > m.largestStep() && !m.steady.doubts(m.now) {
		return m.now.Wall.Add(-offset)
	}
	return m.steady.Read(m.now)
}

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
			offsets = append(offsets, sureOffset(now.origin(), p.clock))
		}
	}
	return offsets
}

// mayBeAhead reports whether it takes a probe to tell that our clock is right.
func (m *Machine) mayBeAhead() bool {
	return m.medianOffset(func(ours time.Time, c peerClock) time.Duration { return ours.Sub(c.least) }) > clockTolerance
}

func (m *Machine) medianOffset(offset func(ours time.Time, c peerClock) time.Duration) time.Duration {
	ours := m.now.origin()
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
	origin := m.now.origin()
	if !m.origin.IsZero() && origin.Sub(m.origin).Abs() > clockTolerance {
		m.note(ClockJumped, m.open[0].Epoch, mesh.Hash{})
		m.announce = true
	}
	if m.origin.Sub(origin) > m.largestStep() {
		m.doubtful = nil // the clock that ran them may have been ahead
	}
	m.origin = origin
	m.steadyClock()
	// While the last verdict is recent, no jump can hide a later roster.
	if m.recovered && m.verdictIsRecent() {
		m.believe(origin)
	}
}
