package suspend

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

const turnMillis = uint64(Turn / time.Millisecond)

func millis(t time.Time) uint64 { return uint64(max(t.UnixMilli(), 0)) }

// TurnAt returns the start of the turn that t is in. It is the time of that turn's bulletin.
func TurnAt(t time.Time) (unixMillis uint64) { return millis(t) / turnMillis * turnMillis }

// Proposer returns the seat that has a turn. Turns are drawn, so that neighbouring liars get no run of them.
func Proposer(meshID mesh.Hash, turn uint64, seats int) int {
	sum := mesh.Sum("bulletin turn", meshID[:], binary.BigEndian.AppendUint64(nil, turn))
	return int(binary.BigEndian.Uint64(sum[:]) % uint64(seats))
}

// proposal is a list that waits for signatures or for its certificate.
type proposal struct {
	bulletin.Header
	digest   mesh.Hash
	proposer int
	// entries are the proposer's choices. list is made from them when it is first needed.
	entries []bulletin.Entry
	list    *bulletin.List
	// doubts are the proposed reasons that this auditor has yet to permit. They are
	// drawn up when the proposal's time has come, and compared says that they were.
	doubts   []bulletin.Entry
	compared bool
	// answered says that this auditor has signed it, or never will.
	answered bool
	shares   map[int]keys.BLSSignature // only in this auditor's own
}

// serial returns that of the newest bulletin, or the zero value.
func (m *Machine) serial() bulletin.Serial {
	if m.newest == nil {
		return bulletin.Serial{}
	}
	return m.newest.Head.Serial
}

// wantsBulletin reports whether this auditor would propose if it had the turn.
func (m *Machine) wantsBulletin() bool {
	newest := m.serial()
	due := m.newest == nil || m.table.differences > 0 || newest.Epoch < m.terms.Epoch || m.time().Sub(newest.Time()) >= bulletin.Heartbeat
	// A list that this auditor signed may have become a bulletin that liars show only to clients.
	due = due || slices.ContainsFunc(m.proposals, func(p *proposal) bool { return p.answered && p.List != m.newest.Head.List })
	return due && m.informed() && !m.peers[m.terms.Self].warming
}

// nextOwnTurn returns when the next turn begins, if this auditor might use it.
func (m *Machine) nextOwnTurn() time.Duration {
	if !m.wantsBulletin() {
		return never
	}
	return m.now.Mono + m.time().Truncate(Turn).Add(Turn).Sub(m.time())
}

// propose asks for signatures on this auditor's choices, if it is its turn and a bulletin is due.
// Its reports have told every peer those choices, so the proposal is only a header.
func (m *Machine) propose() {
	turn := bulletin.Serial{Epoch: m.terms.Epoch, Millis: TurnAt(m.time())}
	if turn == m.lastTurn || turn.Compare(m.serial()) <= 0 || !m.wantsBulletin() {
		return
	}
	if m.lastTurn = turn; Proposer(m.terms.Panel.Mesh(), turn.Millis, len(m.peers)) != m.terms.Self {
		return
	}
	m.refresh()
	p := m.newProposal(m.terms.Self)
	list := m.listOf(p.entries)
	p.Header = bulletin.Header{Serial: turn, Charter: m.terms.Charter, List: list.Commitment()}
	p.list, p.shares = &list, map[int]keys.BLSSignature{}
	m.counts.Proposed++
	m.report(&p.Header)
	m.consider(p)
}

func (m *Machine) hearProposal(seat int, h bulletin.Header) error {
	if h.Epoch != m.terms.Epoch || h.Charter != m.terms.Charter {
		return nil // one of the two is a verdict behind
	}
	if h.Millis%turnMillis != 0 || Proposer(m.terms.Panel.Mesh(), h.Millis, len(m.peers)) != seat {
		return errors.New("it proposed out of turn")
	}
	known := slices.ContainsFunc(m.proposals, func(p *proposal) bool { return p.Serial == h.Serial })
	if !known && h.Compare(m.serial()) > 0 && m.time().Sub(h.Time()).Abs() < proposalLife {
		p := m.newProposal(seat)
		p.Header = h
		m.consider(p)
	}
	return nil
}

// newProposal copies a seat's present choices.
func (m *Machine) newProposal(seat int) *proposal {
	p := &proposal{proposer: seat}
	p.entries = slices.Grow(p.entries, len(m.hashed.entries)*9/8) // lists change little
	for r := range m.table.all() {
		if reason := r.choiceOf(seat); reason.Listed() {
			p.entries = append(p.entries, bulletin.Entry{Provider: r.provider, Reason: reason})
		}
	}
	return p
}

// listOf saves the hashing when the entries are those of the list made last.
func (m *Machine) listOf(entries []bulletin.Entry) bulletin.List {
	if !slices.Equal(entries, m.hashed.entries) {
		m.hashed.entries, m.hashed.list = entries, bulletin.NewList(entries)
	}
	return m.hashed.list
}

// matches reports whether the proposer's choices are the list that its header names.
func (m *Machine) matches(p *proposal) bool {
	if p.list == nil {
		p.list = new(m.listOf(p.entries))
	}
	return p.list.Commitment() == p.List
}
