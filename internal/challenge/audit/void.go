package audit

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/link"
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
			zones = m.zones.recall(&s.View, s.plan.Provider(run))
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
		s.lostNetwork = m.link.Cause() != link.Interrupted
		m.warn("%d challenges of slot %d of epoch %d count as not asked: %s", unlinked, s.Slot, s.Epoch, m.link.Cause())
	}
	if unresolved > 0 {
		s.lostNetwork = true
		m.warn("%d challenges of slot %d of epoch %d count as not asked: this auditor's DNS resolver did not answer", unresolved, s.Slot, s.Epoch)
	}
}
