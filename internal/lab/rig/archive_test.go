package rig

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestAMoveThatAwaitsVerdictsDelaysNoLaterAct(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		began, submitted := make([]time.Duration, 3), make(chan time.Duration, 10)
		at := func(i int, due, takes time.Duration, awaitsVerdicts bool) step {
			return step{
				dueIn:          func() time.Duration { return due - time.Since(start) },
				run:            func() { began[i] = time.Since(start); time.Sleep(takes) },
				awaitsVerdicts: awaitsVerdicts,
			}
		}
		const s = time.Second
		operate(t.Context(), []step{at(0, 1*s, 100*s, true), at(1, 10*s, 5*s, false), at(2, 12*s, 1*s, false)},
			func(context.Context) { submitted <- time.Since(start) })

		// The last step waits for the one before, which is no move.
		if want := []time.Duration{1 * s, 10 * s, 15 * s}; !slices.Equal(began, want) {
			t.Errorf("the steps began at %v, want %v", began, want)
		}
		close(submitted)
		var submits []time.Duration
		for when := range submitted {
			submits = append(submits, when)
		}
		if !slices.Contains(submits, 16*s) || !slices.Contains(submits, 101*s) {
			t.Errorf("submitted at %v, want after the last step and after the move", submits)
		}
	})
}
