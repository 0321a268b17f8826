package suspend

import (
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// peer is what is known of one seat. It outlasts connections.
type peer struct {
	// present says that the table has all of its opinions.
	present, warming bool
	seq              uint64 // of its last report
	heardAt          time.Duration
	clock            time.Time // its wall clock at heardAt
	askedAt          time.Duration
	// unknown is the lowest provider that it named and the catalog lacked, plus one; or 0.
	unknown int

	// newer is a bulletin that it has had since newerSince, while this auditor has not.
	newer      bulletin.Serial
	newerSince time.Duration
	// owesBulletin says that it was asked for that one.
	owesBulletin bool

	// forger says that it has sent a false signature.
	forger bool

	owedReport, owedBulletin bool
	sends, asks              exchange.Allowance
}

func newPeer(self bool) *peer {
	return &peer{
		present: self, warming: self, owedReport: !self, askedAt: longAgo,
		sends: exchange.NewAllowance(savedUp), asks: exchange.NewAllowance(savedUp),
	}
}

// reseat moves to the roster of the terms, and keeps what is known of every auditor
// that stays on it. An auditor that had no seat begins as if it had just started.
func (m *Machine) reseat(formerSelf int) {
	if formerSelf < 0 {
		m.seats, m.quorumSince = nil, never
	}
	n, self := len(m.terms.Roster), m.terms.Self
	peers, former, seats := make([]*peer, n), make([]int, n), make(map[mesh.AuditorID]int, n)
	m.others = nil
	for seat, id := range m.terms.Roster {
		seats[id], former[seat] = seat, -1
		if seat == self {
			former[seat] = formerSelf
		} else {
			m.others = append(m.others, id)
			if was, stays := m.seats[id]; stays && was != formerSelf {
				former[seat] = was
			}
		}
		if peers[seat] = newPeer(seat == self); former[seat] >= 0 {
			peers[seat] = m.peers[former[seat]]
		}
	}
	m.peers, m.seats, m.crossed = peers, seats, true
	m.table.reseat(former)
	m.countAttendance()
}

// attendance sums up the peers.
type attendance struct {
	present int
	warming []int // the seats that are present, and still warming up
	// quorumSince is when a quorum was first present.
	quorumSince time.Duration
	// stale says that attendance has changed since refresh ran, and crossed that it has gained or lost a quorum.
	stale, crossed bool
}

func (m *Machine) countAttendance() {
	hadQuorum := m.present >= m.needs.quorum
	m.present, m.warming, m.stale = 0, m.warming[:0], true
	for seat, p := range m.peers {
		if p.present {
			m.present++
		}
		if p.present && p.warming {
			m.warming = append(m.warming, seat)
		}
	}
	hasQuorum := m.present >= m.needs.quorum
	m.crossed = m.crossed || hasQuorum != hadQuorum
	if hasQuorum {
		m.quorumSince = min(m.quorumSince, m.now.Mono)
	}
}

// informed reports whether a quorum is present and warmed up. Until then this auditor signs nothing.
func (m *Machine) informed() bool { return m.present-len(m.warming) >= m.needs.quorum }

// forget drops a seat's opinions, and counts it as absent.
func (m *Machine) forget(seat int) {
	if !m.peers[seat].present {
		return
	}
	m.peers[seat].present = false
	m.countAttendance()
	rows := 0
	for r := range m.table.all() {
		rows++
		if r.opinions[seat] != 0 {
			r.set(seat, 0)
			m.conclude(r)
		}
	}
	m.charge(seat, rows/2, false) // or a message of ten bytes could cause all that work again and again
}

// endWarmup lets this auditor's silence about a provider count, once it has found and confirmed
// every provider in the newest bulletin, or has had the time to try them all.
func (m *Machine) endWarmup() {
	self, waited := m.peers[m.terms.Self], m.now.Mono-m.quorumSince
	if !self.warming || waited < leastWarmup {
		return
	}
	for r := range m.table.all() {
		own := r.opinions[m.terms.Self]
		listed := r.listed.Listed() || own.At(Choice).Listed() // a newcomer cannot check the last roster's bulletin
		regained := r.found.Listed() && own.At(Confirmation).Listed()
		if listed && !regained && waited < Warmup {
			return
		}
	}
	self.warming, m.urgent = false, true
	m.countAttendance()
}

// correctClock keeps the time that the machine goes by among the honest auditors'
// clocks. Of more than f clocks that are ahead of this one, one is honest; so too behind.
func (m *Machine) correctClock() {
	if m.present < m.needs.quorum {
		return
	}
	leads := make([]time.Duration, 1, m.present) // the first is this auditor's
	for seat, p := range m.peers {
		if p.present && seat != m.terms.Self {
			leads = append(leads, p.clock.Add(m.now.Mono-p.heardAt).Sub(m.now.Wall))
		}
	}
	slices.Sort(leads)
	low, high := leads[m.needs.faulty], leads[len(leads)-1-m.needs.faulty]
	m.clockError = max(low, clockSlack) + min(high, -clockSlack)
}

// time returns the corrected wall clock.
func (m *Machine) time() time.Time { return m.now.Wall.Add(m.clockError) }
