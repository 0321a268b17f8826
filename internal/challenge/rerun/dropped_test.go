package rerun

import (
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
)

func TestADroppedFileAccusesNobodyAndEndsItsJobsHold(t *testing.T) {
	for _, held := range []bool{false, true} {
		l := newLone()
		if l.Sample(numbered(1), false); held {
			l.slot.Holds = []docket.Hold{docket.NewHold(*numbered(1), 1)}
			l.BeginSlot(l.slot)
		}
		for now := time.Unix(0, 0); now.Before(time.Unix(3*3600, 0)); now = now.Add(10 * time.Second) {
			if task := l.Next(now); task != nil {
				l.Finish(task, Outcome{Err: ErrDropped})
			}
		}
		if want := map[bool][]batch.ClaimKind{true: {batch.RightJob}}[held]; !slices.Equal(l.accused, want) {
			t.Errorf("held %v: it claims %v", held, l.accused)
		}
	}
}
