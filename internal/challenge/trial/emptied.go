package trial

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Emptied says that p has no copy left to ask for. No read could show that it has gone
// down, so its earlier passes no longer show that it answers.
func (m *Machine) Emptied(now time.Time, p mesh.ProviderID) {
	m.advance(now)
	m.grow(int(p) + 1)
	if w := m.providers[p].watch; w != nil {
		w.passed = 0
		m.review(w)
	}
}
