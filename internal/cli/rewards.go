package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/archive/reward"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/export"
)

type rewardsFlags struct {
	clientFlags
	budget   string
	from, to uint64
	csv      bool
}

func newRewardsCommand() *cobra.Command {
	f := new(rewardsFlags)
	cmd := &cobra.Command{
		Use:   "rewards",
		Short: "Split a budget among payees, by the verdicts of a range of epochs",
		Long: `Checks the certificate and table of every epoch in the range, and refuses the range
if any is missing. Each epoch gets an equal part of the budget. The decimals of
--budget set the smallest unit paid, and the amounts sum to the budget exactly.

Pay for an epoch in which a provider was unverified or disputed is settled by the
next verdict that verifies it, which may come after the range. Until then it is
held: run the command again later, and pay the difference. If it is retired or
emptied first, the last reports on it decide. Pay for jobs is also held while
the input of one is not served.`,
		Example: "  auditmesh rewards --budget 2500.00 --from 1 --to 720",
		Args:    cobra.NoArgs,
		RunE:    f.run,
	}
	cmd.Flags().StringVar(&f.budget, "budget", "", "`amount` to split, in any currency, such as 2500.00")
	cmd.Flags().Uint64Var(&f.from, "from", 0, "first `epoch` of the range")
	cmd.Flags().Uint64Var(&f.to, "to", 0, "last `epoch` of the range")
	cmd.Flags().BoolVar(&f.csv, "csv", false, "print CSV, in which the row with no payee is what nobody earned")
	for _, name := range []string{"budget", "from", "to"} {
		_ = cmd.MarkFlagRequired(name)
	}
	return f.add(cmd)
}

func (f *rewardsFlags) run(cmd *cobra.Command, _ []string) error {
	budget, err := reward.ParseAmount(f.budget)
	if err != nil {
		return usageError(err)
	}
	if f.from > f.to {
		return usageError(fmt.Errorf("--from %d is after --to %d", f.from, f.to))
	}
	c, err := f.open(cmd)
	if err != nil {
		return err
	}
	// A range that reaches into the future is refused before any long download.
	if _, err := c.At(cmd.Context(), client.Epoch(f.to)); err != nil {
		return gapAt(client.Epoch(f.to), err)
	}
	ledger, err := f.count(cmd.Context(), c)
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
	return show(cmd, payout, func(w io.Writer) {
		if f.csv {
			printPayoutCSV(w, payout)
			return
		}
		fmt.Fprintln(w, "AMOUNT\tPAYEE")
		for _, p := range payout.Payments {
			fmt.Fprintf(w, "%s\t%s\n", p.Amount, p.Payee)
		}
		fmt.Fprintf(w, "\nEpochs %d to %d: %s in all, of which nobody earned %s.\n", payout.From, payout.To, payout.Budget, payout.Unallocated)
	})
}

func printPayoutCSV(w io.Writer, payout *reward.Payout) {
	fmt.Fprint(w, "payee,amount\r\n")
	for _, p := range append(payout.Payments, reward.Payment{Amount: payout.Unallocated}) {
		fmt.Fprintf(w, "%s,%s\r\n", export.TextCell(p.Payee), p.Amount)
	}
}

// count adds up the range, and reads on for as long as any of its pay is held.
func (f *rewardsFlags) count(ctx context.Context, c *client.Client) (*reward.Ledger, error) {
	ledger := new(reward.Ledger)
	err := eachTable(ctx, c, client.Epoch(f.from), client.Epoch(f.to), func(charter *mesh.Charter, table *client.Table) error {
		f.options.Progress(fmt.Sprintf("epoch %d of %d to %d", table.Epoch, f.from, f.to))
		return ledger.Add(table.Epoch, charter, table.Providers, table.Held, table.JobPay, table.Unallocated)
	})
	if err != nil {
		return nil, err
	}
	if !ledger.Waiting() {
		return ledger, nil
	}
	latest, err := c.Latest(ctx)
	if err != nil {
		return nil, err
	}
	for epoch := client.Epoch(f.to) + 1; epoch <= latest.Epoch && ledger.Waiting(); epoch++ {
		f.options.Progress(fmt.Sprintf("epoch %d, to settle the pay that is held", epoch))
		charter, table, err := tableAt(ctx, c, epoch)
		if err != nil {
			return nil, err
		}
		ledger.Settle(charter, table.Providers, table.JobPay)
	}
	return ledger, nil
}

// tablesAhead is how many tables are fetched and checked at once.
const tablesAhead = 6

// eachTable calls use for each epoch of a range, in order, until the first error.
func eachTable(ctx context.Context, c *client.Client, from, to client.Epoch, use func(*mesh.Charter, *client.Table) error) error {
	fetches, ctx := errgroup.WithContext(ctx)
	fetches.SetLimit(tablesAhead)
	next := make(chan struct{}) // closed when all epochs before the next have been used
	close(next)
	epoch := from
	for ; epoch <= to && ctx.Err() == nil; epoch++ {
		epoch, turn, used := epoch, next, make(chan struct{})
		next = used
		fetches.Go(func() error {
			charter, table, err := tableAt(ctx, c, epoch)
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

func tableAt(ctx context.Context, c *client.Client, epoch client.Epoch) (*mesh.Charter, *client.Table, error) {
	v, err := c.At(ctx, epoch)
	if err != nil {
		return nil, nil, gapAt(epoch, err)
	}
	table, err := v.Table(ctx)
	if err != nil {
		return nil, nil, gapAt(epoch, err)
	}
	return v.Charter(), table, nil
}

func gapAt(epoch client.Epoch, cause error) error {
	return fmt.Errorf("%w: no verified verdict of epoch %d: %w", reward.ErrGap, epoch, cause)
}
