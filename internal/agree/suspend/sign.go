package suspend

import (
	"maps"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

func (m *Machine) consider(p *proposal) {
	p.digest = p.Digest(m.terms.Panel.Mesh())
	m.proposals = append(m.proposals, p)
	m.answer(p)
}

// answer signs a proposal once its time has come and all its reasons are permitted.
// The reports that permit them may arrive after it.
func (m *Machine) answer(p *proposal) {
	if !m.informed() || p.Time().After(m.time()) {
		return
	}
	if !p.compared {
		p.compared = true
		m.refresh()
		for r, reason := range m.table.beside(p.entries) {
			if reason != r.choiceOf(m.terms.Self) {
				p.doubts = append(p.doubts, bulletin.Entry{Provider: r.provider, Reason: reason})
			}
		}
	}
	for len(p.doubts) > 0 && m.permits(p.doubts[0].Provider, p.doubts[0].Reason) {
		p.doubts = p.doubts[1:]
	}
	if len(p.doubts) > 0 {
		return
	}
	if p.answered = true; !m.matches(p) {
		return
	}
	m.counts.Signed++
	if share := (&Share{p.digest, m.terms.Sign(p.digest)}); p.proposer == m.terms.Self {
		m.hearShare(p.proposer, share)
	} else {
		m.send(p.proposer, share)
	}
}

// settleDoubts looks at the unsigned proposals again, and returns when to do so next.
func (m *Machine) settleDoubts() time.Duration {
	open := func(p *proposal) bool { return !p.answered }
	if len(m.proposals) > 0 && m.now.Mono >= m.nextDoubt {
		m.nextDoubt = m.now.Mono + doubtGap
		m.proposals = slices.DeleteFunc(m.proposals, func(p *proposal) bool { return m.time().Sub(p.Time()).Abs() >= proposalLife })
		for _, p := range slices.Clone(m.proposals) { // a certificate drops some
			if open(p) {
				m.answer(p)
			}
		}
	}
	if !slices.ContainsFunc(m.proposals, open) {
		return never
	}
	return m.nextDoubt
}

// hearShare collects a signature on one of this auditor's proposals, and sends the certificate once a quorum has signed.
func (m *Machine) hearShare(seat int, share *Share) {
	i := slices.IndexFunc(m.proposals, func(p *proposal) bool { return p.shares != nil && p.digest == share.Digest })
	if i < 0 || m.peers[seat].forger {
		return
	}
	p := m.proposals[i]
	if p.shares[seat] = share.Signature; len(p.shares) < m.needs.quorum {
		return
	}
	seats := slices.Sorted(maps.Keys(p.shares))
	sum, ok := m.add(p, seats)
	if !ok {
		m.dropForgers(p, seats)
		return
	}
	head := bulletin.Head{Header: p.Header, Aggregate: sum}
	m.out.Send = append(m.out.Send, Envelope{m.others, Encode(&Certificate{head})})
	m.accept(&bulletin.Bulletin{Head: head, List: *p.list}, p.entries)
}

// add returns the sum of some seats' shares, and whether it is valid.
func (m *Machine) add(p *proposal, seats []int) (verdict.Aggregate, bool) {
	shares := make(map[int]keys.BLSSignature, len(seats))
	for _, seat := range seats {
		shares[seat] = p.shares[seat]
	}
	sum, err := m.terms.Panel.Aggregate(shares)
	return sum, err == nil && m.terms.Panel.VerifySeats(seats, p.digest, sum.Signature) == nil
}

// dropForgers finds the false shares in a sum that is invalid, by halving it.
// Their senders' shares are ignored until the next verdict.
func (m *Machine) dropForgers(p *proposal, seats []int) {
	if len(seats) == 1 {
		m.peers[seats[0]].forger = true
		delete(p.shares, seats[0])
		return
	}
	for _, half := range [][]int{seats[:len(seats)/2], seats[len(seats)/2:]} {
		if _, ok := m.add(p, half); !ok {
			m.dropForgers(p, half)
		}
	}
}
