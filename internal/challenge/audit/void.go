package audit

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/link"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// void marks a slot's challenges that the link does not let count, whatever they met.
func (m *Machine) void(s *Sheet) {
	if m.link.CountsAll(s.start, s.start.Add(s.lastBegan), s.patience) {
		return
	}
	var unlinked, unresolved int
	for run := range s.marks {
		mark := &s.marks[run]
		var zones []string
		if mark.made != 0 && !mark.generated {
			zones = m.zonesOf(&s.View, s.plan.Provider(run))
		}
		for attempt, after := range mark.began {
			if mark.made&(1<<attempt) == 0 {
				continue
			}
			began := s.start.Add(time.Duration(after) * time.Millisecond)
			switch m.link.Count(began, s.patience, zones) {
			case link.Counts:
				continue
			case link.Unresolved:
				unresolved++
			case link.Unlinked, link.Pending:
				unlinked++
			}
			mark.voided |= 1 << attempt
		}
	}
	m.stats.Voided += uint64(unlinked + unresolved)
	if unlinked > 0 {
		m.warn("%d challenges of slot %d of epoch %d count as not asked: %s", unlinked, s.Slot, s.Epoch, m.link.Cause())
	}
	if unresolved > 0 {
		m.warn("%d challenges of slot %d of epoch %d count as not asked: this auditor's DNS resolver did not answer", unresolved, s.Slot, s.Epoch)
	}
}

// zonesOf returns the DNS zones of the addresses at which a provider is read.
// The result is valid until the next call.
func (m *Machine) zonesOf(view *View, p mesh.ProviderID) []string {
	if m.Zone == nil {
		return nil
	}
	m.found = m.found[:0]
	m.addZone(view.Catalog.Providers()[p].URL)
	if view.Listings != nil {
		for _, listed := range view.Listings(p) {
			m.addZone(listed.URL)
		}
	}
	return m.found
}

func (m *Machine) addZone(url string) {
	zone, known := m.zones[url]
	if !known {
		zone = m.Zone(url)
		m.zones[url] = zone
	}
	if zone != "" {
		m.found = append(m.found, zone)
	}
}
