package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// The auditors' steady clocks have not followed the step, so their verdicts keep coming as before. See journal/bugs/jobs/jobs-stop-after-a-step.md.
//
// Limit (delay): If all clocks are stepped ahead by two epochs or more, even rightly, no job runs until auditors follow the step.
// To avoid it: Run `archive submit` after such a step.
func TestLimitNoJobRunsUntilAuditorsFollowAStepOfAllClocks(t *testing.T) {
	runAfter := func(step time.Duration) error {
		w := newWorldOfAge(t, time.Hour+step)
		w.pass(1)
		w.taking()
		w.skew.Store(int64(step))
		return second(w.open(client.Options{}).Run(t.Context(), w.Archive, client.Job{Module: job.WordCount, Input: content.ID(w.small)}))
	}
	if err := runAfter(time.Hour); err != nil {
		t.Fatal("after a step of one epoch:", err)
	}
	err := runAfter(2 * time.Hour)
	if err != nil && !errors.Is(err, client.ErrFull) {
		t.Fatal(err)
	}
	knownbug.Expect(t, err != nil, "the job gives %v", err)
}
