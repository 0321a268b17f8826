package archivecmd

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/status"
	"github.com/auditmesh/auditmesh/internal/archive/takedown"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/format/withdrawal"
)

// A withdrawing is one run of 'archive withdraw'.
type withdrawing struct {
	purge
	reason            string
	recursive, dryRun bool
	allTwins          bool
	plan              *takedown.Plan
}

func (f *archiveFlags) withdrawCommand() *cobra.Command {
	w := &withdrawing{purge: purge{nameKeeper: &nameKeeper{archive: f}, finish: "run the command again, or 'auditmesh repair'"}}
	cmd := w.add(&cobra.Command{
		Use:   "withdraw PATH|ID... --reason TEXT",
		Short: "Take files down for good, with the root key",
		Long: `It takes all the bytes that a path has ever had, and every other file with those bytes.
Nothing brings them back, so look at --dry-run first. The catalog keeps a public
record of their IDs, the date and the reason, which 'archive withdrawals' lists.

Gateways and daemons stop serving them at the next verdict, and import refuses them.
Their stripes are repacked at once, and the old ones go once the new are read back.

The exit code is 3 if an old stripe is still listed, if some names cannot be searched,
if a stock server or a daemon that follows no verdicts may still serve a copy, or if the
takedown waits behind a change of the roster that no verdict has adopted yet.
Repeat the command to finish it; 'repair' and the service do so too.`,
		Example: `  auditmesh archive withdraw /data/study/patients.csv --dry-run
  auditmesh archive withdraw /data/study/patients.csv --reason "consent revoked, case 2027-14"`,
		Args: cobra.MinimumNArgs(1),
		PreRunE: func(*cobra.Command, []string) error {
			if err := withdrawal.CheckReason(w.reason); err != nil && !w.dryRun {
				return exit.UsageError(fmt.Errorf("--reason: %w", err))
			}
			return nil
		},
		RunE: f.changing(w.prevail),
	})
	cmd.Flags().StringVar(&w.reason, "reason", "", "why, for the record that anyone can read")
	cmd.Flags().BoolVarP(&w.recursive, "recursive", "r", false, "take all that has ever been under a path")
	cmd.Flags().BoolVar(&w.allTwins, "all-twins", false, "also take other files whose present bytes are only an earlier version of PATH")
	cmd.Flags().BoolVar(&w.dryRun, "dry-run", false, "only list the files that would go")
	return cmd
}

// prevail repeats the work until the record stands. A race does that only for this run's own changes, and one that was killed may have signed the record.
func (w *withdrawing) prevail(cmd *cobra.Command, a *archive.Archive, args []string) (out outcome, err error) {
	for recorded, tries := false, 0; !recorded && tries < maxRaces; tries++ {
		if out, err = w.racing(w.run)(cmd, a, args); err != nil || w.dryRun {
			return out, err
		}
		if recorded, err = takedown.IsRecorded(a, w.plan.IDs()); err != nil {
			return out, err
		}
	}
	delivered := out.delivery != nil && out.undelivered == nil
	_ = names.CheckWithdrawals(a, delivered) // the report has its error
	if delivered {
		if err := w.checkNotHeldUp(a); err != nil {
			out.shortfall, out.forReaders = errors.Join(out.shortfall, err), false
		}
	}
	return out, nil
}

// checkNotHeldUp fails, with exit code 3, while no verdict has adopted a new roster, or verdicts leave out another change to the charter, since all later changes wait for it.
func (w *withdrawing) checkNotHeldUp(a *archive.Archive) error {
	waiting, err := status.WaitingCharter(a, w.copies.Verdict())
	if waiting == 0 {
		return err
	}
	return exit.NegativeError(fmt.Errorf("verdicts have not adopted change %d, and no later takedown takes effect until they do; run the command again after the next verdict, and if it still waits, 'auditmesh status %s' says for what",
		waiting, a.Version.Charter().Roster[0].URL))
}

func (w *withdrawing) run(cmd *cobra.Command, a *archive.Archive, args []string) (out outcome, err error) {
	if w.plan == nil { // after a lost race it takes no more than it has set out to
		if w.plan, err = takedown.FindWith(a, names.NewOpener(cmd.Context(), a, groupKeys(a, connect.MemberFlag{})), w.recursive, args...); err != nil {
			return out, err
		}
	}
	a.Reason, out = w.reason, outcome{details: w.plan, text: w.print, forReaders: true}
	if w.dryRun {
		return out, w.plan.AskHolders(cmd.Context(), a, w.copies.Fetcher)
	}
	if err := w.plan.Carry(cmd.Context(), a, w.reason, w.allTwins); err != nil {
		return out, err
	}
	w.afterwards = func(cmd *cobra.Command, a *archive.Archive) error {
		out, err := w.run(cmd, a, args)
		return errors.Join(err, out.shortfall)
	}
	out.shortfall = errors.Join(w.shortfall(w.store(cmd, a)), w.purge.run(cmd, a, w.plan.Items...))
	out.shortfall = errors.Join(out.shortfall, w.plan.AskHolders(cmd.Context(), a, w.copies.Fetcher))
	for _, left := range []struct {
		count int
		text  string
	}{
		{w.plan.Unsearched.Count, "%d folders may still have the same bytes; run the command again once their names can be read"},
		{len(w.plan.Stock), "stock servers go on serving %d copies, until their operators delete the files"},
		{len(w.plan.Deaf), "daemons that follow no verdicts go on serving %d copies, until their operators restart them with --genesis or delete the files"},
		{len(w.plan.Unasked), "%d daemons do not answer, and may follow no verdicts; run the command again once they are back or retired"},
	} {
		if left.count > 0 {
			out.shortfall = errors.Join(out.shortfall, exit.NegativeError(fmt.Errorf(left.text, left.count)))
		}
	}
	return out, nil
}

func (w *withdrawing) print(to io.Writer) {
	each, sum := "withdrew", "Withdrew"
	if w.dryRun {
		each, sum = "would withdraw", "Would withdraw"
	}
	printFirst(to, w.plan.Files, func(f names.File) string { return each + " " + describeFile(f.Line()) })
	printProblems(to, "could not search", w.plan.Unsearched)
	for _, c := range w.plan.Stock { // all of them, since the catalog will no longer say
		fmt.Fprintf(to, "stock server %q has %s\n", c.Provider, c.Item)
	}
	for _, c := range w.plan.Deaf {
		fmt.Fprintf(to, "daemon %q follows no verdicts, and has %s\n", c.Provider, c.Item)
	}
	for _, name := range w.plan.Unasked {
		fmt.Fprintf(to, "daemon %q could not be asked; if it follows no verdicts it will serve its copies, so run this again once it is back\n", name)
	}
	fmt.Fprintf(to, "%s %d items, with %d names.\n", sum, len(w.plan.Items), w.plan.Files.Count)
	w.purge.print(to)
}

func (f *archiveFlags) withdrawalsCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "withdrawals",
		Short:   "List the items that the root has taken down, with dates and reasons",
		Example: "  auditmesh archive withdrawals --json",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			a, err := f.open(cmd)
			if err != nil {
				return err
			}
			defer a.Close()
			if err := checkCurrent(cmd, a, false); err != nil {
				return err
			}
			notices := []withdrawal.Notice{}
			if err := withdrawal.Each(a.Version, func(_ uint64, n withdrawal.Notice) error { notices = append(notices, n); return nil }); err != nil {
				return err
			}
			return display.Show(cmd, notices, func(w io.Writer) {
				for _, n := range notices {
					for _, id := range n.Items {
						fmt.Fprintf(w, "%s  %s  %s\n", n.Time.Format(time.RFC3339), id, display.Printable(n.Reason))
					}
				}
			})
		},
	}
}
