package jobbatch

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

func TestABusyJobWaitsForTheTriesUnderWayAndForNoLaterOnes(t *testing.T) {
	for _, gaveResult := range []bool{true, false} {
		bubble.Test(t, func(t *testing.T) {
			var tries batchTries
			start, short, long := time.Now(), tries.begin(), tries.begin()
			time.AfterFunc(time.Second, func() { short(false); tries.begin() })
			time.AfterFunc(time.Hour, func() { long(gaveResult) })
			if gaveResult {
				tries.begin() // a result ends the wait, though this try goes on
			}
			if tries.awaitResult(0); time.Since(start) != time.Hour || (tries.results() == 1) != gaveResult {
				t.Errorf("it waited %v, for %d results", time.Since(start), tries.results())
			}
		})
	}
}
