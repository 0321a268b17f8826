package audit

import (
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// cutOff reports whether the auditor fails to reach providers that its peers reach. A firewall
// that lets only peers through does that, and the link cannot see it. The finding goes by
// outcomes, so it is only for the operator. Scoring discounts such an auditor by its own rule.
//
// Most of its runs must have failed, and more than f peers, so an honest one, must have
// passed over twice as many as it has left. Dead providers fail everyone's runs alike.
func (d *Desk) cutOff(t *term) bool {
	left := 0
	for _, state := range t.runs.state {
		if state < awaited {
			left++
		}
	}
	if 2*left >= len(t.runs.state) {
		return false
	}
	better := 0
	for _, peer := range t.Charter.Roster {
		if b := d.lastHeard[peer.ID]; b != nil && peer.ID != t.self && b.Results.PassedRuns() > 2*left {
			better++
		}
	}
	return better > mesh.Faulty(len(t.Charter.Roster))
}
