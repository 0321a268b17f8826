package trial

import (
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A Record is the reads behind one finding. Finding a flaky provider takes minutes, so an auditor keeps these across a restart.
type Record struct {
	Provider mesh.ProviderID `json:"provider"`
	// Passed and Failed are when the latest such reads began.
	Passed time.Time `json:"passed,omitzero"`
	Failed time.Time `json:"failed,omitzero"`
	Down   bool      `json:"down,omitempty"`
	// Drops has a bit for each of the latest reads, set if it was dropped.
	Drops uint64 `json:"drops,omitempty"`
}

// Records returns those of the present findings.
func (m *Machine) Records() []Record {
	records := slices.Clone(m.recalled)
	for id := range m.providers {
		if w := m.providers[id].watch; w != nil && w.found.Listed() {
			records = append(records, Record{Provider: w.id, Passed: m.wallAt(w.passed), Failed: m.wallAt(w.failed), Down: w.down, Drops: w.drops})
		}
	}
	return records
}

// Recall gives a new machine the records of the auditor's last. Their findings end when they would have without the restart.
func (m *Machine) Recall(records []Record) { m.recalled = records }

// resume acts on the recalled records, once the machine has terms and knows the time.
func (m *Machine) resume() {
	for _, r := range m.recalled {
		if int(r.Provider) >= len(m.providers) || !m.providers[r.Provider].audited() {
			continue
		}
		w := m.watch(r.Provider)
		w.passed, w.failed, w.down, w.drops = m.instantAt(r.Passed), m.instantAt(r.Failed), r.Down, r.Drops
		m.verify(w) // the auditor may have missed an alarm
		m.review(w)
	}
	m.recalled = nil
}

func (m *Machine) wallAt(at instant) time.Time {
	if at == 0 {
		return time.Time{}
	}
	return m.wall.Add(at - m.now)
}

// instantAt is the inverse of wallAt. A time that is ahead of the clock, or too old to support a finding, counts as long ago.
func (m *Machine) instantAt(wall time.Time) instant {
	if age := m.wall.Sub(wall); age >= 0 && age < FindingLife {
		return m.now - age
	}
	return 0
}
