package cli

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
	var out string
	cmd := &cobra.Command{
		Use:   "batch MODULE LIST --out FILE [-- ARG...]",
		Short: "Run a job on each item of a list, and write the results as JSON Lines",
		Long: `Run a WASI module on each item of LIST, several at once. LIST has an item's ID at
the start of each line, as "archive export" writes; an item runs once, however often
it is listed.

Each job adds a line to --out as it ends. Run the same command again to go on: it
skips the items that have a result there, and tries those that gave none.

The exit code is 3 if any job gave no result, or did not exit with 0.`,
		Example: "  auditmesh job batch count.wasm items.txt --out counts.jsonl --key client.key",
		Args:    jobArgs,
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if toStdout(out) || b.parallel < 1 || b.parallel > maxParallelJobs {
				return usageError(fmt.Errorf("--out must name a file, and --parallel be from 1 to %d", maxParallelJobs))
			}
			inputs, err := readItemList(cmd.Context(), args[1])
			if err != nil {
				return err
			}
			if b.client, b.key, b.job, err = f.prepare(cmd, args); err != nil {
				return err
			}
			if b.results, err = openJobResults(out, b.job); err != nil {
				return err
			}
			if v, err := b.client.Latest(cmd.Context()); err == nil { // otherwise each job tries again, and says why not
				warnIfStale(cmd, v)
			}
			b.progress = slowProgress(cmd)
			err = errors.Join(b.runAll(cmd.Context(), inputs), b.results.close())
			cmd.PrintErrf("%s. Results are in %s.\n", b.summary(), out)
			if err == nil && b.failed+b.unrun > 0 {
				return negative(errors.New("not every job succeeded"))
			}
			return err
		},
	}
	cmd.Flags().StringVarP(&out, "out", "o", "", "`file` to add results to")
	cmd.Flags().IntVar(&b.parallel, "parallel", 16, "how many jobs run at once")
	cmd.Flags().Uint8Var(&b.retries, "retries", 3, "further tries of a job that no holder ran, or whose record no auditor took")
	return f.add(cmd)
}

// jobBatch runs one program on many items.
type jobBatch struct {
	client   *client.Client
	key      *client.Key
	job      client.Job
	parallel int
	retries  uint8
	progress func(string)

	mu      sync.Mutex
	results *jobResults
	// Jobs in all, and those that exited with 0, ended otherwise, or gave no result.
	total, succeeded, failed, unrun int
	// unexplained are those of unrun whose item was not plainly the cause.
	unexplained int
	// handedOver are the records that auditors have taken since remind last looked.
	handedOver []client.JobRecord
}

func (b *jobBatch) summary() string {
	return fmt.Sprintf("%d of %d jobs succeeded, %d failed, %d gave no result", b.succeeded, b.total, b.failed, b.unrun)
}

func (b *jobBatch) runAll(ctx context.Context, inputs []client.ItemID) error {
	var todo []client.ItemID
	for _, id := range inputs {
		if failed, done := b.results.earlier[id]; done {
			b.count(failed)
		} else {
			todo = append(todo, id)
		}
	}
	// Items that gave no result go last, so that they never keep the others from their turn.
	slices.SortStableFunc(todo, func(x, y client.ItemID) int { return cmp.Compare(b.results.misses[x], b.results.misses[y]) })
	b.total = len(inputs)
	reminding, stop := context.WithCancel(ctx)
	var reminder sync.WaitGroup
	defer reminder.Wait()
	defer stop()
	reminder.Go(func() { b.remind(reminding) })
	jobs, running := errgroup.WithContext(ctx)
	jobs.SetLimit(b.parallel)
	for _, id := range todo {
		if running.Err() != nil {
			break
		}
		jobs.Go(func() error {
			run, err := b.run(running, id)
			if err != nil && running.Err() != nil {
				return nil // interrupted, and left for the next time
			}
			return errors.Join(b.record(id, run, err), b.results.sync())
		})
	}
	return errors.Join(jobs.Wait(), ctx.Err())
}

// remind follows the batch's records until a verdict counts each, or ctx ends.
func (b *jobBatch) remind(ctx context.Context) {
	var uncounted []client.JobRecord
	var seen client.Epoch
	for wait.For(ctx, b.client.Genesis().Schedule.SlotLength()) {
		v, err := b.client.Latest(ctx)
		if err != nil || v.Epoch == seen {
			continue
		}
		b.mu.Lock()
		uncounted, b.handedOver = append(uncounted, b.handedOver...), nil
		b.mu.Unlock()
		if uncounted, err = v.Remind(ctx, b.key, b.job.Module, uncounted); err != nil && ctx.Err() == nil {
			b.progress(fmt.Sprint("cannot hand uncounted job records to other auditors yet: ", err))
		}
		seen = v.Epoch
	}
}

// run tries one job until it has a result that auditors will hear of.
func (b *jobBatch) run(ctx context.Context, input client.ItemID) (*client.JobRun, error) {
	j := b.job
	j.Input = input
	for tries, pause := uint8(0), firstRetryPause; ; {
		if delay := time.Until(b.client.JobsResume()); delay > 0 {
			b.progress(client.ErrFull.Error())
			wait.For(ctx, delay)
		}
		run, err := b.client.Run(ctx, b.key, j)
		switch {
		case err == nil || ctx.Err() != nil || lasting(err):
			return run, err
		case errors.Is(err, client.ErrFull):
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
	return errors.Is(err, client.ErrUnrunnable) || errors.Is(err, client.ErrJobRefused) || errors.Is(err, client.ErrNotFound)
}

func (b *jobBatch) record(input client.ItemID, run *client.JobRun, cause error) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.results.add(input, run, cause); err != nil {
		return err
	}
	if cause == nil {
		b.count(run.Result.Failed())
		b.handedOver = append(b.handedOver, run.Record)
	} else if b.unrun++; !errors.Is(cause, client.ErrInputTooLarge) && !errors.Is(cause, client.ErrNotFound) {
		if b.unexplained++; b.unexplained == hopelessJobs && b.succeeded+b.failed == 0 {
			return fmt.Errorf("stopping, since none of the first %d jobs gave a result: %w", b.unrun, cause)
		}
	}
	b.progress(b.summary())
	return nil
}

func (b *jobBatch) count(failed bool) {
	if failed {
		b.failed++
	} else {
		b.succeeded++
	}
}
