package suspend

import (
	"cmp"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
)

// reporting is what this auditor has yet to tell its peers.
type reporting struct {
	seq     uint64
	changed []*row
	// urgent says that a suspension waits for one of the changes.
	urgent                bool
	changedAt, reportedAt time.Duration
	allowance             exchange.Allowance
	allowedAt             time.Duration // when the allowance is out of debt
}

func (m *Machine) queue(r *row, urgent bool) {
	if !r.queued {
		r.queued, m.changed = true, append(m.changed, r)
	}
	m.changedAt, m.urgent = min(m.changedAt, m.now.Mono), m.urgent || urgent
}

// reportDue returns when the next report must go out.
func (m *Machine) reportDue() time.Duration {
	due := min(m.reportedAt+keepAlive, m.changedAt+m.pace.lazy)
	if m.urgent {
		due = min(due, max(m.reportedAt+m.pace.least, m.allowedAt))
	}
	return due
}

// report sends every peer the opinions that have changed, with a proposal if that is not nil.
func (m *Machine) report(proposal *bulletin.Header) {
	m.seq++
	msg := m.newReport()
	msg.Proposal = proposal
	slices.SortFunc(m.changed, func(a, b *row) int { return cmp.Compare(a.provider, b.provider) })
	for _, r := range m.changed {
		r.queued, msg.Remarks = false, append(msg.Remarks, Remark{r.provider, r.opinions[m.terms.Self]})
	}
	mono := m.now.Mono
	m.changed, m.urgent, m.changedAt, m.reportedAt = m.changed[:0], false, never, mono
	if proposal == nil { // turns bound the others
		m.allowance.Spend(mono, m.pace.sustained)
		m.allowedAt = mono - m.allowance.Balance(mono)
	}
	m.out.Send = append(m.out.Send, Envelope{m.others, Encode(msg)})
}

func (m *Machine) newReport() *Report {
	return &Report{Seq: m.seq, Warming: m.peers[m.terms.Self].warming, Clock: millis(m.now.Wall), Newest: m.serial()}
}

func (m *Machine) fullReport() *Report {
	msg := m.newReport()
	msg.Full = true
	for r := range m.table.all() {
		if o := r.opinions[m.terms.Self]; o != 0 {
			msg.Remarks = append(msg.Remarks, Remark{r.provider, o})
		}
	}
	return msg
}

func (m *Machine) hearReport(seat int, msg *Report) error {
	p := m.peers[seat]
	if msg.Full || msg.Seq != p.seq+1 {
		m.forget(seat)
	}
	if msg.Full {
		p.unknown = 0
	} else if !p.present {
		m.askForReport(seat)
		return nil
	}
	p.seq, p.heardAt, p.clock = msg.Seq, m.now.Mono, time.UnixMilli(int64(msg.Clock))
	m.hearRemarks(seat, msg.Remarks)
	if !p.present || p.warming != msg.Warming {
		p.present, p.warming = true, msg.Warming
		m.countAttendance()
	}
	m.noteNewest(p, msg.Newest)
	if msg.Proposal == nil {
		return nil
	}
	return m.hearProposal(seat, *msg.Proposal)
}

// An update is a row with a seat's new opinion.
type update struct {
	row     *row
	opinion Opinion
}

// hearRemarks finds all the rows before it works on any. Few are in the processor's
// cache, and in a short loop it waits for many of them at once.
func (m *Machine) hearRemarks(seat int, remarks []Remark) {
	p := m.peers[seat]
	var room [64]update
	for chunk := range slices.Chunk(remarks, len(room)) {
		updates := room[:0]
		for _, remark := range chunk {
			if id := int(remark.Provider); id >= len(m.table.rows) {
				p.unknown = min(cmp.Or(p.unknown, id+1), id+1)
			} else {
				updates = append(updates, update{m.table.row(remark.Provider), remark.Opinion})
			}
		}
		updates = slices.DeleteFunc(updates, func(u update) bool { return u.row.opinions[seat] == u.opinion })
		for _, u := range updates {
			m.record(u.row, seat, u.opinion)
			m.conclude(u.row)
		}
	}
}

// record stores a seat's opinion. What an absent or warming seat held before was no real opinion, so it leaves no trace.
func (m *Machine) record(r *row, seat int, o Opinion) {
	if p := m.peers[seat]; p.present && !p.warming {
		r.change(seat, o)
	} else {
		r.set(seat, o)
	}
}

func (m *Machine) askForReport(seat int) {
	if p := m.peers[seat]; m.now.Mono-p.askedAt >= askGap {
		p.askedAt = m.now.Mono
		m.send(seat, &Request{})
	}
}

func (m *Machine) hearRequest(seat int, msg *Request) {
	if p := m.peers[seat]; msg.Bulletin {
		p.owedBulletin = m.newest != nil
	} else {
		p.owedReport = true
	}
	m.payDebts(seat)
}

// payDebts sends a peer what it has asked for, as far as its share allows.
func (m *Machine) payDebts(seat int) {
	for p := m.peers[seat]; (p.owedReport || p.owedBulletin) && p.asks.Balance(m.now.Mono) >= 0; {
		var msg Message
		if p.owedReport {
			p.owedReport, msg = false, m.fullReport()
		} else {
			p.owedBulletin, msg = false, &Whole{m.newest.Encode()}
		}
		p.asks.Spend(m.now.Mono, 2*m.cost(m.send(seat, msg)))
	}
}
