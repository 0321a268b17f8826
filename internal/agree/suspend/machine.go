// Package suspend turns the auditors' findings about providers into certified bulletins.
// It opens no socket, reads no clock and keeps nothing on disk.
//
// Each auditor reports to all the others what it has found, and what it concludes
// from their reports (rules.go, reports.go). Auditors take short turns by the clock. In
// its turn an auditor proposes its list, if that differs from the newest bulletin's. The
// others sign any list that the reports permit (turns.go, sign.go). Two bulletins
// need not agree with each other, so there are no rounds, locks or logs.
//
// docs/concepts/bulletins.md gives the argument.
package suspend

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// Now is a moment on both of the auditor's clocks.
type Now struct {
	Wall time.Time     // it may jump
	Mono time.Duration // it never goes back
}

// Panel checks and adds up a roster's signatures. *verdict.Panel is one.
type Panel interface {
	Mesh() mesh.Hash
	Aggregate(shares map[int]keys.BLSSignature) (verdict.Aggregate, error)
	VerifySeats(seats []int, digest mesh.Hash, sig keys.BLSSignature) error
	VerifyQuorum(digest mesh.Hash, a verdict.Aggregate) error
}

// Terms is what the newest verdict fixes for bulletins.
type Terms struct {
	Epoch   mesh.Epoch // of that verdict
	Charter mesh.Hash  // of the epoch after it
	// Roster has the ID under which each seat of the charter is connected.
	Roster []mesh.AuditorID
	Panel  Panel
	// Self is this auditor's seat. If it is negative, the machine does nothing.
	Self int
	Sign func(digest [32]byte) keys.BLSSignature
	// Providers is how many the catalog has. Reports about others are ignored.
	Providers int
}

// Envelope is a message for some peers. It may be lost, but not reordered.
type Envelope struct {
	To   []mesh.AuditorID
	Data []byte
}

// Effects is the work that one event leaves to the caller.
type Effects struct {
	Send []Envelope
	// Certified is a verified bulletin that is newer than all before it, or nil.
	Certified *bulletin.Bulletin
	// Recalled, from Restore, is the list of a bulletin that can no longer be served, or nil. Its providers are to be read again.
	Recalled *bulletin.List
	// Wake is when to call Tick, by Now.Mono. An early call is harmless.
	Wake time.Duration
	// Rest, from Receive, is how long to leave the sender unread.
	Rest time.Duration
}

// Machine is one auditor's part. It is not safe for concurrent use.
type Machine struct {
	terms  Terms
	needs  thresholds
	pace   pace
	seats  map[mesh.AuditorID]int
	others []mesh.AuditorID
	now    Now
	out    Effects

	peers []*peer // by seat, this auditor included
	attendance
	table table
	reporting
	clockError time.Duration

	newest    *bulletin.Bulletin
	listed    [4]int        // its entries, counted by reason
	askedAt   time.Duration // for a newer one
	dueSince  time.Duration // since when this auditor has wanted a newer one
	proposals []*proposal
	lastTurn  bulletin.Serial // the last in which this auditor wanted to propose
	hashed    struct {
		entries []bulletin.Entry
		list    bulletin.List
	}

	nextChores, nextSweep, nextDoubt time.Duration
	counts                           Counts
}

// New returns a machine that has heard nobody. Call Tick next.
func New(now Now, terms Terms) *Machine {
	m := &Machine{now: now, askedAt: longAgo, dueSince: never, terms: Terms{Self: -1}}
	m.reportedAt, m.changedAt = longAgo, never
	m.adopt(terms)
	return m
}

// SetTerms moves on to a newer verdict or a larger catalog.
func (m *Machine) SetTerms(now Now, terms Terms) Effects {
	m.now = now
	m.adopt(terms)
	return m.step()
}

func (m *Machine) adopt(terms Terms) {
	old := m.terms
	m.terms = terms
	m.table.grow(terms.Providers)
	if terms.Epoch != old.Epoch || terms.Charter != old.Charter {
		m.proposals = nil
		for _, p := range m.peers {
			p.forger = false
		}
	}
	if slices.Equal(terms.Roster, old.Roster) && terms.Self == old.Self {
		return
	}
	n := len(terms.Roster)
	m.needs, m.pace = thresholdsFor(n), paceFor(n)
	m.allowance = exchange.NewAllowance(reportBurst * m.pace.sustained)
	m.reseat(old.Self)
}

// Find records changes to this auditor's own findings. The reason Unlisted withdraws one.
func (m *Machine) Find(now Now, changes []bulletin.Entry) Effects {
	m.now = now
	for _, e := range changes {
		r := m.table.row(e.Provider)
		r.found = e.Reason
		m.conclude(r)
	}
	return m.step()
}

// PeerUp tells of a new connection.
func (m *Machine) PeerUp(now Now, id mesh.AuditorID) Effects {
	m.now = now
	if seat, ok := m.peerSeat(id); ok {
		m.peers[seat].owedReport = true
		m.payDebts(seat)
	}
	return m.step()
}

// PeerDown tells that a connection has ended. What the peer reported no longer counts.
func (m *Machine) PeerDown(now Now, id mesh.AuditorID) Effects {
	m.now = now
	if seat, ok := m.peerSeat(id); ok {
		m.forget(seat)
	}
	return m.step()
}

// Receive handles a peer's message. An error means that the peer misbehaved; the effects still hold.
func (m *Machine) Receive(now Now, from mesh.AuditorID, data []byte) (Effects, error) {
	m.now = now
	seat, ok := m.peerSeat(from)
	if !ok {
		return m.step(), nil // it may know of a roster that this auditor does not
	}
	msg, size, err := decode(data)
	switch msg := msg.(type) {
	case *Report:
		err = m.hearReport(seat, msg)
	case *Share:
		m.hearShare(seat, msg)
	case *Certificate:
		err = m.hearCertificate(seat, msg)
	case *Request:
		m.hearRequest(seat, msg)
	case *Whole:
		err = m.hearWhole(seat, msg)
	}
	m.out.Rest = m.charge(seat, size, err != nil)
	if err != nil {
		err = fmt.Errorf("auditor %d, about bulletins: %w", from, err)
	}
	return m.step(), err
}

// ErrOtherTerms is for a bulletin that the machine's roster cannot check.
var ErrOtherTerms = errors.New("the bulletin is of another roster or a later verdict")

// Restore gives the machine an encoded bulletin that was kept from before a restart.
func (m *Machine) Restore(now Now, encoded []byte) (Effects, error) {
	m.now = now
	err := m.open(encoded)
	if errors.Is(err, ErrOtherTerms) {
		m.recall(encoded)
	}
	return m.step(), err
}

// Tick lets time pass.
func (m *Machine) Tick(now Now) Effects {
	m.now = now
	return m.step()
}

func (m *Machine) seated() bool { return m.terms.Self >= 0 }

func (m *Machine) peerSeat(id mesh.AuditorID) (seat int, ok bool) {
	seat, ok = m.seats[id]
	return seat, ok && m.seated() && seat != m.terms.Self
}

// step does what is due after any event, and returns the effects.
func (m *Machine) step() Effects {
	mono := m.now.Mono
	if !m.seated() {
		m.out.Wake = mono + keepAlive
		return m.takeEffects()
	}
	if mono >= m.nextChores {
		m.nextChores = mono + Turn
		m.doChores()
	}
	m.propose()
	if mono >= m.reportDue() {
		m.report(nil)
	}
	m.out.Wake = min(m.nextChores, m.reportDue(), m.nextOwnTurn(), m.settleDoubts())
	return m.takeEffects()
}

func (m *Machine) takeEffects() (effects Effects) {
	effects, m.out = m.out, Effects{}
	return effects
}

// doChores is the work that grows with the roster or the list, so no message may cause it.
func (m *Machine) doChores() {
	for seat, p := range m.peers {
		if seat == m.terms.Self {
			continue
		}
		if m.now.Mono-p.heardAt > silence {
			m.forget(seat)
		}
		if p.present && p.unknown > 0 && p.unknown <= len(m.table.rows) {
			m.askForReport(seat)
		}
		m.payDebts(seat)
	}
	m.correctClock()
	m.catchUp()
	m.endWarmup()
	m.refresh()
	if m.dueSince = min(m.dueSince, m.now.Mono); !m.wantsBulletin() {
		m.dueSince = never
	}
	if m.now.Mono >= m.nextSweep {
		m.nextSweep = m.now.Mono + m.pace.recent
		m.table.sweep()
	}
}

func (m *Machine) send(seat int, msg Message) (bytes int) {
	data := Encode(msg)
	m.out.Send = append(m.out.Send, Envelope{m.terms.Roster[seat : seat+1], data})
	return len(data)
}
