package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/job"
)

// maxRacing is how many providers may be at one job, if all but the last are late.
const maxRacing = 4

// run prepares a job, and returns the first result that one of its runners gives.
func (c *Client) run(ctx context.Context, key *Key, j Job, output *jobOutput) (*JobRun, error) {
	prepared, err := c.prepareJob(ctx, key, j)
	if err != nil {
		return nil, err
	}
	rank := ranking{c.loadFailures(), prepared.routing.Bulletin}
	runners, err := c.runnersFor(ctx, prepared, rank)
	if err != nil {
		return nil, err
	}
	d := dispatch{race: c.newRace(prepared), runners: runners, waiting: runners, failures: make([]error, len(runners))}
	d.substitutes = func() []*Provider {
		more, _ := c.substitutes(ctx, prepared, rank, runners) // without any, the job's error is that of its holders
		return more
	}
	defer d.race.end()
	won, err := d.firstResult(ctx)
	if err != nil {
		return nil, err
	}
	output.take(won.output.detach())
	run := &JobRun{Attempts: append(d.attempts, d.race.overtake(ctx)...)}
	return run, c.recordTry(ctx, prepared, won, run)
}

// recordTry completes run with a try that gave a result, and hands its record to auditors.
func (c *Client) recordTry(ctx context.Context, j *preparedJob, t *jobTry, run *JobRun) error {
	run.Epoch, run.Routing, run.Result, run.Record = j.verdict.Epoch, j.routing, t.result, t.record
	run.manifest = j.manifest
	run.Attempts = append(run.Attempts, t.attempt(nil))
	if len(j.item.Layouts) > 0 {
		run.Bulletin = run.Bulletin.about(run.Attempts)
	}
	return c.recordRun(ctx, j.key, t.provider, run, j.sent, c.renewed(ctx, j.charters))
}

// A dispatch takes a job to its runners in order. It goes on to the next when one fails or is late.
// In later rounds it comes back to those that were busy or out of reach. Providers that lack the input come last.
type dispatch struct {
	race     *jobRace
	runners  []*Provider
	failures []error // the latest of each runner, or nil while it is at the job
	attempts []Attempt
	// substitutes finds further runners. It is nil once it has been called.
	substitutes func() []*Provider

	round   int
	waiting []*Provider      // for their turn in this round
	pause   <-chan time.Time // before the next round, or nil
}

func (d *dispatch) firstResult(ctx context.Context) (*jobTry, error) {
	for ctx.Err() == nil {
		if !d.advance(ctx) {
			return nil, fmt.Errorf("no passing holder ran the job:\n%w", errors.Join(d.failures...))
		}
		t, ended := d.race.next(ctx, d.pause)
		if t == nil {
			d.beginRound()
		}
		if !ended {
			continue
		}
		if err := t.output.check(); err != nil {
			return nil, err
		}
		if t.err == nil {
			return t, nil
		}
		t.output.discard()
		d.attempts = append(d.attempts, t.attempt(t.err))
		d.failures[slices.Index(d.runners, t.provider)] = fmt.Errorf("%s: %w", t.provider.Name, t.err)
		// A provider that stalled must not also stop the one that took over.
		if errors.Is(t.err, ErrUnrunnable) && (!t.late || len(d.race.running) == 0) {
			return nil, errors.Join(d.failures...)
		}
	}
	return nil, ctx.Err()
}

// advance starts a try or a pause, if one is due. It reports whether there is anything left to wait for.
func (d *dispatch) advance(ctx context.Context) bool {
	racing := len(d.race.running)
	if d.race.onTime() || racing == maxRacing || d.pause != nil {
		return true
	}
	comesBack := errors.Is(errors.Join(d.failures...), job.ErrTryAgain) && (d.round < jobRounds-1 || racing > 0)
	if len(d.waiting) == 0 && d.substitutes != nil && (!comesBack || d.round >= jobRounds-1) {
		d.waiting, d.substitutes = d.substitutes(), nil
		d.runners, d.failures = slices.Concat(d.runners, d.waiting), append(d.failures, make([]error, len(d.waiting))...)
	}
	switch {
	case len(d.waiting) > 0:
		d.failures[slices.Index(d.runners, d.waiting[0])] = nil
		d.race.start(ctx, d.waiting[0])
		d.waiting = d.waiting[1:]
	case comesBack:
		d.pause = time.After(firstJobPause << min(d.round, jobRounds))
	default:
		return racing > 0
	}
	return true
}

func (d *dispatch) beginRound() {
	d.round, d.waiting, d.pause = d.round+1, nil, nil
	for i, p := range d.runners {
		if errors.Is(d.failures[i], job.ErrTryAgain) {
			d.waiting = append(d.waiting, p)
		}
	}
}
