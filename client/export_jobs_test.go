package client

import (
	"testing"
	"time"
)

// LeaveSilentHoldersAfter lasts until the test ends.
func LeaveSilentHoldersAfter(t *testing.T, silence time.Duration) {
	was := jobLimits
	jobLimits.Silence, jobLimits.GiveUp = silence, 3*silence
	t.Cleanup(func() { jobLimits = was })
}

// CallJobsLateAfter makes a job late after a time, once some others have ended. It lasts until the test ends.
func CallJobsLateAfter(t *testing.T, late time.Duration) {
	was := jobLimits
	jobLimits.Least, jobLimits.Most = late, late
	t.Cleanup(func() { jobLimits = was })
}
