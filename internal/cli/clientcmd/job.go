package clientcmd

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/cli/archivecmd"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/jobbatch"
	"github.com/auditmesh/auditmesh/internal/cli/option"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/system/userfile"
)

// maxModuleFile is the most that any charter lets a module have.
const maxModuleFile = 64 << 20

// NewJobCommand returns the command 'auditmesh job'.
func NewJobCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "job",
		Short: "Run a WASI module or a Python script on stored items, and list a provider's results",
		Example: `  auditmesh job run count.wasm $ID --key client.key
  auditmesh job batch count.wasm items.txt --out counts.jsonl
  auditmesh job check counts.jsonl
  auditmesh job results north-shelf`,
	}
	cmd.AddCommand(newJobRunCommand(), newJobBatchCommand(), newJobCheckCommand(), newJobResultsCommand())
	return cmd
}

// jobFlags are shared by the commands that run jobs.
type jobFlags struct {
	connect.Flags
	keyPath, folder         string
	inputFile               bool
	memory, maxOutput, disk option.ByteCount
	files                   []string
	seed, outDir, python    string
	time                    time.Duration

	client func() (*client.Client, error)
	opened *client.Client // nil until client has given one
}

func (f *jobFlags) add(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().StringVar(&f.keyPath, "key", "client.key", "secret key `file` of a client that the archive has authorized")
	cmd.Flags().BoolVar(&f.inputFile, "input-file", false, "give the module the item as the read-only file /input too")
	cmd.Flags().Var(&f.memory, "memory", "the module's memory, up to the mesh's job_memory_bytes (default 64MiB, or 256MiB for Python)")
	cmd.Flags().Var(&f.maxOutput, "max-output", "the most that the module may write, up to the mesh's job_output_bytes (default 256MiB)")
	cmd.Flags().StringArrayVar(&f.files, "file", nil, "`NAME=SOURCE` mounts a local file or folder, an item's ID or a published path as /in/NAME; local files become public")
	cmd.Flags().StringVar(&f.outDir, "out-dir", "", "new or empty `folder` for the files that the module leaves in /out")
	cmd.Flags().Var(&f.disk, "disk", "the quota of /tmp and /out together, up to the mesh's job_memory_bytes (default 64MiB)")
	cmd.Flags().StringVar(&f.seed, "seed", "", "`text` that changes the module's random bytes")
	cmd.Flags().DurationVar(&f.time, "time", 0, "give a job up after this `duration`, up to the mesh's job_ms (default: that)")
	cmd.Flags().StringVar(&f.python, "python", defaultPython, "local or published `folder` with the runtime for a script that ends in .py")
	archivecmd.AddFolderFlag(cmd.Flags(), &f.folder)
	cmd.Annotations = map[string]string{option.PassesArgsOn: ""}
	return f.Flags.Add(cmd)
}

// jobArgs accepts a module and its input, and the job's own arguments only after "--".
func jobArgs(cmd *cobra.Command, args []string) error {
	if dash := cmd.ArgsLenAtDash(); dash != 2 && (dash >= 0 || len(args) != 2) {
		return errors.New(`give a module and one input, and put the job's own arguments after "--"; "job batch" takes a list of items`)
	}
	return nil
}

// sources returns the finder of the command's files. All of them share one client.
func (f *jobFlags) sources(cmd *cobra.Command) jobSources {
	if f.client == nil {
		f.client = sync.OnceValues(func() (*client.Client, error) {
			c, err := f.OpenWarning(cmd)
			f.opened = c
			return c, err
		})
	}
	return jobSources{cmd.Context(), f.client}
}

// prepare returns all that a job needs but its input. noInput says that the job, or one of a batch, will have none.
func (f *jobFlags) prepare(cmd *cobra.Command, args []string, noInput, batch bool) (c *client.Client, key *client.Key, j client.Job, err error) {
	if key, err = client.LoadKey(f.keyPath); err != nil {
		return nil, nil, j, err
	}
	if j, err = f.describe(cmd, args); err != nil {
		return nil, nil, j, connect.AsAnswer(err)
	}
	if err := f.checkNonePrivate(cmd, args[0]); err != nil {
		return nil, nil, j, err
	}
	if c, err = f.sources(cmd).open(); err != nil {
		return nil, nil, j, err
	}
	sample := j
	sample.NoInput = noInput
	hasManifest := !bytes.Equal(sample.Sent(), j.Module)
	if !hasManifest && !batch { // Run can then look up its input while it searches for the verdict.
		return c, key, j, nil
	}
	switch dated, err := c.DatesJobs(cmd.Context()); {
	case err != nil && hasManifest: // A job with no manifest is the same either way, and can try again by itself.
		return nil, nil, j, err
	case err == nil && !dated:
		j.Dated = false
		if j.Files != nil {
			warnOfUndatedFiles(cmd)
		}
	}
	return c, key, j, nil
}

func warnOfUndatedFiles(cmd *cobra.Command) {
	cmd.PrintErrln("warning: until this mesh has rules 8,", jobbatch.UndatedFiles)
}

// describe reads the job that the command line gives, apart from its input. The module is the first argument.
func (f *jobFlags) describe(cmd *cobra.Command, args []string) (j client.Job, err error) {
	j = client.Job{
		InputFile: f.inputFile, Seed: f.seed, TimeLimit: f.time, Dated: true,
		MemoryBytes: uint64(f.memory), OutputBytes: uint64(f.maxOutput), DiskBytes: uint64(f.disk),
	}
	_, j.Args = ownArgs(cmd, args)
	if f.outDir != "" {
		j.DiskBytes = cmp.Or(j.DiskBytes, job.DefaultDiskBytes)
	}
	if j.Module, err = userfile.Read(args[0], maxModuleFile); err != nil {
		return j, err
	}
	var files []client.JobFile
	if isPython(args[0]) {
		if files, err = usePython(&j, args[0], f.sources(cmd), f.python); err != nil {
			return j, err
		}
	}
	for _, flag := range f.files {
		mounted, err := f.sources(cmd).mount(flag)
		if err != nil {
			return j, fmt.Errorf("--file %s: %w", flag, err)
		}
		files = append(files, mounted...)
	}
	if len(files)+len(f.files) > 0 {
		j.Files, err = client.NewJobFiles(files...)
	}
	return j, err
}

func newJobResultsCommand() *cobra.Command {
	var f connect.Flags
	var epochs uint16
	cmd := &cobra.Command{
		Use:   "results PROVIDER",
		Short: "List a provider's recent results, to redo them after it is caught cheating",
		Long: `List the results of a provider that verdicts have counted. A job counts up to two
verdicts after it ran, so the latest are not listed yet.

The exit code is 3 if the provider has just been barred, and more may come.`,
		Example: `  auditmesh job results north-shelf
  auditmesh job results north-shelf --epochs 168 --json`,
		Args: cobra.ExactArgs(1),
		RunE: f.WithVerdict(func(cmd *cobra.Command, v *client.Verdict, args []string) error {
			p, err := connect.FindProvider(cmd.Context(), v, args[0])
			if err != nil {
				return err
			}
			results, err := v.Results(cmd.Context(), p.ID, int(epochs))
			if err != nil {
				return err
			}
			if len(results.Missing) > 0 {
				fmt.Fprintf(cmd.ErrOrStderr(), "warning: epochs %v were not searched, since no server that answered keeps their inputs\n", results.Missing)
			}
			err = display.Show(cmd, results, func(w io.Writer) { printResults(w, p, results) })
			if err == nil && p.BarredUntil != 0 && results.MoreUntil != 0 {
				return exit.NegativeError(fmt.Errorf("the list is not complete: %s has just been barred, and verdicts up to epoch %d may count more of its jobs; run this again then", p.Name, results.MoreUntil))
			}
			return err
		}),
	}
	cmd.Flags().Uint16Var(&epochs, "epochs", 24, "how many epochs to search; each costs a download of its inputs")
	return f.AddWithEpoch(cmd)
}

func printResults(w io.Writer, p *client.Provider, r *client.Results) {
	printWrongJobs(w, r.Wrong)
	fmt.Fprintf(w, "Results of %s on record in epochs %d to %d: %d.\n", p.Name, r.From, r.To, len(r.Records))
	if r.MoreUntil != 0 {
		fmt.Fprintf(w, "Verdicts up to epoch %d may add jobs that have run already.\n", r.MoreUntil)
	}
	if len(r.Records) > 0 {
		fmt.Fprintln(w, "EPOCH\tJOB\tMODULE\tINPUT\tARGUMENTS")
	}
	for _, record := range r.Records {
		fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%q\n", record.Due, record.ID().Short(), record.Module.Short(), record.Input, record.Args)
	}
}
