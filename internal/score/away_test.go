package score

import (
	"slices"
	"testing"
)

// Three of five providers have lost every copy, so nobody asks them, and every verdict is thin.
func TestPromise4RunsThatNobodyAsksSpareNoDeadProvider(t *testing.T) {
	layout := evenly(5, 5)
	s, rows := steady(layout, 0), established(7, layout)
	for slot := range s {
		clear(s[slot][layout[2]:])
	}
	for epoch := range uint32(3) {
		if row := grade(rows, layout, slices.Repeat([]said{s}, 7)).Providers[0]; !row.ProvenFailed() || row.FailedEpochs != epoch+1 || rows.Held[0] != 0 {
			t.Fatalf("epoch %d: %d is held for a dead provider with the row %+v", epoch, rows.Held[0], row)
		}
		rows.AfterThin = true
	}
}
