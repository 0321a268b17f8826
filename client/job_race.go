package client

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/job/patience"
	"github.com/auditmesh/auditmesh/internal/system/spool"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// A jobTry is one request for a job at one provider.
type jobTry struct {
	provider *Provider
	began    time.Time
	output   tryOutput
	cancel   context.CancelCauseFunc
	silent   atomic.Bool
	// late says that the job no longer counts on this provider, though it may still answer.
	late bool

	// These are set once done is closed.
	done   chan struct{}
	result JobResult
	record JobRecord
	err    error
}

func (t *jobTry) attempt(err error) Attempt {
	a := attempt(t.provider, t.output.received(), err)
	a.Slow = errors.Is(err, errOvertaken)
	return a
}

func (t *jobTry) ended() bool {
	select {
	case <-t.done:
		return true
	default:
		return false
	}
}

// A jobRace is the tries of one job, of which several can be under way. One goroutine uses it, and must call end.
type jobRace struct {
	client *Client
	job    *preparedJob
	limits patience.Limits
	// usual returns how long the job should take, or 0 if that is unknown.
	usual   func() time.Duration
	running []*jobTry
	changed chan struct{} // has room for one wake-up
}

func (c *Client) newRace(j *preparedJob) *jobRace {
	return &jobRace{client: c, job: j, limits: jobLimits, usual: c.jobTimes.Usual, changed: make(chan struct{}, 1)}
}

func (r *jobRace) wake() {
	select {
	case r.changed <- struct{}{}:
	default:
	}
}

// start sends the job to a provider. The try outlasts ctx, until end decides what becomes of it.
func (r *jobRace) start(ctx context.Context, p *Provider) *jobTry {
	return r.launch(ctx, p, time.Now(), 0)
}

// repeat is start for a provider that was busy, after a pause. Its time runs on from the first try.
func (r *jobRace) repeat(ctx context.Context, t *jobTry) {
	r.launch(ctx, t.provider, t.began, min(max(time.Since(t.began)/4, firstJobPause), firstJobPause<<jobRounds))
}

func (r *jobRace) launch(ctx context.Context, p *Provider, began time.Time, pause time.Duration) *jobTry {
	c, j := r.client, r.job
	t := &jobTry{provider: p, began: began, output: tryOutput{buffer: new(spool.Buffer)}, done: make(chan struct{})}
	ctx, t.cancel = context.WithCancelCause(context.WithoutCancel(ctx))
	r.running = append(r.running, t)
	go func() {
		defer r.wake()
		defer close(t.done)
		defer t.cancel(nil)
		wait.For(ctx, pause) // If ctx ends, send fails.
		silent := func() {
			t.silent.Store(true)
			r.wake()
		}
		watch := newSilenceWatch(r.limits, silent, func() { t.cancel(errHolderHangs) })
		go c.probe(ctx, p, watch)
		timed := newTimedOutput(io.MultiWriter(watch, &t.output), job.LongestWait(j.params), j.order.Patience(j.params)+j.manifest.FetchTime(), func() { t.cancel(errNoResultInTime) })
		defer timed.timer.Stop()
		t.result, t.record, t.err = c.send(ctx, j, p, timed)
		if t.err == nil {
			t.err = t.output.checkForm(j.manifest, t.result)
		}
		if cause := context.Cause(ctx); t.err != nil && (errors.Is(cause, errHolderHangs) || errors.Is(cause, errNoResultInTime)) {
			c.noteSlowness(p.ID)
		}
	}()
	return t
}

// next waits for a try to end or to become late, and returns it. It returns nil once ctx ends or until comes.
// The output of a try that has ended is the caller's to detach or discard.
func (r *jobRace) next(ctx context.Context, until <-chan time.Time) (_ *jobTry, ended bool) {
	look := time.NewTicker(r.limits.Least / 30) // what is usual changes as other jobs end
	defer look.Stop()
	for {
		if i := slices.IndexFunc(r.running, (*jobTry).ended); i >= 0 {
			t := r.running[i]
			r.running = slices.Delete(r.running, i, i+1)
			if t.err == nil {
				r.client.jobTimes.Add(time.Since(t.began))
			}
			return t, true
		}
		lateAfter := r.limits.Late(time.Duration(r.job.params.JobMillis)*time.Millisecond, r.usual())
		for _, t := range r.running {
			if !t.late && (t.silent.Load() || time.Since(t.began) > lateAfter) {
				t.late = true
				return t, false
			}
		}
		select {
		case <-r.changed:
		case <-look.C:
		case <-until:
			return nil, false
		case <-ctx.Done():
			return nil, false
		}
	}
}

// onTime reports whether any try is under way and not late.
func (r *jobRace) onTime() bool {
	return slices.ContainsFunc(r.running, func(t *jobTry) bool { return !t.late })
}

// overtake is for a job that has its result. The providers that are still at it may finish, and auditors then
// get their records, so a slow provider loses no pay. The late ones go last for a while. It returns their attempts.
func (r *jobRace) overtake(ctx context.Context) (attempts []Attempt) {
	c := r.client
	for _, t := range r.running {
		if t.late {
			attempts = append(attempts, t.attempt(errOvertaken))
			c.noteSlowness(t.provider.ID)
		}
		t.output.discard()
		ctx, forget := c.stragglers.add(ctx)
		go func() {
			defer forget()
			defer context.AfterFunc(ctx, func() { t.cancel(context.Canceled) })()
			if <-t.done; t.err == nil {
				_ = c.recordTry(ctx, r.job, t, new(JobRun)) // nobody is left to tell, and the job has its result
			}
		}()
	}
	r.running = nil
	return attempts
}

// end hangs up on the providers that are still at the job.
func (r *jobRace) end() {
	for _, t := range r.running {
		t.cancel(context.Canceled)
		t.output.discard()
	}
	r.running = nil
}

// stragglers are the tries that outlast their jobs. The zero value is ready. It is safe for concurrent use.
type stragglers struct{ cancels sync.Map }

// add returns a context that outlasts ctx, and ends with cancel or forget.
func (s *stragglers) add(ctx context.Context) (_ context.Context, forget func()) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	s.cancels.Store(ctx, cancel)
	return ctx, func() {
		s.cancels.Delete(ctx)
		cancel()
	}
}

func (s *stragglers) cancel() {
	for _, cancel := range s.cancels.Range {
		cancel.(context.CancelFunc)()
	}
}
