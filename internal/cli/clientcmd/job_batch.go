package clientcmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/streams"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	maxParallelJobs = 1024
	// firstRetryPause doubles with each further try of one job.
	firstRetryPause = 500 * time.Millisecond
	// hopelessJobs is how many jobs may give no result, before any has given one,
	// for a batch to stop: the module, the key or the mesh is then at fault. Those
	// refused for their item's sake do not count.
	hopelessJobs = 20
)

func newJobBatchCommand() *cobra.Command {
	var f jobFlags
	var b jobBatch
	cmd := &cobra.Command{
		Use:   "batch MODULE LIST --out FILE [-- ARG...]",
		Short: "Run a job on each item of a list, and write the results as JSON Lines",
		Long: `Run a WASI module on each item of LIST, several at once. LIST has an item's ID at
the start of each line, as "archive export" writes; an item runs once, however often
it is listed. A line may also be {"input": "ID", "args": ["A", "B"]}. Its arguments
follow those after "--", and an item runs once with each list of arguments.

Each job adds a line to --out as it ends. An output of over 1 MiB goes to a file in
the folder FILE.outputs. Run the same command again to go on: it skips the jobs that
have a result there, and tries those that gave none. A job that failed runs again
if --input-file, --memory or --max-output has changed, and so does one whose
output's file is gone.

While it runs, it hands a job's record to other auditors if two verdicts lack it.
With --wait it goes on until all are counted, which takes two or three epochs.

Auditors re-run a sample of jobs. If they convict a provider, the batch withdraws all
its results and runs those jobs elsewhere. That can come several verdicts after the
batch has ended, so run the same command again before you rely on the results.

The exit code is 3 if any job has no result, or did not exit with 0.`,
		Example: "  auditmesh job batch count.wasm items.txt --out counts.jsonl --key client.key",
		Args:    jobArgs,
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if streams.ToStdout(b.out) || b.parallel < 1 || b.parallel > maxParallelJobs {
				return exit.UsageError(fmt.Errorf("--out must name a file, and --parallel be from 1 to %d", maxParallelJobs))
			}
			list, err := readJobList(cmd.Context(), args[1])
			if err != nil {
				return err
			}
			if b.client, b.key, b.job, err = f.prepare(cmd, args); err != nil {
				return err
			}
			if b.results, err = openJobResults(b.out, b.job); err != nil {
				return err
			}
			if v, err := b.client.Latest(cmd.Context()); err == nil { // otherwise each job tries again, and says why not
				connect.WarnIfStale(cmd, v)
			}
			b.progress, b.notice = display.SlowProgress(cmd), func(text string) { cmd.PrintErrln(text) }
			err = errors.Join(b.runAll(cmd.Context(), list), b.results.close())
			cmd.PrintErrf("%s. Results are in %s.\n", b.summary(), b.out)
			if err == nil && b.failed+b.unrun > 0 {
				return exit.NegativeError(errors.New("not every job succeeded"))
			}
			return err
		},
	}
	cmd.Flags().StringVarP(&b.out, "out", "o", "", "`file` to add results to")
	cmd.Flags().IntVar(&b.parallel, "parallel", 16, "how many jobs run at once")
	cmd.Flags().Uint8Var(&b.retries, "retries", 3, "further tries of a job that no holder ran, or whose record too few auditors took")
	cmd.Flags().BoolVar(&b.wait, "wait", false, "after the last job, wait until verdicts have counted this run's records")
	return f.add(cmd)
}

// jobBatch runs one program on many items.
type jobBatch struct {
	client   *client.Client
	key      *client.Key
	job      client.Job
	out      string // the path of the results
	parallel int
	retries  uint8
	wait     bool
	progress func(string) // may drop a phrase
	notice   func(string)
	tries    batchTries

	mu      sync.Mutex
	results *jobResults
	listed  map[string]bool // the names of its jobs
	// The jobs that exited with 0, ended otherwise, or gave no result.
	succeeded, failed, unrun int
	// unexplained are those of unrun whose item was not plainly the cause.
	unexplained int
	// handedOver are the records that auditors have taken since the batch last looked at a verdict.
	handedOver []client.JobRecord
	// withdrawn are the jobs that must run again, since their providers are convicted.
	withdrawn []listedJob
}

func (b *jobBatch) summary() string {
	return fmt.Sprintf("%d of %d jobs succeeded, %d failed, %d gave no result", b.succeeded, len(b.listed), b.failed, b.unrun)
}

// runAll runs the jobs that have no result, and again those whose results are withdrawn meanwhile.
func (b *jobBatch) runAll(ctx context.Context, list []listedJob) error {
	var todo []listedJob
	b.listed = map[string]bool{}
	for _, j := range list {
		b.listed[j.name()] = true
		if result, done := b.results.standing[j.name()]; done {
			b.count(result.failed, 1)
		} else {
			todo = append(todo, j)
		}
	}
	// Items that gave no result go last, so that they never keep the others from their turn.
	slices.SortStableFunc(todo, func(x, y listedJob) int { return cmp.Compare(b.results.misses[x.name()], b.results.misses[y.name()]) })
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
		if !b.wait || len(watch.uncounted) == 0 {
			watch.warnOfLaterConvictions()
			return errors.Join(doubt, watch.givenUp)
		}
		b.progress(fmt.Sprintf("waiting for verdicts to count %d job records", len(watch.uncounted)))
		wait.For(ctx, b.client.Genesis().Schedule.SlotLength())
	}
}

// runEach runs some jobs, several at once, and writes a line for each.
func (b *jobBatch) runEach(ctx context.Context, todo []listedJob) error {
	jobs, running := errgroup.WithContext(ctx)
	jobs.SetLimit(b.parallel)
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

// convicted returns the providers that get no more of the batch's jobs.
func (b *jobBatch) convicted() []client.ProviderID {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.results.convicted)
}

// run tries one job until it has a result that auditors will hear of.
func (b *jobBatch) run(ctx context.Context, j listedJob) (*batchRun, error) {
	results := b.tries.results()
	for tries, pause := uint8(0), firstRetryPause; ; {
		if delay := time.Until(b.client.JobsResume()); delay > 0 {
			b.progress(client.ErrFull.Error())
			wait.For(ctx, delay)
		}
		end := b.tries.begin()
		run, err := b.try(ctx, j)
		end(err == nil)
		if errors.Is(err, client.ErrBusy) && tries == b.retries {
			b.tries.awaitResult(results) // one job can outlast all of another's tries
		}
		switch {
		case err == nil || ctx.Err() != nil || lasting(err):
			return run, err
		case errors.Is(err, client.ErrFull):
		case errors.Is(err, client.ErrBusy) && b.tries.results() > results: // it waits behind the batch's own jobs
			tries, pause, results = 0, firstRetryPause, b.tries.results()
		case tries == b.retries:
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

func (b *jobBatch) record(j listedJob, run *batchRun, cause error) error {
	if errors.Is(cause, errUnsavedOutput) {
		return cause
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.results.add(j, run, cause); err != nil {
		return err
	}
	switch {
	case cause == nil:
		b.count(run.Result.Failed(), 1)
		b.handedOver = append(b.handedOver, run.Record)
	case errors.Is(cause, client.ErrInputTooLarge), errors.Is(cause, client.ErrNotFound), errors.Is(cause, client.ErrNoHolder) && len(b.results.convicted) > 0:
		b.unrun++
	default:
		b.unrun++
		b.unexplained++
		if b.unexplained == hopelessJobs && b.succeeded+b.failed == 0 {
			return fmt.Errorf("stopping, since none of the first %d jobs gave a result: %w", b.unrun, cause)
		}
	}
	b.progress(b.summary())
	return nil
}

// count adds n to the jobs that failed, or to those that succeeded.
func (b *jobBatch) count(failed bool, n int) {
	if failed {
		b.failed += n
	} else {
		b.succeeded += n
	}
}
