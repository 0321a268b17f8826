package audit

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// In epoch 2 the auditors come back from a split before the providers do. Provider 0 was dead in epoch 1.
func TestAfterASplitOnlyAProviderThatIsStillDeadFailsUndisputed(t *testing.T) {
	for name, c := range map[string]struct {
		rules                       uint64
		from, othersBack, firstBack float64 // slots of epoch 2; the split is from the first until 3.5
		proven                      bool
	}{
		"it stays dead":             {mesh.DefaultParams().Rules, 0, 5, 10, true},
		"it fails before the split": {mesh.DefaultParams().Rules, 1.4, 5, 10, true},
		"it stays dead, in rules 7": {7, 0, 5, 10, false},
		"it returns with the rest":  {mesh.DefaultParams().Rules, 0, 5, 5, false},
		"it returns a slot later":   {mesh.DefaultParams().Rules, 0, 5, 6, false},
		"no provider returns":       {mesh.DefaultParams().Rules, 0, 10, 10, false},
	} {
		t.Run(name, func(t *testing.T) {
			onRig(t, rigMeshUnder(t, c.rules, 6, 5, 3), func(r *rig) {
				r.answer = func(_ int, t batch.Target) mesh.Outcome {
					if t.Provider == 0 {
						return outcomeIf(r.now().Before(r.at(2, c.firstBack)), mesh.NoAnswer)
					}
					return outcomeIf(r.now().After(r.at(2, 1)) && r.now().Before(r.at(2, c.othersBack)), mesh.NoAnswer)
				}
				r.startAll()
				r.splitIn2(c.from, 3.5)
				r.verdict()
				r.expectFailed(0)
				r.verdict()
				for _, row := range r.rows {
					if proven := row.ProvenFailed() && row.Verified(); proven != (c.proven && row.ID == 0) || proven && row.FailedEpochs != 2 {
						r.t.Errorf("provider %d has %+v", row.ID, row)
					}
				}
			})
		})
	}
}
