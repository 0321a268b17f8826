package replica

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// awaits reports whether an epoch's agreement abstains, and wants to be shown a peer's state again.
func (e *epoch) awaits(id mesh.AuditorID) bool {
	if !e.seated() || !e.forgotten {
		return false
	}
	seat, ok := e.peerSeat(id)
	return ok && e.agreement.Awaits(seat)
}

// askWitnesses repeats the start-up question for an auditor that lost state while others were voting, or that is marked.
func (m *Machine) askWitnesses() {
	if !m.forgets() && !m.marked() || !m.due(m.askAt) {
		return
	}
	m.askAt = m.now.Mono + m.hurried()
	m.due(m.askAt)
	m.ask(slices.DeleteFunc(slices.Clone(m.up), func(id mesh.AuditorID) bool {
		return !m.open[0].awaits(id) && !m.open[1].awaits(id) && !m.seeksWitness(id)
	}))
}

// hearWitness takes an answer that comes after recovery.
func (m *Machine) hearWitness(from mesh.AuditorID, final mesh.Epoch, a *Answer) error {
	for i, shown := range a.Open {
		if e := m.epoch(final + 1 + mesh.Epoch(i)); shown != nil && e.awaits(from) {
			seat, _ := e.peerSeat(from)
			e.holdsNew = true // or the agreement would not look at what it is shown
			if _, err := e.agreement.Recall(seat, shown.Agreement); err != nil {
				return err
			}
		}
	}
	return nil
}
