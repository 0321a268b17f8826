package archivecmd

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/archive/reread"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

type repairFlags struct {
	archive   archiveFlags
	copies    copyFlags
	policy    health.Policy
	following bool
	metrics   string
	care      careFlags
	workers   []string

	inspectEvery  time.Duration
	noInspections bool
	rereadEvery   model.Duration
}

// NewRepairCommand returns the command 'auditmesh repair'.
func NewRepairCommand() *cobra.Command {
	f := new(repairFlags)
	cmd := &cobra.Command{
		Use:   "repair",
		Short: "Copy the items that have too few good copies, and update the catalog",
		Long: `A copy is gone if the latest verdict confirms it lost, or if its provider has failed
for several epochs in a row. The fewer good copies an item has, the sooner it gets
another. A provider that has room and does not fail fetches it from the other holders.
A lost copy is released once others cover it. An absent provider's copies stay listed
for three weeks, and count again if it returns. The command also finishes moves, and
trims extra copies where room is short. It is safe to interrupt and to repeat.

A stripe is rebuilt once a third of its spare shards are lost, or have been away for 72
epochs, and at once if it has hardly any to spare. This machine, or a --worker, then
reads it and uploads the missing shards.
The command also releases the copies of converted files, and repacks stripes that are
short, or of which a quarter is dropped.

With --follow it is the archive's service, and does all this by itself. It also inspects
the providers; see 'auditmesh archive inspections'. Other commands
can change the archive meanwhile. Given --genesis and the key, it takes over on a machine
that has no archive folder. With --dry-run it needs no key, and only keeps --metrics.`,
		Example: "  auditmesh repair status\n  auditmesh repair --dry-run\n  auditmesh repair --max-bytes 500GB\n  auditmesh repair --follow --metrics 127.0.0.1:7602",
		Args:    cobra.MatchAll(cobra.NoArgs, f.check),
		RunE: f.copies.copying(&f.archive, func(cmd *cobra.Command, a *archive.Archive, _ []string) (*place.Copied, error) {
			watch := f.watch(cmd, a)
			h, err := watch.latest()
			if err != nil {
				return nil, err
			}
			if f.copies.Verdict, f.copies.ReportDamage = watch.latestOrLate, watch.reportDamage; !f.copies.TrimAll {
				f.copies.MayRead = place.ReadAllowance()
			}
			return f.repair(cmd.Context(), a, h)
		}),
	}
	once := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if f.following {
			return f.follow(cmd)
		}
		return once(cmd, args)
	}
	cmd.Flags().BoolVar(&f.following, "follow", false, "keep running as the archive's service; --max-bytes is then for each verdict")
	cmd.Flags().StringVar(&f.metrics, "metrics", "", "`address` for /metrics, with --follow (default: off)")
	f.care.add(cmd)
	cmd.Flags().StringSliceVar(&f.workers, "worker", nil, "`URL` of a 'repair work' that rebuilds stripes; may be repeated (default: this machine does)")
	cmd.Flags().DurationVar(&f.inspectEvery, "inspect-every", 0, "mean `time` between two inspections of a provider, with --follow (default: 8m for hourly epochs)")
	cmd.Flags().BoolVar(&f.noInspections, "no-inspections", false, "do not inspect providers, so that one which borrows its copies or refuses downloads stays paid")
	f.rereadEvery = model.Duration(reread.DefaultCycle)
	cmd.Flags().Var(&f.rereadEvery, "reread-every", "with --follow, read the copies at stock servers and unscrubbed buckets whole once in this time; 0 turns that off")
	f.archive.add(cmd.PersistentFlags())
	f.copies.add(cmd)
	cmd.PersistentFlags().IntVar(&f.policy.Copies, "copies", 0, copiesHelp)
	cmd.PersistentFlags().Uint32Var(&f.policy.Patience, "patience", 0, fmt.Sprintf(
		"`epochs` in a row that a provider must fail before its copies are replaced (default: %d, or %d while an item has three others)", health.DefaultPatience, health.DefaultLongPatience))
	cmd.Flags().BoolVar(&f.copies.TrimAll, "trim", false, "release every extra copy, even where there is room for it, and repack every stripe that has dropped bytes")
	cmd.AddCommand(f.statusCommand(), f.riskCommand(), workCommand(), &cobra.Command{
		Use:     "list",
		Short:   "List the items with too few good copies and the stripes to rebuild, worst first",
		Long:    "Exits with 3 if there are any.",
		Example: "  auditmesh repair list --copies 3",
		Args:    cobra.MatchAll(cobra.NoArgs, f.check),
		RunE:    f.list,
	})
	return cmd
}

func (f *repairFlags) check(cmd *cobra.Command, _ []string) error {
	if f.policy.Patience == 0 && cmd.Flags().Changed("patience") || f.policy.Copies < 0 || f.policy.Copies > plan.MaxCopies {
		return fmt.Errorf("--patience must be 1 or more, and --copies at most %d", plan.MaxCopies)
	}
	if every := time.Duration(f.rereadEvery); every > 0 && every < 10*time.Second {
		return errors.New("--reread-every must be 0, or 10s or more")
	}
	return cmp.Or(f.care.check(f.following), f.checkWorkers())
}

func (f *repairFlags) watch(cmd *cobra.Command, a *archive.Archive) *verdictWatch {
	w := watchVerdicts(cmd, &f.copies.mesh, a)
	w.patience = cmp.Or(f.policy.Patience, health.DefaultPatience)
	return w
}

// judge opens the archive, and judges its copies by the latest verdict and bulletin.
// With orLate, it judges by the catalog alone if no verdict can be fetched.
func (f *repairFlags) judge(cmd *cobra.Command, orLate bool) (*archive.Archive, *health.Judge, error) {
	a, err := f.archive.open(cmd)
	if err != nil {
		return nil, nil, err
	}
	state, err := f.watch(cmd, a).latest()
	if err != nil && orLate && !errors.Is(err, deliver.ErrStale) && cmd.Context().Err() == nil && a.Genesis != nil && deliver.VerdictIsDue(a) {
		cmd.PrintErrf("warning: %v\n", err)
		state = &health.Health{Epoch: a.Epoch(), Late: true}
	} else if err != nil {
		return nil, nil, err
	}
	policy, err := place.PolicyToJudge(a, f.policy)
	return a, place.WithOwnKnowledge(a, state).Judge(policy), err
}

func (f *repairFlags) list(cmd *cobra.Command, _ []string) error {
	a, judge, err := f.judge(cmd, false)
	if err != nil {
		return err
	}
	state := judge.Health
	needs, err := health.RepairList(a.Version, state, judge.Policy)
	if err != nil {
		return err
	}
	storage, err := place.StorageOf(a, judge)
	if err != nil {
		return err
	}
	stripes, err := statusOfStripes(storage)
	if err != nil {
		return err
	}
	result, short := map[string]any{"epoch": state.Epoch, "items": needs}, archive.Listing[health.StripeNeed]{}
	if stripes != nil {
		for _, need := range stripes.Needs {
			short.Add(need)
		}
		result["stripes"] = short
	}
	err = display.Show(cmd, result, func(w io.Writer) {
		defer printStripeNeeds(w, short, a.Version.Providers())
		if len(needs) > 0 {
			fmt.Fprintln(w, "ITEM\tSIZE\tGOOD\tMISSING\tWHY")
		} else if short.Count == 0 {
			fmt.Fprintf(w, "By the verdict of epoch %d, nothing needs repair.\n", state.Epoch)
		}
		for _, need := range needs {
			fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%s\n", need.Item.ID, humanize.IBytes(need.Item.Size), need.Good, need.Missing, whyShort(need, a.Version.Providers()))
		}
	})
	if err == nil && len(needs) > 0 {
		err = exit.NegativeError(fmt.Errorf("by the verdict of epoch %d, %d items need repair", state.Epoch, len(needs)))
	} else if err == nil && short.Count > 0 {
		err = exit.NegativeError(fmt.Errorf("by the verdict of epoch %d, %d stripes need rebuilding, or have no shard to spare", state.Epoch, short.Count))
	}
	return err
}

func whyShort(need health.Need, providers []catalog.Provider) string {
	var why []string
	say := func(ids []mesh.ProviderID, what string) {
		for _, id := range ids {
			why = append(why, providers[id].Name+what)
		}
	}
	say(need.Lost, " lost it")
	say(need.Failed, " keeps failing")
	say(need.Lapsed, " is not being audited, or its whole reads are overdue")
	if len(why) < need.Missing {
		why = append(why, "too few were placed")
	}
	return strings.Join(why, "; ")
}
