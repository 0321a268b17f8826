package replica

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// An epoch is forgotten if this auditor may have signed things in it that its log lacks.
//
// A loss that a start finds has no known end: every epoch that opens is noted as forgotten,
// until a quorum has shown that there is no later one. That is noted too. So a start after
// it forgets only the noted epochs, and a start before it carries on noting.
//
// Epochs below the log's floor open again only if a published verdict has gone. Nothing is
// signed in them, and they say nothing about later ones, whose records are all there.

// lose notes that this auditor has signed things that it does not remember. The
// note is saved, because the evidence fades as the log is refilled from peers.
func (m *Machine) lose() {
	news := !m.lost
	if m.lost = true; news {
		m.note(LostState, m.open[0].Epoch, mesh.Hash{})
	}
	for _, e := range m.open {
		if news || !e.forgotten {
			e.forget()
			m.save(max(e.Epoch, m.floor), lost{}) // the host would drop it below the floor
		}
	}
}

// forget also stops acknowledgements, which a forgotten seal would not cover.
// Liars can hide that seal, and a clock that has gone back can deny it.
func (e *epoch) forget() {
	if e.forgotten = true; e.seated() {
		e.pool.Close()
	}
}

// boundLoss is part of recovery: no epoch that opens from now on has been signed in.
func (m *Machine) boundLoss() {
	if m.lost {
		m.save(max(m.open[1].Epoch, m.floor), bounded{})
	} else if m.forgets() {
		m.note(LostState, m.open[0].Epoch, mesh.Hash{})
	}
}

// forgets reports whether an open epoch is forgotten.
func (m *Machine) forgets() bool { return m.open[0].forgotten || m.open[1].forgotten }

// endsUnbounded reports whether an earlier start found a loss and not its end. Notes of
// final epochs count too: a crash can come between a verdict and the notes that follow it.
func endsUnbounded(records []Record) bool {
	for _, rec := range slices.Backward(records) {
		p, _ := Decode(rec.Data) // what cannot be read is no note
		switch p.Message.(type) {
		case lost:
			return true
		case bounded:
			return false
		}
	}
	return false
}
