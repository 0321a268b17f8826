package rerun

import (
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// timely is a host at which a job can be claimed until the docket's lifetime has passed since it was due.
type timely struct{ *lone }

func (h timely) Claimable(rec *job.Record) bool { return h.slot.Epoch <= rec.Due+docket.Lifetime }

// batchSamples is what one of four auditors draws from 43,000 jobs on 98 new providers.
const batchSamples = 1390

// rerunOfBatch returns how many of those it re-runs if they come within some time, and each takes 3 s.
func rerunOfBatch(within, epoch time.Duration) (runs int) {
	const step = 100 * time.Millisecond
	type ending struct {
		task *Task
		at   time.Duration
	}
	l, sampled, tasks := newLone(), 0, []ending(nil)
	l.Machine = New(mesh.NewSchedule(time.Unix(0, 0), epoch), timely{l})
	l.BeginSlot(newLone().slot)
	for now := time.Duration(0); now < within+(docket.Lifetime+1)*epoch && runs < batchSamples; now += step {
		if now%(epoch/mesh.StandardSlots) == 0 {
			l.slot.Epoch = 1 + mesh.Epoch(now/epoch)
			l.BeginSlot(l.slot)
		}
		for ; sampled < batchSamples && within*time.Duration(sampled)/batchSamples <= now; sampled++ {
			rec := numbered(sampled)
			rec.Provider, rec.Due = rec.Provider%98, l.slot.Epoch
			l.Sample(rec, false)
		}
		tasks = slices.DeleteFunc(tasks, func(e ending) bool {
			if e.at <= now {
				if l.Finish(e.task, Outcome{}); e.task.Fetch == nil {
					runs++
				}
			}
			return e.at <= now
		})
		for task := l.Next(time.Unix(0, 0).Add(now)); task != nil; task = l.Next(time.Unix(0, 0).Add(now)) {
			takes := 3 * time.Second
			if task.Fetch != nil {
				takes = time.Second
			}
			tasks = append(tasks, ending{task, now + takes})
		}
	}
	return runs
}

func TestWithHourlyEpochsASmallRosterCatchesUpWithABatch(t *testing.T) {
	if runs := rerunOfBatch(35*time.Minute, time.Hour); runs != batchSamples {
		t.Errorf("it re-ran %d of %d samples", runs, batchSamples)
	}
}

// Limit (delay): An auditor re-runs one job at a time, and drops a sample that has waited for four verdicts, or behind 1,024 others.
// So while jobs keep more than about 11 cores busy for each auditor of a quorum, a smaller share of them is re-run, and a cheat is caught later.
// To avoid it: Add auditors, or keep epochs long enough for them to catch up after a batch.
func TestLimitASmallRosterRerunsLessOfALargeBatch(t *testing.T) {
	runs := rerunOfBatch(35*time.Minute, 90*time.Second)
	knownbug.Expect(t, runs < batchSamples, "it re-ran %d of %d samples", runs, batchSamples)
}
