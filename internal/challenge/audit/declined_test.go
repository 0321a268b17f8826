package audit

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// declining has every refusal be a daemon's word that it does not serve the copy.
func declining(r *rig) {
	adjust := r.adjust
	r.adjust = func(seat int, c *Config) {
		adjust(seat, c)
		c.Transport.(*prober).declines = true
	}
}

// drawnAfterLoss has provider 0 lose a copy as epoch 2 begins, and returns how many challenges meet it.
func drawnAfterLoss(t *testing.T, item int, adjust func(*rig)) (failures int) {
	withRig(t, 1, 12, 4, func(r *rig) {
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			return outcomeIf(t.Item == r.items[item].ID && r.now().After(r.at(2, 0)), mesh.BadData)
		}
		adjust(r)
		r.startAll()
		r.verdict()
		r.verdict()
		failures = int(r.rows[0].Silences + r.rows[0].BadData)
	})
	return failures
}

func TestADeclinedCopyLeavesTheDrawAsSoonAsOneThatGivesBadData(t *testing.T) {
	var bad, declined int
	for item := range 12 {
		bad += drawnAfterLoss(t, item, func(*rig) {})
		declined += drawnAfterLoss(t, item, declining)
	}
	if bad == 0 || 4*declined > 5*bad {
		t.Errorf("%d challenges met declined copies, and %d met copies with bad data", declined, bad)
	}
}

func TestAnUnpluggedDisksDeclinedCopiesAreNeverLostAndComeBack(t *testing.T) {
	withRig(t, 2, 20, 43, func(r *rig) {
		var back atomic.Bool
		away := []mesh.ItemID{r.items[0].ID, r.items[2].ID, r.items[4].ID}
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			return outcomeIf(slices.Contains(away, t.Item) && !back.Load(), mesh.BadData)
		}
		revoting(r, 0) // liars say that they were given proof
		declining(r)
		r.startAll()
		for range 4 {
			r.verdict()
			if slices.ContainsFunc(r.state.Placements, func(row verdict.PlacementRow) bool { return row.Lost }) || r.rows[0].BadData > 0 {
				r.t.Fatalf("verdict %d has %+v and the row %+v", r.table.Epoch, r.state.Placements, r.rows[0])
			}
		}
		if !slices.Equal(r.lostItems(), away) {
			r.t.Errorf("the verdict has %+v", r.state.Placements)
		}
		back.Store(true)
		r.verdict()
		if r.verdict(); len(r.state.Placements) != 0 {
			r.t.Errorf("with the disk back the verdict has %+v", r.state.Placements)
		}
	})
}

// Auditors of earlier releases take the daemon's word for silence.
func TestADeclinedCopyIsMarkedWhileSomeAuditorsTakeThatForSilence(t *testing.T) {
	for _, upgraded := range []int{1, 3, 6} {
		onRig(t, rigMeshUnder(t, 6, 2, 20, 8), func(r *rig) {
			r.answer = func(seat int, t batch.Target) mesh.Outcome {
				if seat >= upgraded {
					return outcomeIf(t.Item == r.items[0].ID, mesh.NoAnswer)
				}
				return outcomeIf(t.Item == r.items[0].ID, mesh.BadData)
			}
			declining(r)
			r.startAll()
			r.verdict()
			r.verdict()
			if len(r.state.Placements) != 1 || !r.state.Placements[0].Unavailable || slices.ContainsFunc(r.rows, func(row verdict.ProviderRow) bool { return row.BadData > 0 }) {
				r.t.Errorf("with %d upgraded, the verdict has %+v and %+v", upgraded, r.state.Placements, r.rows)
			}
		})
	}
}

func TestADaemonThatDeclinesEverythingFailsAndHasNoCopyMarked(t *testing.T) {
	withRig(t, 3, 20, 8, func(r *rig) {
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			return outcomeIf(t.Provider == 0 && r.now().After(r.at(2, 0)), mesh.BadData)
		}
		declining(r)
		r.startAll()
		r.verdict()
		for range 3 {
			r.verdict()
			if r.expectFailed(0); len(r.lostItems()) > 0 {
				r.t.Fatalf("verdict %d has %+v", r.table.Epoch, r.state.Placements)
			}
		}
	})
}
