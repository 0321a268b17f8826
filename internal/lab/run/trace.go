package run

import (
	"context"
	"time"

	"github.com/prometheus/procfs"

	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	tracePace    = 40 * time.Millisecond
	longestTrace = 15 * time.Second
	clockTick    = 10 * time.Millisecond // the unit of a process's user and system time
)

// traceCloses logs how each of this machine's auditors spends the time after each cutoff.
// It looks from outside, since a busy auditor would be late to look at itself.
func (s *supervisor) traceCloses(ctx context.Context) error {
	schedule := s.world.Schedule
	for epoch := schedule.First; wait.Until(ctx, schedule.Cutoff(epoch)); epoch++ {
		cutoff, traces := schedule.Cutoff(epoch), map[int][]record.Moment{}
		for length := min(longestTrace, s.world.Epoch/2); time.Since(cutoff) < length && ctx.Err() == nil; wait.For(ctx, tracePace) {
			for _, p := range s.processes {
				if p.role == Auditor {
					traces[p.index] = extendTrace(traces[p.index], p.pid(), time.Since(cutoff))
				}
			}
		}
		for auditor, trace := range traces {
			s.log.Add(record.Entry{Kind: record.Traced, Who: auditor, Epoch: epoch, Note: s.Plan.Self, Trace: trace})
		}
	}
	return nil
}

// extendTrace adds a process's present totals, unless it is down.
func extendTrace(trace []record.Moment, pid int, at time.Duration) []record.Moment {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return trace
	}
	stat, err := process.Stat()
	if err != nil {
		return trace
	}
	now := record.Moment{At: at, User: time.Duration(stat.UTime) * clockTick, System: time.Duration(stat.STime) * clockTick}
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		queued, _ := thread.Schedstat() // the thread may have ended
		state, _ := thread.Stat()
		now.Waited += time.Duration(queued.WaitingNanoseconds)
		now.OnDisk = now.OnDisk || state.State == "D"
	}
	return append(trace, now)
}
