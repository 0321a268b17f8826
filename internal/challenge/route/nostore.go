package route

import (
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// noStore returns what a read met whose daemon says that it has no store. The provider is
// up and lacks the item, and reports should show that. But its disk may only be
// unmounted, so a read that could confirm a loss learns no more than from silence.
func noStore(kind audit.Kind) mesh.Outcome {
	if kind.Challenge() {
		return mesh.BadData
	}
	return mesh.NoAnswer
}
