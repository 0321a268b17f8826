package clientcmd

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/option"
	"github.com/auditmesh/auditmesh/internal/system/userfile"
)

// maxModuleFile is the most that any charter lets a module have.
const maxModuleFile = 64 << 20

// NewJobCommand returns the command 'auditmesh job'.
func NewJobCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "job",
		Short: "Run a WASI module on a stored item, and list a provider's results",
		Example: `  auditmesh job run count.wasm $ID --key client.key
  auditmesh job batch count.wasm items.txt --out counts.jsonl
  auditmesh job results north-shelf`,
	}
	cmd.AddCommand(newJobRunCommand(), newJobBatchCommand(), newJobResultsCommand())
	return cmd
}

// jobFlags are shared by the commands that run jobs.
type jobFlags struct {
	connect.Flags
	keyPath           string
	inputFile         bool
	memory, maxOutput option.ByteCount
}

func (f *jobFlags) add(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().StringVar(&f.keyPath, "key", "client.key", "secret key `file` of a client that the archive has authorized")
	cmd.Flags().BoolVar(&f.inputFile, "input-file", false, "give the module the item as the read-only file /input too")
	cmd.Flags().Var(&f.memory, "memory", "the module's memory, up to the mesh's job_memory_bytes (default 64MiB)")
	cmd.Flags().Var(&f.maxOutput, "max-output", "the most that the module may write, up to the mesh's job_output_bytes (default 256MiB)")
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

// prepare returns all that a job needs but its input.
func (f *jobFlags) prepare(cmd *cobra.Command, args []string) (c *client.Client, key *client.Key, j client.Job, err error) {
	if key, err = client.LoadKey(f.keyPath); err != nil {
		return nil, nil, j, err
	}
	if j.Module, err = userfile.Read(args[0], maxModuleFile); err != nil {
		return nil, nil, j, err
	}
	j.Args, j.InputFile = args[2:], f.inputFile
	j.MemoryBytes, j.OutputBytes = uint64(f.memory), uint64(f.maxOutput)
	c, err = f.Open(cmd)
	return c, key, j, err
}

func newJobRunCommand() *cobra.Command {
	var f jobFlags
	var input client.ItemID
	cmd := &cobra.Command{
		Use:   "run MODULE ID [-- ARG...]",
		Short: "Run a job on a passing holder of its input, and hand the record to auditors",
		Long: `Run a WASI module with an item as its standard input, on the best holder that
passes and takes jobs, and print its standard output. Auditors get the signed
record, and re-run a secret sample.

The exit code is 3 if no holder qualifies, or the module does not exit with 0.`,
		Example: "  auditmesh job run count.wasm $ID --key client.key -- --lines",
		Args:    connect.ItemArg(1, &input, jobArgs),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, key, j, err := f.prepare(cmd, args)
			if err != nil {
				return err
			}
			if _, err := f.Choose(cmd, c); err != nil { // the job goes by that verdict, so it must warn of a late one
				return err
			}
			kept := bytes.NewBuffer([]byte{})
			j.Input, j.Output = input, cmd.OutOrStdout()
			if display.WantsJSON(cmd) {
				j.Output = kept
			}
			run, err := c.Run(cmd.Context(), key, j)
			if run == nil {
				return connect.AsAnswer(err)
			}
			run.Result.Output = kept.Bytes()
			return errors.Join(err, showJobRun(cmd, run))
		},
	}
	return f.add(cmd)
}

func showJobRun(cmd *cobra.Command, run *client.JobRun) (err error) {
	warnOfRouting(cmd, run.Routing)
	warnOfAttempts(cmd, run.Attempts)
	if display.WantsJSON(cmd) {
		err = display.Show(cmd, run, nil)
	} else {
		for line := range strings.Lines(string(run.Result.Stderr)) {
			cmd.PrintErrln("module:", display.Printable(strings.TrimRight(line, "\r\n")))
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "Job %s ran on %s. %d auditors took its record, for epoch %d.\n",
			run.Record.ID().Short(), run.Attempts[len(run.Attempts)-1].Name, run.Witnesses, run.Record.Due)
	}
	switch r := run.Result; {
	case err != nil:
		return err
	case r.Status == client.JobTrapped:
		return exit.NegativeError(errors.New("the module trapped"))
	case r.Status == client.JobOutputLimit:
		return exit.NegativeError(fmt.Errorf("the module wrote more than the limit of %d bytes; --max-output raises it", run.Record.OutputBytes))
	case r.ExitCode != 0:
		return exit.NegativeError(fmt.Errorf("the module exited with %d", r.ExitCode))
	}
	return nil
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
