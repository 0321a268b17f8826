package audit

import (
	"context"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/challenge/rerun"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// See journal/limit-job-too-slow-to-judge.md.
//
// Known issue (harm): A job that its provider can finish, and that auditors cannot within twelve times `job_ms`, is
// never judged. It is paid, even if its result is wrong.
func TestKnownBugAWrongJobThatAuditorsCannotFinishIsPaid(t *testing.T) {
	getsAway := func(endless bool) (free bool) {
		withRig(t, 4, 5, 2, func(rig *rig) {
			r := &payroll{rig: rig}
			r.adjust = func(_ int, c *Config) {
				if endless {
					c.Rerun = func(context.Context, View, *job.Record) (job.Digest, error) { return job.Digest{}, rerun.ErrEndless }
				}
			}
			r.startAll()
			r.until(1, 0.5)
			for n := range 5 {
				r.carry(r.jobOnItem(0, n, job.Digest{2}), 1)
			}
			for range docket.Lifetime + 1 {
				r.verdict()
			}
			free = r.paid[0] > 190_000 && !isBarred(rig)
		})
		return free
	}
	if getsAway(false) {
		t.Fatal("it is paid even if auditors finish it")
	}
	knownbug.Expect(t, getsAway(true), "five wrong results are paid, and their provider is not barred")
}
