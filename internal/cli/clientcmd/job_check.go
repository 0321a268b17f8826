package clientcmd

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/jobbatch"
)

// shownProblems is how many jobs without a result 'job check' names, unless it writes JSON.
const shownProblems = 20

type jobCheckFlags struct {
	connect.Flags
	keyPath string
	percent float64
	print   bool
}

func newJobCheckCommand() *cobra.Command {
	var f jobCheckFlags
	cmd := &cobra.Command{
		Use:   "check OUT",
		Short: "Say which results of a batch stand, and run a share of them again here",
		Long: `Check the results that "job batch" wrote to OUT. A result stands if its output
and files are those that its providers signed, and none of those has been caught
cheating since. Running the batch's command again replaces those that do not.

--rerun runs a random share of the jobs on this machine. A result that differs is
withdrawn in OUT and handed to auditors, and its provider's others no longer stand.

The exit code is 3 unless every job has a result that stands, and the batch's
--out-dir has no other files.`,
		Example: `  auditmesh job check counts.jsonl
  auditmesh job check counts.jsonl --rerun 5
  auditmesh job check counts.jsonl --print > final.jsonl`,
		Args: cobra.ExactArgs(1),
		RunE: f.run,
	}
	cmd.Flags().Float64Var(&f.percent, "rerun", 0, "run this `percent` of the jobs again on this machine")
	cmd.Flags().BoolVar(&f.print, "print", false, "print the lines whose results stand, one for each job, and report on standard error")
	cmd.Flags().StringVar(&f.keyPath, "key", "client.key", "secret key `file` that ran the batch; needed only to hand auditors a wrong result")
	return f.Add(cmd)
}

func (f *jobCheckFlags) run(cmd *cobra.Command, args []string) error {
	if !(f.percent >= 0 && f.percent <= 100) {
		return exit.UsageError(errors.New("--rerun must be from 0 to 100"))
	}
	c, err := f.Open(cmd)
	if err != nil {
		return err
	}
	o := jobbatch.CheckOptions{Out: args[0], RerunPercent: f.percent, Progress: display.SlowProgress(cmd)}
	o.Key = func() (*client.Key, error) { return client.LoadKey(f.keyPath) }
	if f.print {
		o.Print = cmd.OutOrStdout()
	}
	report, err := jobbatch.Check(cmd.Context(), c, o)
	if report == nil {
		return err
	}
	for _, warning := range report.Warnings {
		cmd.PrintErrln("warning:", warning)
	}
	if f.print {
		printCheck(cmd.ErrOrStderr(), report)
	} else {
		err = errors.Join(err, display.Show(cmd, report, func(w io.Writer) { printCheck(w, report) }))
	}
	if err == nil && report.Standing < report.Jobs {
		return exit.NegativeError(errors.New("not every job has a result that stands; run the batch's command again"))
	}
	return cmp.Or(err, jobbatch.StrayError(report.Strays))
}

func printCheck(w io.Writer, r *jobbatch.Report) {
	fmt.Fprintf(w, "%d of %d results stand, as of verdict %d.\n", r.Standing, r.Jobs, r.Verdict)
	for _, part := range []struct {
		count int
		text  string
	}{
		{r.Confirmed, "are confirmed by several providers"},
		{r.Single, "come from one provider"},
		{r.RanHere, "come from this machine"},
		{r.Failed, "of them did not exit with 0"},
		{r.Unsigned, "of them have no record to check, since an earlier release wrote them"},
	} {
		if part.count > 0 {
			fmt.Fprintf(w, "  %d %s\n", part.count, part.text)
		}
	}
	if r.Rerun > 0 {
		fmt.Fprintf(w, "%d jobs ran again here, and %d of those gave another result.\n", r.Rerun, r.Wrong)
	}
	if r.NotRun > 0 {
		fmt.Fprintf(w, "%d jobs have not run yet.\n", r.NotRun)
	}
	for _, p := range r.Problems[:min(len(r.Problems), shownProblems)] {
		fmt.Fprintf(w, "%s: %s\n", p.Entry, display.Printable(strings.ReplaceAll(p.Why, "\n", " ")))
	}
	if more := len(r.Problems) - shownProblems; more > 0 {
		fmt.Fprintf(w, "--json lists %d more.\n", more)
	}
	if r.SettledBy != 0 {
		fmt.Fprintf(w, "Auditors may still convict a provider. Check again after verdict %d.\n", r.SettledBy)
	}
}
