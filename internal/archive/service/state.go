package service

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/status"
)

// failingAfter is how long some work must have fallen short at each try before a person is needed.
const failingAfter = 30 * time.Minute

// A trouble is some work whose last try fell short.
type trouble struct {
	since time.Time
	why   string
}

// State returns what the service says of itself.
func (s *Service) State() *status.Service {
	m, now := s.metrics, time.Now()
	state := &status.Service{
		Seen: now, Standby: s.standby.stands(), EpochsBehind: int(m.epochsBehind(s.schedule, now)),
		Failing: map[string]string{},
	}
	if drops := m.drops.Load(); drops != nil && len(*drops) > 0 {
		state.Drops, state.LastDrop = *drops, &(*drops)[len(*drops)-1]
	}
	for work, t := range m.trouble.Range {
		if t := t.(trouble); now.Sub(t.since) >= s.within(3, failingAfter) {
			state.Failing[work.(string)] = t.why
		}
	}
	if s.inspector != nil {
		summary := s.inspector.Summary()
		state.PenaltiesWait, state.InspectionsTroubled = summary.Unsigned, summary.Troubled
	}
	return state
}
