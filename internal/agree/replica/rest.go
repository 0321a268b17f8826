package replica

import (
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Apart from what the pools await, an honest peer sends only a trickle, even
// while a verdict is overdue. One that sends more is left
// unread until it is within its budget again, so that a flood fills its own
// queue and costs us nothing.
const (
	// chatterRate is in bytes a second for all peers together, in equal shares
	// of at least seatRate for each seat, since proofs of a quorum grow with the roster.
	chatterRate = 1200 << 10
	seatRate    = 14
	// chatterBurst is how much of its share a peer may save up.
	chatterBurst = 45 * time.Second
	// messageBytes is added to each message's size, for handling it.
	messageBytes = 256
	// fine is the part of the saved share that an invalid message costs.
	fine = chatterBurst / 2
	// maxRest bounds how long a peer that has mended its ways stays unread.
	maxRest = time.Minute
	// keptDebts covers a backlog of epochs that become final within one trip.
	keptDebts = 4
)

// budgets outlast connections and epochs.
type budgets map[mesh.AuditorID]exchange.Allowance

// awaited reports whether a message costs its sender nothing if it is valid.
func (m *Machine) awaited(from mesh.AuditorID, p Packet) bool {
	if a, ok := p.Message.(*Answer); ok {
		return m.peers[from].takeAnswer(a.Nonce == m.cfg.Nonce)
	}
	e := m.epoch(p.Epoch)
	if seat, ok := e.peerSeat(from); ok {
		return e.pool.Debts().Awaited(seat, p.Message) || e.pool.Invited(seat, p.Message)
	}
	for _, l := range m.debts {
		if seat, ok := l.Charter.Roster.Seat(from); ok && l.Epoch == p.Epoch {
			return l.Awaited(seat, p.Message)
		}
	}
	return false
}

// keepDebts remembers what was asked for in the epochs that have just become final.
func (m *Machine) keepDebts() {
	for _, e := range m.open {
		if e.seated() && e.Epoch <= m.final.Epoch {
			m.debts = append(m.debts, e.pool.Debts())
		}
	}
	m.debts = slices.Delete(m.debts, 0, max(len(m.debts)-keptDebts, 0))
}

// takeAnswer reports whether one of our questions was still open, and closes it.
func (p *peer) takeAnswer(ours bool) bool {
	if !ours || p.questions == 0 {
		return false
	}
	p.questions--
	return true
}

// finable reports whether an invalid message of this kind is surely its sender's
// fault. An auditor that lost its disk gets honest acknowledgements of batches
// that it has since replaced.
func finable(msg exchange.Message) bool { return msg != nil && msg.Kind() != exchange.KindAck }

// Charge takes bytes that were no message, such as handshakes, out of a peer's
// budget. It returns how long to leave the peer unread and unconnected.
func (m *Machine) Charge(now Now, from mesh.AuditorID, bytes int) time.Duration {
	m.now = now
	return m.charge(from, bytes, false)
}

// charge takes a message out of its sender's budget, and returns its rest.
func (m *Machine) charge(from mesh.AuditorID, size int, fined bool) time.Duration {
	seats := m.open[0].Seats()
	rate := max(chatterRate/seats, seatRate*seats)
	cost := time.Second * time.Duration(size+messageBytes) / time.Duration(rate)
	if fined {
		cost += fine
	}
	budget, known := m.budgets[from]
	if !known {
		budget = exchange.NewAllowance(chatterBurst)
		m.budgets[from] = budget
	}
	budget.Spend(m.now.Mono, min(cost, budget.Balance(m.now.Mono)+maxRest))
	return max(-budget.Balance(m.now.Mono), 0)
}
