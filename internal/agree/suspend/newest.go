package suspend

import (
	"errors"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// hearCertificate completes a proposal. One whose list this auditor lacks is left to catchUp.
func (m *Machine) hearCertificate(seat int, c *Certificate) error {
	i := slices.IndexFunc(m.proposals, func(p *proposal) bool { return p.proposer == seat && p.Header == c.Head.Header })
	if i < 0 || !m.matches(m.proposals[i]) {
		m.noteNewest(m.peers[seat], c.Head.Serial)
		return nil
	}
	p := m.proposals[i]
	if err := m.verify(&c.Head); err != nil {
		return err
	}
	m.accept(&bulletin.Bulletin{Head: c.Head, List: *p.list}, p.entries)
	return nil
}

func (m *Machine) verify(h *bulletin.Head) error {
	if err := m.terms.Panel.VerifyQuorum(h.Digest(m.terms.Panel.Mesh()), h.Aggregate); err != nil {
		return fmt.Errorf("the bulletin is not certified: %w", err)
	}
	return nil
}

// accept makes a verified bulletin the newest. Entries are those of its list.
func (m *Machine) accept(b *bulletin.Bulletin, entries []bulletin.Entry) {
	unchanged := m.newest != nil && m.newest.Head.List == b.Head.List
	m.urgent = m.urgent || m.newest == nil // peers that have none are waiting to hear of one
	m.newest, m.out.Certified, m.dueSince = b, b, never
	m.counts.Certified++
	m.proposals = slices.DeleteFunc(m.proposals, func(p *proposal) bool { return p.Compare(b.Head.Serial) <= 0 })
	if unchanged {
		return
	}
	m.listed = [4]int{}
	for _, e := range entries {
		m.listed[e.Reason]++
	}
	m.list(entries)
}

// recall goes by the list of a bulletin that this auditor verified under other terms, as it would have without its restart.
func (m *Machine) recall(encoded []byte) {
	if b, err := bulletin.Decode(encoded); err == nil && m.newest == nil {
		m.out.Recalled = &b.List
		m.list(b.List.Entries())
	}
}

// list makes the entries those of the newest bulletin in the table.
func (m *Machine) list(entries []bulletin.Entry) {
	for r, reason := range m.table.beside(entries) {
		if reason != r.listed {
			r.listed = reason
			m.conclude(r)
		}
	}
}

// noteNewest records which bulletin a peer says that it has.
func (m *Machine) noteNewest(p *peer, s bulletin.Serial) {
	if p.newer.Compare(m.serial()) <= 0 {
		p.newerSince = m.now.Mono
	}
	p.newer = s
}

// catchUp asks one of the peers that have had a newer bulletin for a while. Liars
// may claim one and send nothing, so it asks another each time.
func (m *Machine) catchUp() {
	if m.now.Mono-m.askedAt < Turn {
		return
	}
	var ahead []int
	for seat, p := range m.peers {
		overdue := m.newest == nil || m.now.Mono-p.newerSince >= askGap // or its certificate may be on the way
		if p.present && overdue && p.newer.Epoch <= m.terms.Epoch && p.newer.Compare(m.serial()) > 0 {
			ahead = append(ahead, seat)
		}
	}
	if len(ahead) > 0 {
		seat := ahead[Proposer(m.terms.Charter, uint64(m.now.Mono)+uint64(m.terms.Self), len(ahead))]
		m.askedAt, m.peers[seat].newer, m.peers[seat].owesBulletin = m.now.Mono, bulletin.Serial{}, true
		m.send(seat, &Request{Bulletin: true})
	}
}

func (m *Machine) hearWhole(seat int, msg *Whole) error {
	if !m.peers[seat].owesBulletin {
		return nil
	}
	m.peers[seat].owesBulletin = false
	if err := m.open(msg.Encoded); !errors.Is(err, ErrOtherTerms) {
		return err
	}
	return nil
}

// open accepts an encoded bulletin if it is newer. It hashes the list only under a valid head.
func (m *Machine) open(encoded []byte) error {
	r := wire.NewReader("bulletin", encoded)
	head := bulletin.ReadHead(r)
	if r.Err() != nil || head.Compare(m.serial()) <= 0 {
		return r.Err()
	}
	if head.Charter != m.terms.Charter || head.Epoch > m.terms.Epoch {
		return ErrOtherTerms
	}
	if err := m.verify(&head); err != nil {
		return err
	}
	b, err := bulletin.Decode(encoded)
	if err == nil {
		m.accept(b, b.List.Entries())
	}
	return err
}
