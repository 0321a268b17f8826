package archivecmd

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/export"
	"github.com/auditmesh/auditmesh/internal/score/reward"
)

type rewardsFlags struct {
	connect.Flags
	budget, provider string
	from, to         uint64
	csv              bool
}

// NewRewardsCommand returns the command 'auditmesh rewards'.
func NewRewardsCommand() *cobra.Command {
	f := new(rewardsFlags)
	cmd := &cobra.Command{
		Use:   "rewards",
		Short: "Split a budget among payees, by the verdicts of a range of epochs",
		Long: `Checks the certificate and table of every epoch in the range, and refuses the range
if any is missing. Each epoch gets an equal part of the budget. The decimals of
--budget set the smallest unit paid, and the amounts sum to the budget exactly.

Storage is paid for the slots that the auditors saw. The storage budget of the
other slots, as in a split, is spread over the range in proportion to what each
provider earned for storage. So give the whole period at once: its parts need not
add up to it. What a provider did not earn is paid to nobody.

Pay for jobs is held while the input of one is not served. Under rules 6 and
earlier, so was all pay of a provider that was unverified or disputed, until the
next verdict that verifies it. Run the command again later, and pay the difference.

A provider that the latest verdict shows as convicted by inspections gets nothing
for storage since it last passed one. After a pardon, run the command again.

With --provider it shows only that provider's part, and downloads about 1 kB of
proofs an epoch. Each amount is rounded down, so the full split may pay one
smallest unit more.`,
		Example: `  auditmesh rewards --budget 2500.00 --from 1 --to 720
  auditmesh rewards --budget 2500.00 --from 1 --to 720 --provider attic`,
		Args: cobra.NoArgs,
		RunE: f.run,
	}
	cmd.Flags().StringVar(&f.budget, "budget", "", "`amount` to split, in any currency, such as 2500.00")
	cmd.Flags().Uint64Var(&f.from, "from", 0, "first `epoch` of the range")
	cmd.Flags().Uint64Var(&f.to, "to", 0, "last `epoch` of the range")
	cmd.Flags().StringVar(&f.provider, "provider", "", "show only what the provider with this `name` or ID earned")
	cmd.Flags().BoolVar(&f.csv, "csv", false, "print CSV, in which the row with no payee is what is held or nobody earned")
	for _, name := range []string{"budget", "from", "to"} {
		_ = cmd.MarkFlagRequired(name)
	}
	return f.Add(cmd)
}

func (f *rewardsFlags) run(cmd *cobra.Command, _ []string) error {
	budget, err := reward.ParseAmount(f.budget)
	if err != nil {
		return exit.UsageError(err)
	}
	if f.from > f.to {
		return exit.UsageError(fmt.Errorf("--from %d is after --to %d", f.from, f.to))
	}
	c, err := f.Open(cmd)
	if err != nil {
		return err
	}
	// A range that reaches into the future is refused before any long download.
	last, err := c.At(cmd.Context(), client.Epoch(f.to))
	if err != nil {
		return gapAt(client.Epoch(f.to), err)
	}
	if f.provider != "" {
		return f.showEarnings(cmd, c, last, budget)
	}
	ledger, err := f.count(cmd.Context(), c, last)
	if err != nil {
		return err
	}
	payout, err := ledger.Split(budget)
	if err != nil {
		return err
	}
	if ledger.Waiting() {
		fmt.Fprintf(cmd.ErrOrStderr(), "warning: %s is held for providers that no later verdict has verified yet, or whose jobs await a re-run; run this again later, and pay the difference\n", payout.Held)
	}
	if ledger.SawNothing() {
		fmt.Fprintln(cmd.ErrOrStderr(), "warning: the auditors saw none of the slots of these epochs, so nothing shows who should get their storage budget; give a longer range")
	}
	return display.Show(cmd, payout, func(w io.Writer) {
		if f.csv {
			printPaymentsCSV(w, append(payout.Payments, reward.Payment{Amount: payout.Unallocated}))
			return
		}
		printPayments(w, payout.Payments)
		fmt.Fprintf(w, "\nEpochs %d to %d: %s in all, of which ", payout.From, payout.To, payout.Budget)
		if ledger.Waiting() {
			fmt.Fprintf(w, "%s is held and ", payout.Held)
		}
		fmt.Fprintf(w, "nobody earned %s.\n", payout.Unearned())
		printSpread(w, payout.Spread)
		printWithheld(w, payout.Withheld)
	})
}

// showEarnings looks the provider up in the last verdict of the range.
func (f *rewardsFlags) showEarnings(cmd *cobra.Command, c *client.Client, last *client.Verdict, budget reward.Amount) error {
	row, err := connect.FindProvider(cmd.Context(), last, f.provider)
	if err != nil {
		return connect.AsAnswer(err)
	}
	earnings, err := c.Earnings(cmd.Context(), row.ID, client.Epoch(f.from), last.Epoch)
	if err != nil {
		return err
	}
	slip := reward.SlipOf(earnings, budget)
	if earnings.Held > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "warning: a further %s is held until a later verdict verifies the provider, or its jobs are re-run; run this again later\n", slip.Held)
	}
	return display.Show(cmd, slip, func(w io.Writer) {
		if f.csv {
			printPaymentsCSV(w, slip.Payments)
			return
		}
		printPayments(w, slip.Payments)
		fmt.Fprintf(w, "\nThat is what %s earned in epochs %d to %d, of %s in all.\n", row.Name, slip.From, slip.To, slip.Budget)
		printSpread(w, slip.Spread)
		printWithheld(w, slip.Withheld)
	})
}

func printSpread(w io.Writer, spread reward.Amount) {
	if !spread.IsZero() {
		fmt.Fprintf(w, "Of the payments, %s is for slots that the auditors did not see, and goes by the bytes held then and by what those earned in the others.\n", spread)
	}
}

func printWithheld(w io.Writer, withheld reward.Amount) {
	if !withheld.IsZero() {
		fmt.Fprintf(w, "%s is withheld for failed inspections. After a pardon the same range pays it.\n", withheld)
	}
}

func printPayments(w io.Writer, payments []reward.Payment) {
	fmt.Fprintln(w, "AMOUNT\tPAYEE")
	for _, p := range payments {
		fmt.Fprintf(w, "%s\t%s\n", p.Amount, p.Payee)
	}
}

func printPaymentsCSV(w io.Writer, payments []reward.Payment) {
	fmt.Fprint(w, "payee,amount\r\n")
	for _, p := range payments {
		fmt.Fprintf(w, "%s,%s\r\n", export.TextCell(p.Payee), p.Amount)
	}
}

// count adds up the range, and reads on for as long as any of its pay is held.
func (f *rewardsFlags) count(ctx context.Context, c *client.Client, last *client.Verdict) (*reward.Ledger, error) {
	latest, err := c.Latest(ctx)
	if err != nil {
		return nil, err
	}
	table := new(client.Table)
	if _, err := readTable(ctx, c, latest.Epoch, table, nil); err != nil {
		return nil, err
	}
	ledger := &reward.Ledger{Convictions: reward.ConvictionsIn(table.Providers...)}
	err = eachTable(ctx, c, client.Epoch(f.from), last.Epoch, tablesAhead(last.ProviderCount), func(charter *mesh.Charter, table *client.Table) error {
		f.Options.Progress(fmt.Sprintf("epoch %d of %d to %d", table.Epoch, f.from, f.to))
		return ledger.Add(epochOf(charter, table))
	})
	if err != nil {
		return nil, err
	}
	for epoch := client.Epoch(f.to) + 1; epoch <= latest.Epoch && ledger.Waiting(); epoch++ {
		f.Options.Progress(fmt.Sprintf("epoch %d, to settle the pay that is held", epoch))
		charter, err := readTable(ctx, c, epoch, table, nil)
		if err != nil {
			return nil, err
		}
		ledger.Settle(epochOf(charter, table))
	}
	return ledger, nil
}

func epochOf(charter *mesh.Charter, t *client.Table) *reward.Epoch {
	return &reward.Epoch{
		Number: t.Epoch, Charter: charter, Rows: t.Providers, Unallocated: t.Unallocated,
		Held: t.Held, JobPay: t.JobPay, Seen: t.Seen, Earned: t.Earned, FormerPayees: t.FormerPayees,
	}
}

// tablesAhead returns how many tables to fetch and check at once. Each takes about 500 bytes of memory a provider.
func tablesAhead(providers int) int {
	const least, most, rows = 2, 8, 500_000
	return min(max(rows/(providers+1), least), most)
}

// eachTable calls use for each epoch of a range, in order, until the first error.
func eachTable(ctx context.Context, c *client.Client, from, to client.Epoch, ahead int, use func(*mesh.Charter, *client.Table) error) error {
	payees, err := c.Payees(ctx)
	if err != nil {
		return err
	}
	fetches, ctx := errgroup.WithContext(ctx)
	fetches.SetLimit(ahead)
	spare := make(chan *client.Table, ahead)
	for range ahead {
		spare <- new(client.Table)
	}
	next := make(chan struct{}) // closed when all epochs before the next have been used
	close(next)
	epoch := from
	for ; epoch <= to && ctx.Err() == nil; epoch++ {
		epoch, turn, used := epoch, next, make(chan struct{})
		next = used
		fetches.Go(func() error {
			table := <-spare
			defer func() { spare <- table }()
			charter, err := readTable(ctx, c, epoch, table, payees)
			select {
			case <-turn:
			case <-ctx.Done():
				return ctx.Err()
			}
			if err == nil {
				err = use(charter, table)
			}
			if err == nil {
				close(used)
			}
			return err
		})
	}
	if err := fetches.Wait(); err != nil || epoch > to {
		return err
	}
	return context.Cause(ctx)
}

// readTable overwrites a table with that of an epoch, and returns the epoch's charter.
// Unless payees is nil, it replaces those that a stolen key had named.
func readTable(ctx context.Context, c *client.Client, epoch client.Epoch, table *client.Table, payees *client.Payees) (*mesh.Charter, error) {
	v, err := c.At(ctx, epoch)
	if err == nil {
		err = v.ReadTable(ctx, table)
	}
	if err != nil {
		return nil, gapAt(epoch, err)
	}
	if payees != nil {
		err = payees.Correct(ctx, v, table)
	}
	return v.Charter(), err
}

func gapAt(epoch client.Epoch, cause error) error {
	return fmt.Errorf("%w: no verified verdict of epoch %d: %w", reward.ErrGap, epoch, cause)
}
