package client

import (
	"io"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

func TestAJobsTimeInTheQueueIsAllowedForUntilItsOutputBegins(t *testing.T) {
	const queued, patience = 2 * time.Minute, 3 * time.Minute
	for output, want := range map[bool]time.Duration{false: queued + patience, true: patience} {
		bubble.Test(t, func(t *testing.T) {
			start, expired := time.Now(), make(chan struct{})
			timed := newTimedOutput(io.Discard, queued, patience, func() { close(expired) })
			if output {
				_, _ = timed.Write([]byte{1})
			}
			if <-expired; time.Since(start) != want {
				t.Errorf("it gave up after %v, want %v", time.Since(start), want)
			}
		})
	}
}
