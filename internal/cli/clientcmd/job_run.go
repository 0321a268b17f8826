package clientcmd

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/localjob"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/job/bundle"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

type jobRunFlags struct {
	jobFlags
	local bool
}

func newJobRunCommand() *cobra.Command {
	var f jobRunFlags
	cmd := &cobra.Command{
		Use:   "run MODULE [INPUT] [-- ARG...]",
		Short: "Run a job at a provider, and hand the record to auditors",
		Long: `Run a WASI module or a Python script, and print its standard output. INPUT, an
item's ID or a published path, is its standard input. The job goes to the best
holder that passes and takes jobs, or without INPUT to any such provider.
Auditors get the signed record, and re-run a secret sample.

With --local the job runs on this machine, in the same sandbox. It needs no key,
and INPUT may be a local file.

Python is a 32-bit build. So a C long has 4 bytes, as in array("l") and in struct's
native formats, and sys.maxsize and hash() differ from those of a 64-bit Python.

The exit code is 3 if no provider qualifies, or the module does not exit with 0.`,
		Example: `  auditmesh job run count.wasm $ID --key client.key -- --lines
  auditmesh job run align.py reads/a.fastq --file ref.fa=genomes/lambda.fa --out-dir aligned
  auditmesh job run align.py --local sample.fastq --file ref.fa`,
		Args: f.checkArgs,
		RunE: f.run,
	}
	cmd.Flags().BoolVar(&f.local, "local", false, "run on this machine, where INPUT may be a file")
	return f.add(cmd)
}

// ownArgs splits a command's arguments at "--".
func ownArgs(cmd *cobra.Command, args []string) (own, passed []string) {
	if dash := cmd.ArgsLenAtDash(); dash >= 0 {
		return args[:dash], args[dash:]
	}
	return args, nil
}

func (f *jobRunFlags) checkArgs(cmd *cobra.Command, args []string) error {
	own, _ := ownArgs(cmd, args)
	if len(own) == 0 || len(own) > 2 {
		return errors.New(`give a module and at most one input, and put the job's own arguments after "--"; --file adds files, and "job batch" takes a list of items`)
	}
	if len(own) == 1 || strings.Index(own[1], "/") > 0 || f.local && isLocal(own[1]) {
		return nil
	}
	_, err := client.ParseItemID(own[1])
	if err != nil && isLocal(own[1]) {
		return fmt.Errorf("%s is a local file: mount it with --file, or add --local", own[1])
	}
	return err
}

func (f *jobRunFlags) run(cmd *cobra.Command, args []string) error {
	if f.outDir != "" {
		if err := bundle.CheckUnused(f.outDir); err != nil {
			return err
		}
	}
	kept := bytes.NewBuffer([]byte{})
	output := cmd.OutOrStdout()
	if display.WantsJSON(cmd) {
		output = kept
	}
	start := f.runOnMesh
	if f.local {
		start = f.runHere
	}
	run, err := start(cmd, args, output)
	if run == nil {
		printStderr(cmd, client.JobStderr(err))
		return connect.AsAnswer(err)
	}
	run.Result.Output = kept.Bytes()
	if f.outDir != "" && run.Result.Status != client.JobOutputLimit {
		err = errors.Join(err, client.SaveJobFiles(f.outDir, run.Files))
		run.Files = nil
	}
	return errors.Join(err, showJobRun(cmd, run))
}

func (f *jobRunFlags) runOnMesh(cmd *cobra.Command, args []string, output io.Writer) (*client.JobRun, error) {
	own, _ := ownArgs(cmd, args)
	c, key, j, err := f.prepare(cmd, args, len(own) == 1, false)
	if err != nil {
		return nil, err
	}
	if len(own) == 1 {
		j.NoInput = true
	} else if j.Input, err = client.ParseItemID(own[1]); err != nil {
		file, err := f.sources(cmd).item(own[1])
		if err != nil {
			return nil, err
		}
		j.Input = file.Item
	}
	j.Output = output
	return c.Run(cmd.Context(), key, j)
}

func (f *jobRunFlags) runHere(cmd *cobra.Command, args []string, output io.Writer) (*client.JobRun, error) {
	j, err := f.describe(cmd, args)
	if err != nil {
		return nil, err
	}
	own, _ := ownArgs(cmd, args)
	sources, input := f.sources(cmd), client.JobFile{}
	var file *os.File
	switch j.NoInput = len(own) == 1; {
	case j.NoInput:
	case isLocal(own[1]):
		if file, input, err = openInput(own[1]); err == nil {
			defer file.Close()
		}
	default:
		input, err = sources.item(own[1])
	}
	if err != nil {
		return nil, err
	}
	j.Input, j.Output = input.Item, output
	if j.Dated, err = f.datesHere(cmd, j); err != nil {
		return nil, err
	} else if !j.Dated && j.Files != nil {
		warnOfUndatedFiles(cmd)
	}
	params := localjob.Params(j)
	order, err := j.Order(params, input.Size)
	if err != nil {
		return nil, err
	}
	home, _ := durable.StateHome() // without one, each run compiles
	runner := localjob.New(func(ctx context.Context, id client.ItemID, w io.Writer) error {
		if file != nil && id == input.Item {
			_, err := io.Copy(w, io.NewSectionReader(file, 0, int64(input.Size)))
			return err
		}
		c, err := sources.open()
		if err != nil {
			return err
		}
		return localjob.From(c)(ctx, id, w)
	}, cmp.Or(f.Options.StateDir, home))
	defer runner.Close()
	return runner.Run(cmd.Context(), localjob.Narrow(params, j), j, order)
}

// rulesPatience is how long a local job that needs nothing else of a mesh waits to learn its rules.
const rulesPatience = 5 * time.Second

// datesHere returns client.Job.Dated as the user's mesh would have it. With no genesis at hand, a job has the newest rules.
func (f *jobRunFlags) datesHere(cmd *cobra.Command, j client.Job) (bool, error) {
	if f.opened != nil {
		return f.opened.DatesJobs(cmd.Context())
	}
	if bytes.Equal(j.Sent(), j.Module) { // A job with no manifest is the same either way.
		return true, nil
	}
	genesis, unusable := client.LoadGenesis(f.Genesis)
	if unusable != nil || genesis.Charter.Params.Row().DatesJobFiles {
		return true, nil //nolint:nilerr // a local job needs no genesis
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), rulesPatience)
	defer cancel()
	var dated bool
	c, err := f.sources(cmd).open()
	if err == nil {
		dated, err = c.DatesJobs(ctx)
	}
	if err != nil {
		cmd.PrintErrf("warning: the mesh does not answer, so the job runs under the rules of its genesis, and may differ from a run there: %v\n", err)
	}
	return dated, cmd.Context().Err()
}

// openInput opens a local file, and names it as the archive would. So the job gets the random bytes that it would on the mesh.
func openInput(path string) (*os.File, client.JobFile, error) {
	file, info, err := durable.OpenRegular(os.OpenFile, path)
	if err != nil {
		return nil, client.JobFile{}, err
	}
	input := client.JobFile{Size: uint64(info.Size())}
	if input.Item, err = content.Hash(file, input.Size, nil); err != nil {
		return nil, input, errors.Join(err, file.Close())
	}
	return file, input, nil
}

func showJobRun(cmd *cobra.Command, run *client.JobRun) error {
	remote := len(run.Attempts) > 0
	if remote {
		warnOfRouting(cmd, run.Routing)
	}
	warnOfAttempts(cmd, run.Attempts)
	if display.WantsJSON(cmd) {
		return cmp.Or(display.Show(cmd, run, nil), jobFailure(run))
	}
	printStderr(cmd, run.Result.Stderr)
	if len(run.Files) > 0 {
		cmd.PrintErrf("warning: the job left files in /out, such as %q; --out-dir saves them\n", run.Files[0].Name)
	}
	if remote {
		fmt.Fprintf(cmd.ErrOrStderr(), "Job %s ran on %s. %d auditors took its record, for epoch %d.\n",
			run.Record.ID().Short(), run.Attempts[len(run.Attempts)-1].Name, run.Witnesses, run.Record.Due)
	}
	return jobFailure(run)
}

func printStderr(cmd *cobra.Command, stderr []byte) {
	for line := range strings.Lines(string(stderr)) {
		cmd.PrintErrln("module:", display.Printable(strings.TrimRight(line, "\r\n")))
	}
}

// jobFailure says why a job has failed, or returns nil.
func jobFailure(run *client.JobRun) error {
	r, what := run.Result, ""
	switch {
	case !r.Failed():
		return nil
	case r.Status == client.JobTrapped:
		what = "the module trapped"
	case r.Status == client.JobOutputLimit && r.Reason != "":
		what = "the module was stopped"
	case r.Status == client.JobOutputLimit:
		what = fmt.Sprintf("the module wrote more than the limit of %d bytes; --max-output raises it", run.Record.OutputBytes)
	default:
		what = fmt.Sprintf("the module exited with %d", r.ExitCode)
	}
	if r.Reason != "" {
		what += ": " + display.Printable(r.Reason)
	}
	if strings.Contains(r.Reason, "quota") {
		what += "; --disk raises it"
	}
	if bytes.Contains(r.Stderr, []byte("MemoryError")) {
		what += fmt.Sprintf("; it had %d MiB of memory, and --memory raises that", run.Record.MemoryBytes>>20)
	}
	return exit.NegativeError(errors.New(what))
}
