package audit

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// See journal/bugs/scoring/dead-provider-only-disputed.md.
//
// Known issue (delay): If most auditors come back from a split before the providers do, a provider that has been dead all along is only disputed in that verdict.
// It earns nothing, but that epoch does not count towards replacing or releasing its copies.
func TestKnownBugADeadProviderIsOnlyDisputedAfterASplit(t *testing.T) {
	disputed := false
	withRig(t, 6, 5, 3, func(r *rig) {
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			return outcomeIf(t.Provider == 0 || r.now().After(r.at(2, 1)) && r.now().Before(r.at(2, 5)), mesh.NoAnswer)
		}
		r.startAll()
		r.splitIn2(0, 3.5)
		r.verdict()
		r.expectFailed(0)
		r.verdict()
		disputed = r.rows[0].Disputed
	})
	knownbug.Expect(t, disputed, "the dead provider is disputed: %v", disputed)
}
