package replica

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// reportsPerEpoch sets the pace of reports while no verdict is due.
	reportsPerEpoch = 20
	// These slow the three paces for each auditor, so that one receives at most
	// 250, 83 and 50 reports a second, whatever the roster's size.
	hurriedGap = 4 * time.Millisecond
	overdueGap = 12 * time.Millisecond
	calmGap    = 20 * time.Millisecond
)

// heartbeat paces reports, and watches the wall clock.
type heartbeat struct {
	reportedAt time.Duration
	reported   int  // what unsealed returned then
	announce   bool // there is news that should not wait
	// announceAt, unless zero, is when to tell of a verdict that peers are about to have anyway.
	announceAt time.Duration
	// recount says that this event changed what peers claim, or what we would make of it.
	recount bool

	origin time.Time // the wall clock at Mono zero, as of the last event
}

// hurried is the pace of reports and questions when something is awaited.
func (m *Machine) hurried() time.Duration {
	return m.stretched(max(exchange.Patience, time.Duration(m.open[0].Seats())*hurriedGap))
}

// overdue is the pace of reports after cutoff. It is hurried only by batches that
// peers may want. Otherwise a mesh that is merely slow would be made slower.
func (m *Machine) overdue() time.Duration {
	if m.unsealed() != m.reported {
		return m.hurried()
	}
	return m.stretched(max(exchange.Patience, time.Duration(m.open[0].Seats())*overdueGap))
}

// unsealed counts the batches of the first open epoch that came after our seal.
func (m *Machine) unsealed() int {
	if e := m.open[0]; e.seated() {
		return e.pool.Unsealed()
	}
	return 0
}

func (m *Machine) calm() time.Duration {
	return max(m.schedule.EpochLength()/reportsPerEpoch, exchange.Patience, time.Duration(m.open[0].Seats())*calmGap)
}

// tellFinal has the last verdict announced. While it is not overdue, peers are
// busy making the same certificate, and the news would only hold them up.
func (m *Machine) tellFinal() {
	gap := mesh.BroadcastGap(m.open[0].Seats())
	if m.now.Wall.Before(m.schedule.Cutoff(m.final.Epoch).Add(gap)) {
		m.announceAt = m.now.Mono + gap/2 + 1
	} else {
		m.announce = true
	}
}

// beat reports to all peers when it is time. A healthy epoch closes before the
// first hurried report.
func (m *Machine) beat() {
	cutoff := m.mono(m.schedule.Cutoff(m.open[0].Epoch))
	next := m.reportedAt + m.calm()
	if next > cutoff {
		next = max(m.reportedAt, cutoff) + m.overdue()
	}
	if m.announceAt != 0 {
		next, m.announce = min(m.announceAt, max(next, cutoff)), m.announce || m.now.Mono >= m.announceAt
	}
	if !m.announce && !m.due(next) {
		return
	}
	report := m.report(m.announce)
	if m.mayBeAhead() {
		report.Probe = m.probe()
	}
	m.send(m.up, m.final.Epoch, report)
	for _, id := range m.up {
		m.tellProofs(id)
	}
	m.announce, m.announceAt, m.reportedAt, m.reported = false, 0, m.now.Mono, m.unsealed()
	m.beat()
}

func (m *Machine) report(withCertificate bool) *Report {
	r := &Report{Clock: m.now.Wall.UnixMilli()}
	if m.proof != nil {
		r.Certificate = m.proof
	} else if withCertificate {
		r.Certificate = m.final.Certificate
	}
	for i, e := range m.open {
		if e.seated() {
			r.Open[i] = &Progress{e.pool.Progress(), e.shareInventory()}
		}
	}
	return r
}

func (m *Machine) hearReport(from mesh.AuditorID, final mesh.Epoch, r *Report) {
	p := m.peers[from]
	if r.Certificate == nil && p.report != nil && p.reportOn == final {
		r.Certificate = p.report.Certificate
	}
	p.report, p.reportOn, p.heardAt = r, final, m.now.Mono
	m.hearClock(&p.clock, r)
	m.hearFinal(p, final)
	m.hearCertificate(from, r.Certificate)
	for _, e := range m.open {
		if seat, ok := e.peerSeat(from); ok {
			m.compareProgress(e, seat, p)
		}
	}
	m.tellProofs(from)
	if behind := final < m.final.Epoch; (behind || r.Probe != 0) && m.now.Mono >= p.toldAt+answerGap {
		reply := m.report(behind)
		reply.Probed, p.toldAt = r.Probe, m.now.Mono
		m.send([]mesh.AuditorID{from}, m.final.Epoch, reply)
	}
}

func (m *Machine) hearFinal(p *peer, final mesh.Epoch) {
	p.final = max(p.final, final)
	m.recount = m.recount || final > m.final.Epoch
}

// compareProgress acts on what a peer's latest report says about an epoch.
func (m *Machine) compareProgress(e *epoch, seat int, p *peer) {
	if p.report == nil || e.Epoch <= p.reportOn || e.Epoch > p.reportOn+2 {
		return
	}
	progress := p.report.Open[e.Epoch-p.reportOn-1]
	if progress == nil {
		return
	}
	m.noteAuthored(e, seat, progress.Held)
	e.pool.HearProgress(m.paced(), seat, &progress.Progress)
	if m.recovered && e.signed != nil && m.paced() >= e.signedAt+exchange.Patience &&
		!progress.Shares.Expand(e.Seats(), 1).Test(uint(e.seat)) {
		m.send(e.to(seat), e.Epoch, e.signed)
	}
}
