package replica

import (
	"math"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Unless the auditor may lack records of its epoch, a seal is safe at any time. These waits only let it cover more batches.
const (
	// settleTime follows a start or the return of a quorum, for the other peers to connect.
	settleTime = time.Second
	// promptSync and lateSync bound the wait for batches that are on their way,
	// at cutoff and when the seal is already late.
	promptSync = exchange.Patience
	lateSync   = 3 * time.Second
	// lagsPerEpoch keeps the wait for peers that lag short beside an epoch, so that a backlog still shrinks.
	lagsPerEpoch = 20
	// lookGap lets a burst of messages share one look at all the clocks.
	lookGap = 2 * time.Millisecond
	// raiseGap is the pace of looks for a change that the host has imported since the seal.
	raiseGap = 100 * time.Millisecond
)

// The wait for seals that could adopt a change is a share of the epoch, so that the verdict
// comes before the epoch that it governs is planned. The most is well beyond clockTolerance.
const (
	adoptWaitsPerEpoch = 4
	minAdoptWait       = 400 * time.Millisecond
	maxAdoptWait       = 10 * time.Second
)

func (m *Machine) adoptWait() time.Duration {
	return min(max(m.schedule.EpochLength()/adoptWaitsPerEpoch, minAdoptWait), maxAdoptWait)
}

// draftLead is how long before cutoff the draft goes out. That is early in the grace
// period, but after the last batches of a day on which all providers answer.
func (m *Machine) draftLead() time.Duration { return m.schedule.Grace() * 7 / 8 }

// lastReportLead is how long before cutoff the last report goes out. That is after the batches that waited for a
// silent provider. Peers then fetch and score what liars have shown to only a few, without waiting for the seals.
// With short epochs the usual reports are frequent enough.
func (m *Machine) lastReportLead() time.Duration { return m.schedule.Grace() * 3 / 10 }

// settling tracks whether the mesh has been together for a while.
type settling struct {
	starved  bool // the last look found no quorum
	steadyAt time.Duration
}

// sealTiming tracks one epoch's wait to be sealed.
type sealTiming struct {
	compared bool // the last report before cutoff has gone out
	ripe     bool // our clock and a quorum's have passed cutoff
	ripeAt   time.Duration
	late     bool // it was long past cutoff by then, or we have lost state
	lookAt   time.Duration
	timely   bool // this start chose the seal's change before the epoch that it governs was planned
}

func (t *sealTiming) syncTime() time.Duration {
	if t.late {
		return lateSync
	}
	return promptSync
}

func (e *epoch) sealed() bool { return e.seated() && e.pool.SealOf(e.seat) != nil }

// trySeal seals once our clock and a quorum's have passed cutoff, after a
// short sync. One wrong clock, ours included, thus ends no epoch early.
func (m *Machine) trySeal(e *epoch) {
	if !e.seated() || !m.recovered || e.sealed() {
		return
	}
	cutoff := m.schedule.Cutoff(e.Epoch)
	if !m.due(m.mono(cutoff)) {
		e.ripe = false
		// The epoch ends without us, so our clock is slow. Our seal may still be the one that a change lacks.
		if m.tickPool(e); e.pool.QuorumHasSealed() && m.adoptableUpTo(e, math.MaxUint64).Seq > 0 {
			m.seal(e)
		} else if m.due(m.mono(cutoff.Add(-m.draftLead()))) {
			e.pool.Draft(m.paced())
			if !e.compared && m.calm() > m.lastReportLead() && m.due(m.mono(cutoff.Add(-m.lastReportLead()))) {
				e.compared, m.announce = true, true
			}
		}
		return
	}
	if m.doubtsClock(e) {
		m.due(m.now.Mono + cutoff.Sub(m.steady.Read(m.now)))
		return
	}
	if !m.due(e.lookAt) {
		return
	}
	e.lookAt = m.now.Mono + lookGap
	passes := m.clocksPass(e, cutoff)
	quorum := e.Charter.Roster.Quorum()
	if len(passes) < quorum {
		m.starved, e.ripe = true, false
		return
	}
	if m.starved {
		m.starved, m.steadyAt = false, m.now.Mono+settleTime
	}
	if !m.due(passes[quorum-1]) || m.now.Mono < m.steadyAt && m.awaitsPeers(e) && !m.due(m.steadyAt) {
		return
	}
	if !e.ripe {
		e.ripe, e.ripeAt, e.late = true, m.now.Mono, m.mayLackRecords(e) || m.now.Mono > m.mono(cutoff)+settleTime
	}
	lagUntil := e.ripeAt + min(promptSync, m.schedule.EpochLength()/lagsPerEpoch)
	if e.late && m.now.Mono < lagUntil && m.peersLag(e) && !m.due(lagUntil) {
		return
	}
	e.pool.Hurry(m.paced())
	if m.tickPool(e); m.awaitSeals(e) {
		return
	}
	// A batch that is on its way is in its holder's seal. Waiting for it makes the seals alike, unless forks prevent that.
	if e.pool.Syncing() && (e.late || !e.pool.SealsMustDiffer()) && !m.due(e.ripeAt+m.stretched(e.syncTime())) {
		return
	}
	m.seal(e)
}

func (m *Machine) seal(e *epoch) {
	e.pool.Seal(m.paced(), m.adoptable(e))
	m.note(Sealed, e.Epoch, e.pool.SealOf(e.seat).Digest)
}

// tryRaise has the host fetch a change that our seal missed and others name, and then raises the seal to it.
// It does so only while a seal would be timely, so the rules for late seals have nothing to add.
func (m *Machine) tryRaise(e *epoch) {
	if !e.sealed() || !e.timely || e.decided || !m.due(e.lookAt) {
		return
	}
	e.lookAt = m.now.Mono + raiseGap
	m.due(e.lookAt)
	seq, due := e.pool.Missed(m.paced())
	if seq == 0 || m.schedule.Upcoming(m.meshTime()) > e.Epoch+2 {
		return
	}
	if change := m.adoptableUpTo(e, seq); change.Seq < seq {
		m.out.LacksChange = true
	} else if due {
		e.pool.Raise(change)
	}
}

// awaitsPeers reports whether a seat that we have not heard from may have batches that we lack.
func (m *Machine) awaitsPeers(e *epoch) bool {
	for seat, id := range e.ids {
		if seat != e.seat && !m.recent(m.peers[id]) && e.pool.Batch(seat, mesh.Slot(e.Slots-1)) == nil {
			return true
		}
	}
	return false
}

// peersLag reports whether a peer has yet to open e. While a backlog is worked
// off, only then does it show the batches that it has signed for e.
func (m *Machine) peersLag(e *epoch) bool {
	return slices.ContainsFunc(e.others, func(id mesh.AuditorID) bool {
		p := m.peers[id]
		return m.recent(p) && p.reportOn+2 < e.Epoch
	})
}

// clocksPass returns, in order, when each auditor that we have lately heard
// from passes t by its own clock. Its seal shows that it has. So does a latest
// report from after t, however old: slow auditors may never be recent all at once.
func (m *Machine) clocksPass(e *epoch, t time.Time) []time.Duration {
	passes := make([]time.Duration, 0, e.Seats())
	for seat, id := range e.ids {
		p := m.peers[id]
		if seat == e.seat || p != nil && e.pool.SealOf(seat) != nil {
			passes = append(passes, 0)
		} else if m.recent(p) {
			const year = 365 * 24 * time.Hour
			passes = append(passes, min(t.Sub(p.clock.soonest), m.now.Mono+year))
		} else if p != nil && p.report != nil && p.report.Clock >= t.UnixMilli() {
			passes = append(passes, 0)
		}
	}
	slices.Sort(passes)
	return passes
}

// adoptable returns the change that our seal of e should name, or zero.
//
// A seal is late if auditors that run ahead will have planned epoch e+2 before
// they can know of the change. Late seals name none for an epoch before lateFloor.
// So a backlog that is worked off alters no epoch's terms, and a mesh that stays
// late adopts a change only for epochs that were audited under the one before.
func (m *Machine) adoptable(e *epoch) mesh.CatalogRef {
	effective, upcoming := e.Epoch+2, m.schedule.Upcoming(m.meshTime())
	if e.timely = upcoming <= effective; e.timely {
		m.lateFloor = 0
	} else if m.lateFloor == 0 || m.lateFloor > upcoming {
		m.lateFloor = upcoming
	}
	if effective < m.lateFloor {
		return mesh.CatalogRef{}
	}
	return m.adoptableUpTo(e, math.MaxUint64)
}

// adoptableUpTo leaves out the changes after limit. An amendment counts as no later
// than its seal, since it names only a change that the seal has reached.
func (m *Machine) adoptableUpTo(e *epoch, limit uint64) mesh.CatalogRef {
	if m.cfg.Adoptable == nil {
		return mesh.CatalogRef{}
	}
	if change := m.cfg.Adoptable(m.final.Adopted, e.Epoch+2, !e.timely, limit); change.Seq > m.final.Adopted.Seq {
		return change
	}
	return mesh.CatalogRef{}
}
