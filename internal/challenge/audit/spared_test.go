package audit

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// disputesOfADeadProvider counts the verdicts, of six, that only dispute a provider which every
// auditor accuses. The auditors lose each other for the last two slots of each epoch.
func disputesOfADeadProvider(t *testing.T, rules uint64) (disputes int) {
	onRig(t, rigMeshUnder(t, rules, 6, 5, 5), func(r *rig) {
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			return outcomeIf(t.Provider == 0 && r.now().After(r.at(1, 8)), mesh.NoAnswer)
		}
		r.startAll()
		for e := mesh.Epoch(1); e <= 7; e++ {
			time.AfterFunc(r.at(e, 8).Sub(r.now()), func() { r.cut.Store(true) })
			time.AfterFunc(r.at(e, 9.7).Sub(r.now()), func() { r.cut.Store(false) })
		}
		r.verdict()
		for range 6 {
			r.verdict()
			row := r.rows[0]
			if !row.Standing.Failed() || row.Accusers != 7 {
				r.t.Fatalf("verdict %d has the row %+v", r.table.Epoch, row)
			}
			if row.Disputed {
				disputes++
			}
		}
	})
	return disputes
}

// This test is expected to fail, and is skipped when it does. A provider that a thin verdict disputed may still be
// returning late, and each break makes its verdict thin.
//
// Known issue (harm): While the auditors have a break in every epoch, so that every verdict is thin, a dead provider
// is only disputed. `repair` replaces its copies if it cannot read them either, but they stay listed.
func TestKnownBugRepeatedBreaksKeepADeadProviderDisputed(t *testing.T) {
	if disputes := disputesOfADeadProvider(t, 3); disputes > 0 {
		t.Fatalf("rules 3 dispute it %d times", disputes)
	}
	expectKnownBug(t, disputesOfADeadProvider(t, mesh.DefaultParams().Rules) > 2, "the dead provider is only disputed, in verdict after verdict")
}
