// Package jobbatch runs one program on many items for 'job batch', and checks the results for 'job check'.
//
// A batch keeps all its state in its file of results, which only grows: a job's last line says how it stands.
// So a batch that is killed loses only the jobs that were under way. See docs/guides/batches.md.
package jobbatch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// firstRetryPause doubles with each further try of one job.
	firstRetryPause = 500 * time.Millisecond
	// hopelessJobs is how many jobs may give no result, before any has given one,
	// for a batch to stop: the module, the key or the mesh is then at fault. Those
	// refused for their item's sake do not count.
	hopelessJobs = 20
)

// Options are the flags of 'job batch'.
type Options struct {
	Out    string // the path of the results
	OutDir string // for the files that jobs leave; may be empty
	// Confirm is at how many providers each job runs. 0 keeps the number of the batch's last run.
	Confirm  int
	Parallel int
	Retries  uint8
	Wait     bool
	Progress func(string) // may drop a phrase
	Notice   func(string)
}

// Run runs j on each entry of a list that has no result yet. Its error has exit code 3 if it is only that some job did not succeed.
func Run(ctx context.Context, c *client.Client, key *client.Key, j client.Job, list []Entry, o Options) error {
	b := &jobBatch{Options: o, client: c, key: key, job: j, here: newThisMachine(c), pace: newPace(time.Now()), caughtOne: make(chan struct{}, 1)}
	defer b.here.Close()
	if err := b.open(list); err != nil {
		return err
	}
	err := errors.Join(b.runAll(ctx, list), b.folders.tidy(), b.close())
	o.Notice(fmt.Sprintf("%s. Results are in %s.", b.summary(), o.Out))
	if err != nil {
		return err
	} else if b.failed+b.unrun > 0 {
		return exit.NegativeError(errors.New("not every job succeeded"))
	}
	strays, err := b.folders.strays(maps.Values(b.results.standing))
	return cmp.Or(err, StrayError(strays))
}

// DefaultParallel returns how many jobs to run at once in a mesh with so many providers.
func DefaultParallel(providers int) int { return min(max(providers/4, 16), 256) }

// jobBatch runs one program on many items.
type jobBatch struct {
	Options
	client    *client.Client
	key       *client.Key
	job       client.Job
	folders   jobFolders
	dirLock   io.Closer // nil without an --out-dir
	here      *thisMachine
	tries     batchTries
	tooFew    sync.Once     // says that jobs run here for want of providers
	caughtOne chan struct{} // wakes the watch

	mu      sync.Mutex
	results *jobResults
	listed  map[string]bool // the names of its jobs
	// The jobs that exited with 0, ended otherwise, or gave no result. Of the first two, ranHere have their result from this machine.
	succeeded, failed, unrun, ranHere int
	// unexplained are those of unrun whose item was not plainly the cause.
	unexplained int
	pace        pace
	// handedOver are the records that auditors were given since the batch last looked at a verdict.
	handedOver []handedRecord
	// withdrawn are the jobs that must run again, since their providers have cheated.
	withdrawn []Entry
}

func (b *jobBatch) summary() string {
	text := fmt.Sprintf("%d of %d jobs succeeded, %d failed, %d gave no result", b.succeeded, len(b.listed), b.failed, b.unrun)
	if b.Confirm > 1 {
		text += fmt.Sprintf("; %d were confirmed by %d providers, and %d ran here", b.succeeded+b.failed-b.ranHere, b.Confirm, b.ranHere)
	}
	return text
}

// runAll runs the jobs that have no result, and again those whose results are withdrawn meanwhile.
func (b *jobBatch) runAll(ctx context.Context, list []Entry) error {
	var todo []Entry
	b.listed = map[string]bool{}
	for _, j := range list {
		b.listed[j.name()] = true
		if result, done := b.results.standing[j.name()]; done {
			b.count(result, 1)
		} else {
			todo = append(todo, j)
		}
	}
	todo = interleave(todo, b.Parallel)
	// Items that gave no result go last, so that they never keep the others from their turn.
	slices.SortStableFunc(todo, func(x, y Entry) int { return cmp.Compare(b.results.misses[x.name()], b.results.misses[y.name()]) })
	watch := batchWatch{batch: b}
	for {
		if err := watch.during(ctx, func() error { return b.runEach(ctx, todo) }); err != nil {
			return errors.Join(err, watch.givenUp)
		}
		doubt := watch.look(ctx)
		todo, b.withdrawn = b.withdrawn, nil
		if len(todo) > 0 {
			continue
		}
		if !b.Wait || len(watch.uncounted) == 0 {
			watch.warnOfWhatIsOpen()
			return errors.Join(doubt, watch.givenUp)
		}
		b.Progress(fmt.Sprintf("waiting for verdicts to count %d job records", len(watch.uncounted)))
		wait.For(ctx, b.client.Genesis().Schedule.SlotLength())
	}
}

// interleave cuts a list into so many lanes, and takes a job from each in turn. Neighbours in a folder share a stripe,
// whose holders run their jobs and serve their inputs, so the list's own order would keep only a few providers at work.
// A lane stays with one stripe for long, which a shuffle would not, so the client still has that stripe's proof.
func interleave(list []Entry, lanes int) []Entry {
	mixed, length := make([]Entry, 0, len(list)), (len(list)+lanes-1)/lanes
	for step := range length {
		for i := step; i < len(list); i += length {
			mixed = append(mixed, list[i])
		}
	}
	return mixed
}

// runEach runs some jobs, several at once, and writes a line for each.
func (b *jobBatch) runEach(ctx context.Context, todo []Entry) error {
	jobs, running := errgroup.WithContext(ctx)
	jobs.SetLimit(b.Parallel)
	for _, j := range todo {
		if running.Err() != nil {
			break
		}
		jobs.Go(func() error {
			run, err := b.run(running, j)
			if err != nil && running.Err() != nil {
				return nil // interrupted, and left for the next time
			}
			return errors.Join(b.record(j, run, err), b.results.sync())
		})
	}
	return errors.Join(jobs.Wait(), ctx.Err())
}

// cheats returns the providers that get no more of the batch's jobs.
func (b *jobBatch) cheats() []client.ProviderID {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.results.cheats)
}

// run tries one job until it has a result that auditors will hear of.
func (b *jobBatch) run(ctx context.Context, j Entry) (*batchRun, error) {
	results := b.tries.results()
	for tries, pause := uint8(0), firstRetryPause; ; {
		if delay := time.Until(b.client.JobsResume()); delay > 0 {
			b.Progress(client.ErrFull.Error())
			wait.For(ctx, delay)
		}
		end := b.tries.begin()
		run, err := b.try(ctx, j)
		end(err == nil)
		if errors.Is(err, client.ErrBusy) && tries == b.Retries {
			b.tries.awaitResult(results) // one job can outlast all of another's tries
		}
		switch {
		case err == nil || ctx.Err() != nil || lasting(err):
			return run, err
		case errors.Is(err, client.ErrFull):
		case errors.Is(err, client.ErrBusy) && b.tries.results() > results: // it waits behind the batch's own jobs
			tries, pause, results = 0, firstRetryPause, b.tries.results()
		case tries == b.Retries:
			return run, err
		default:
			wait.For(ctx, pause)
			tries, pause = tries+1, min(2*pause, time.Minute)
		}
	}
}

// lasting reports whether another try would meet the same error.
func lasting(err error) bool {
	return errors.Is(err, client.ErrUnrunnable) || errors.Is(err, client.ErrJobRefused) || errors.Is(err, client.ErrNotFound) ||
		errors.Is(err, errUnsavedOutput)
}

func (b *jobBatch) record(j Entry, run *batchRun, cause error) error {
	if errors.Is(cause, errUnsavedOutput) {
		return cause
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	known := len(b.results.caught)
	if err := b.results.add(j, run, cause); err != nil {
		return err
	}
	switch {
	case cause == nil:
		b.count(b.results.standing[j.name()], 1)
		for _, remote := range slices.Concat(run.agreeing, run.wrong) {
			b.handedOver = append(b.handedOver, handedRecord{remote.Record, j})
		}
		if len(b.results.caught) > known {
			b.announceCheats(j, run)
		}
	case errors.Is(cause, client.ErrInputTooLarge), errors.Is(cause, client.ErrNotFound), errors.Is(cause, client.ErrPrivate),
		errors.Is(cause, client.ErrNoHolder) && len(b.results.cheats) > 0:
		b.unrun++
	default:
		b.unrun++
		b.unexplained++
		if b.unexplained == hopelessJobs && b.succeeded+b.failed == 0 {
			return fmt.Errorf("stopping, since none of the first %d jobs gave a result: %w", b.unrun, cause)
		}
	}
	b.Progress(b.summary() + "; " + b.pace.note(time.Now(), len(b.listed)-b.succeeded-b.failed-b.unrun))
	return nil
}

func (b *jobBatch) announceCheats(j Entry, run *batchRun) {
	for _, wrong := range run.wrong {
		b.Notice(fmt.Sprintf("%s gave a wrong result for %s, as a run on this machine shows. It gets no more jobs, and auditors get the case.", providerName(wrong), j))
	}
	wait.Signal(b.caughtOne)
}

// count adds a result to the batch's figures n times.
func (b *jobBatch) count(result jobResult, n int) {
	if result.failed {
		b.failed += n
	} else {
		b.succeeded += n
	}
	if result.ranHere {
		b.ranHere += n
	}
}
