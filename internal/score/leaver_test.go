package score_test

import (
	"errors"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/score"
)

// lateSilences has the first auditors meet silence in so many of provider 0's runs, in the last slot.
func (m *paidMesh) lateSilences(auditors mesh.AuditorID, silent int) publishtest.Epoch {
	return publishtest.Epoch{Results: func(a mesh.AuditorID, slot mesh.Slot, runs int) []batch.Result {
		results := make([]batch.Result, runs)
		for run := range results {
			if results[run] = batch.Passed; a < auditors && run < silent && int(slot) == m.Genesis.Schedule.Slots-1 {
				results[run] = batch.Result{End: mesh.NoAnswer}
			}
		}
		return results
	}}
}

// The fourth release looks for a held share only beside a row that is not verified,
// and settles a retired provider's account by score.Speaks alone.
func TestTheFourthReleasesRewardsReadALeaversRow(t *testing.T) {
	slander := publishtest.Epoch{Outcome: func(a mesh.AuditorID, _ mesh.Slot, target batch.Target) mesh.Outcome {
		if a < 2 && target.Provider == 0 {
			return mesh.NoAnswer
		}
		return mesh.Pass
	}, Silent: []mesh.AuditorID{1, 2}}
	for name, last := range map[string]func(*paidMesh) publishtest.Epoch{
		"passing":        func(*paidMesh) publishtest.Epoch { return publishtest.Epoch{} },
		"unverified":     func(*paidMesh) publishtest.Epoch { return publishtest.Epoch{Silent: []mesh.AuditorID{2, 3}} },
		"disputed":       func(*paidMesh) publishtest.Epoch { return slander },
		"accused by all": func(m *paidMesh) publishtest.Epoch { return m.lateSilences(4, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			m := newPaidMesh(t)
			m.pass(1)
			m.Close(publishtest.Epoch{Silent: []mesh.AuditorID{2, 3}}) // which holds its pay
			m.setRetired(true)
			for _, mustRetire := range []bool{name != "accused by all", true} {
				m.Close(last(m))
				rows, err := m.Last.ProviderRows()
				held, heldErr := m.Last.HeldShares()
				if err := errors.Join(err, heldErr); err != nil {
					t.Fatal(err)
				}
				row, retired := &rows[0], rows[0].Standing == verdict.Retired
				if held[0] > 0 && row.Verified() || mustRetire && !retired || row.TakesJobs() {
					t.Errorf("verdict %d holds %d beside the row %+v", m.Last.Epoch, held[0], row)
				}
				if _, forIt := score.Speaks(row, 4); m.Last.Epoch == 3 && (retired && !forIt || row.Share+held[0] == 0 || row.Disputed != (name == "disputed")) {
					t.Errorf("held pay is lost by the row %+v", row)
				}
			}
		})
	}
}
