package clientcmd

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/jobbatch"
	"github.com/auditmesh/auditmesh/internal/cli/streams"
)

const maxParallelJobs = 1024

type jobBatchFlags struct {
	jobFlags
	batch jobbatch.Options
}

func newJobBatchCommand() *cobra.Command {
	var f jobBatchFlags
	cmd := &cobra.Command{
		Use:   "batch MODULE LIST --out FILE [-- ARG...]",
		Short: "Run a job on each file of a published folder or item of a list, and write the results as JSON Lines",
		Long: `Run a WASI module or a Python script on each input of LIST, several at once. LIST
is a published folder, or a local file with an item's ID at the start of each line,
as "archive export" writes. A line may also be {"input": "ID", "args": ["A", "B"]},
or have "no_input": true. Its arguments follow those after "--".

Each job adds a line to --out as it ends. The files that it leaves in /out go to a
folder of its own under --out-dir. Run the same command again to go on: it skips
the jobs that have a result, and tries the others.

With --confirm 3, each job runs at three providers, drawn at random. If they differ,
it runs on this machine, and auditors get the wrong result. Without it, a provider
that cheats is caught only by the auditors' samples.

Once a provider is caught, the batch withdraws its results and runs those jobs
elsewhere. That can come several verdicts after the batch has ended, so run
"job check" before you rely on the results.

The exit code is 3 if any job has no result, or did not exit with 0.`,
		Example: `  auditmesh job batch count.wasm items.txt --out counts.jsonl --key client.key
  auditmesh job batch align.py reads/ --file ref.fa --out aligned.jsonl --out-dir aligned --confirm 3`,
		Args: jobArgs,
		RunE: f.run,
	}
	cmd.Flags().StringVarP(&f.batch.Out, "out", "o", "", "`file` to add results to")
	cmd.Flags().IntVar(&f.batch.Confirm, "confirm", 0, "run each job at `N` providers of different owners, and compare (default 1, or as in the last run)")
	cmd.Flags().IntVar(&f.batch.Parallel, "parallel", 0, "how many jobs run at once (default 16 to 256, by the mesh's size)")
	cmd.Flags().Uint8Var(&f.batch.Retries, "retries", 3, "further tries of a job that no provider ran, or whose record too few auditors took")
	cmd.Flags().BoolVar(&f.batch.Wait, "wait", false, "after the last job, wait until verdicts have counted this run's records")
	return f.add(cmd)
}

func (f *jobBatchFlags) run(cmd *cobra.Command, args []string) error {
	o := f.batch
	within := func(flag string, value, most int) bool {
		return !cmd.Flags().Changed(flag) || value >= 1 && value <= most
	}
	if streams.ToStdout(o.Out) || !within("parallel", o.Parallel, maxParallelJobs) || !within("confirm", o.Confirm, client.MaxConfirm) {
		return exit.UsageError(fmt.Errorf("--out must name a file, --parallel be from 1 to %d, and --confirm from 1 to %d", maxParallelJobs, client.MaxConfirm))
	}
	o.Notice = func(text string) { cmd.PrintErrln(text) }
	list, err := f.sources(cmd).batchList(args[1], o.Notice)
	if err != nil {
		return err
	}
	c, key, j, err := f.prepare(cmd, args, slices.ContainsFunc(list, func(e jobbatch.Entry) bool { return e.NoInput }), true)
	if err != nil {
		return err
	}
	providers := 0
	if v, err := c.Latest(cmd.Context()); err == nil { // otherwise each job tries again, and says why not
		connect.WarnIfStale(cmd, v)
		providers = v.ProviderCount
	}
	o.OutDir, o.Parallel = f.outDir, cmp.Or(o.Parallel, jobbatch.DefaultParallel(providers))
	o.Progress = display.SlowProgress(cmd)
	return jobbatch.Run(cmd.Context(), c, key, j, list, o)
}

// batchList returns the jobs of a local list, or one for each file under a published folder.
func (s jobSources) batchList(source string, warn func(string)) (list []jobbatch.Entry, err error) {
	if info, err := os.Stat(source); source == "-" || isLocal(source) && (err != nil || !info.IsDir()) {
		return jobbatch.ReadList(s.ctx, source, warn)
	}
	c, err := s.open()
	how := client.ListOptions{Prefix: publicPath(source) + "/", Recursive: true}
	var page *client.Page
	if err == nil {
		page, err = c.List(s.ctx, how)
	}
	if err == nil {
		err = eachName(s.ctx, c, how, page, func(file listedName) error {
			list = append(list, jobbatch.Entry{Input: file.ID, Path: file.Path})
			return file.CheckForJobs()
		})
	}
	if errors.Is(err, client.ErrPrivate) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%s is no local file, and the published folders cannot be searched for it: %w", source, err)
	}
	if len(list) == 0 {
		return nil, errors.New(source + " is neither a local list of items nor a published folder; 'auditmesh ls' lists those")
	}
	return list, nil
}
