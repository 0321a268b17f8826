package providercmd

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive/inventory"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/streams"
	"github.com/auditmesh/auditmesh/internal/provider/selfcheck"
)

type providerCheckFlags struct {
	mesh            connect.Flags
	name, inventory string
	config          selfcheck.Config
	// report tells auditors of a finding. It is nil unless the provider was read at its listed address.
	report func(context.Context, selfcheck.Finding) error
}

func newProviderCheckCommand() *cobra.Command {
	var f providerCheckFlags
	cmd := &cobra.Command{
		Use:   "check [NAME]",
		Short: "Test a provider from outside, before the auditors do",
		Long: `Reads a provider's items as an auditor would, and lists those that are missing,
damaged, slow or unanswered. Nothing is scored. Run it from another network, so
that it also tests your firewall and your link.

Given a NAME, the address and the items come from the mesh's catalog, and
auditors are told of missing and damaged items, so that they get repaired. Before
joining a mesh, give --url instead, with --inventory if you hold items. With no
item to read, it tests that the provider answers. Exits with 3 on any finding.`,
		Example: `  auditmesh provider check north --genesis genesis.json
  auditmesh provider check --url http://north.example.org:7500 --inventory inventory.csv --full`,
		Args: cobra.MaximumNArgs(1),
		RunE: f.check,
	}
	f.mesh.Add(cmd)
	f.mesh.AddCatalogFlag(cmd)
	flags := cmd.Flags()
	flags.StringVar(&f.config.Source.URL, "url", "", "the provider's `address`, in place of the catalog's")
	flags.BoolVar(&f.config.Source.Stock, "stock", false, "--url is a plain web server or bucket")
	flags.StringVar(&f.inventory, "inventory", "", "`file` that lists the items, in place of the catalog")
	flags.BoolVar(&f.config.Full, "full", false, "read every byte (default: each item's end and one random range)")
	flags.DurationVar(&f.config.Slow, "slow", fetch.DefaultTimeout/2, "report right answers that take longer")
	flags.IntVar(&f.config.Workers, "workers", 4, "items read at once")
	return cmd
}

func (f *providerCheckFlags) check(cmd *cobra.Command, args []string) error {
	if len(args) > 0 {
		f.name = args[0]
	}
	reads, items := fetch.Config{OnlyIPv4: true}, f.inventoryItems
	if f.config.Source.URL != "" {
		reads.Allow = fetch.Anywhere // the user typed it
	}
	if f.name == "" && f.inventory == "" && f.config.Source.URL != "" {
		items = func(context.Context, func(selfcheck.Listed) error) error { return nil }
	} else if f.config.Source.URL == "" || f.inventory == "" {
		placed, err := f.lookUp(cmd, &reads)
		if err != nil {
			return err
		}
		if f.inventory == "" {
			items = placed
		}
	}
	progress := display.SlowProgress(cmd)
	f.config.Fetcher = fetch.New(reads)
	f.config.Progress = func(n uint64) { progress(fmt.Sprint(n, " items checked")) }
	report, err := selfcheck.Run(cmd.Context(), f.config, items)
	if err != nil {
		return err
	}
	if err := display.Show(cmd, report, func(w io.Writer) { printCheckReport(w, report) }); err != nil {
		return err
	}
	if report.Unreachable != "" {
		return exit.NegativeError(errors.New("auditors cannot reach this provider"))
	} else if len(report.Findings) == 0 {
		return nil
	}
	f.reportDamage(cmd, report.Findings)
	err = fmt.Errorf("%d of %d items have problems", len(report.Findings), report.Checked)
	if cmd.Flag("url").Changed && !f.config.Source.Stock && !report.GaveUp && uint64(len(report.Findings)) == report.Checked {
		err = fmt.Errorf("%w; a web server with no daemon needs --stock", err)
	}
	return exit.NegativeError(err)
}

// reportDamage tells auditors of the missing and damaged items, until they take no more.
func (f *providerCheckFlags) reportDamage(cmd *cobra.Command, findings []selfcheck.Finding) {
	for _, found := range findings {
		if f.report == nil || found.Problem != "missing" && found.Problem != "damaged" {
			continue
		}
		if err := f.report(cmd.Context(), found); err != nil {
			cmd.PrintErrln("not all of the damage could be reported to auditors:", err)
			return
		}
	}
}

// lookUp takes from the mesh what the flags left open, and returns the items
// that the provider must hold by now.
func (f *providerCheckFlags) lookUp(cmd *cobra.Command, reads *fetch.Config) (selfcheck.Listing, error) {
	if f.name == "" {
		return nil, exit.UsageError(errors.New("give the provider's NAME, or --url"))
	}
	c, err := f.mesh.Open(cmd)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	v, err := f.mesh.Choose(cmd, c)
	if err != nil {
		return nil, err
	}
	row, err := v.ProviderNamed(cmd.Context(), f.name)
	if err != nil {
		return nil, connect.AsAnswer(err)
	}
	reads.Timeout = v.Charter().Params.AnswerTime()
	if f.config.Source.URL == "" {
		f.config.Source, reads.Allow = fetch.Source{URL: row.URL, Stock: row.Stock, Key: row.Key}, c.Allowed()
		f.report = func(ctx context.Context, found selfcheck.Finding) error {
			return v.ReportDamage(ctx, row.ID, found.ID, found.Offset)
		}
	}
	return func(ctx context.Context, visit func(selfcheck.Listed) error) error {
		return v.Placements(ctx, row.ID, func(p client.Placement) error {
			if p.Due > v.Epoch+2 { // still being copied in the next epoch to be audited
				return nil
			}
			return visit(selfcheck.Listed{ID: p.Item, Size: p.Size})
		})
	}, nil
}

func (f *providerCheckFlags) inventoryItems(ctx context.Context, visit func(selfcheck.Listed) error) error {
	file, err := streams.OpenInput(ctx, f.inventory)
	if err != nil {
		return err
	}
	defer file.Close()
	var stopped error // kept apart, or Read would blame the line
	matched := false
	err = inventory.Read(file, func(row inventory.Row) error {
		if stopped == nil && (f.name == "" || row.Provider == "" || row.Provider == f.name) {
			matched = true
			stopped = visit(selfcheck.Listed{ID: row.ID, Size: row.Size})
		}
		return nil
	})
	if err == nil && !matched && f.name != "" {
		return fmt.Errorf("%s has no row for a provider named %q", f.inventory, f.name)
	}
	return errors.Join(err, stopped)
}

func printCheckReport(w io.Writer, report selfcheck.Report) {
	for _, finding := range report.Findings {
		fmt.Fprintf(w, "%s\t%v\t%s\n", finding.Problem, finding.ID, display.Printable(finding.Detail))
	}
	switch {
	case report.Unreachable != "":
		fmt.Fprintf(w, "unreachable\t%s\n", display.Printable(report.Unreachable))
	case report.GaveUp:
		fmt.Fprintln(w, "Stopped early: the provider does not answer.")
	case report.Checked == 0:
		fmt.Fprintln(w, "The provider answers. There is no item to read.")
	case len(report.Findings) == 0:
		fmt.Fprintf(w, "No problems in %d items.\n", report.Checked)
	}
}
