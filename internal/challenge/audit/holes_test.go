package audit

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Every copy lacks a twentieth of its bytes, in the middle, and gives no answer there.
func TestCopiesWithHolesGoOnBeingMarkedAndTheOthersStaySuspect(t *testing.T) {
	withRig(t, 2, 1200, 43, func(r *rig) {
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			from := t.Size / 2
			return outcomeIf(t.Provider == 0 && t.Offset < from+t.Size/20 && t.Offset+t.Length > from, mesh.NoAnswer)
		}
		r.startAll()
		r.verdict()
		for range 3 {
			before := len(r.lostItems())
			r.verdict()
			marked, large := len(r.lostItems())-before, must(verdict.FindLargeLosses(r.table, verdict.AllLargeLosses))
			if met := int(r.rows[0].Silences); 2*marked < met || len(large) != 1 {
				r.t.Errorf("in epoch %d challenges met %d holes, %d copies were marked, and the large losses are %v", r.table.Epoch, met, marked, large)
			}
		}
	})
}
