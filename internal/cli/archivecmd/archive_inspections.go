package archivecmd

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive/inspector"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func (f *archiveFlags) inspectionsCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "inspections [PROVIDER]",
		Short: "Show what the service's inspections have found",
		Long: `Lists the providers that are on trial, stopped, convicted or paid less, or shows one
provider's latest tests. It reads what 'repair --follow' has saved in this folder.`,
		Example: "  auditmesh archive inspections\n  auditmesh archive inspections attic",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			a, err := f.open(cmd)
			if err != nil {
				return err
			}
			notes, err := inspector.ReadNotes(a)
			if err != nil {
				return err
			}
			if notes.Saved.IsZero() {
				cmd.PrintErrln("warning: no service has inspected from this folder, so this shows only what the catalog has; run 'auditmesh repair --follow'")
			}
			if len(args) == 1 {
				p, err := a.Provider(args[0])
				if err != nil {
					return err
				}
				report := notes.Report(&p)
				return display.Show(cmd, report, func(w io.Writer) { printInspected(w, report) })
			}
			reports := []inspector.Report{}
			for _, p := range a.Version.Providers() {
				if report := notes.Report(&p); !p.Retired || report.State == inspector.Convicted {
					reports = append(reports, report)
				}
			}
			return display.Show(cmd, map[string]any{"saved": notes.Saved, "providers": reports}, func(w io.Writer) { printInspections(w, notes.Saved, reports) })
		},
	}
}

func printInspections(w io.Writer, saved time.Time, reports []inspector.Report) {
	all := len(reports)
	reports = slices.DeleteFunc(reports, func(r inspector.Report) bool { return r.Why == "" })
	if len(reports) > 0 {
		fmt.Fprintln(w, "PROVIDER\tSTATE\tWHY")
	}
	for _, r := range reports {
		fmt.Fprintf(w, "%s\t%s\t%s\n", r.Name, r.State, r.Why)
	}
	if !saved.IsZero() {
		fmt.Fprintf(w, "%v ago the service had nothing against %d of %d providers.\n", display.RoundAge(time.Since(saved)), all-len(reports), all)
	}
}

func printInspected(w io.Writer, r inspector.Report) {
	fmt.Fprintf(w, "%s is %s. %s\n", r.Name, r.State, r.Why)
	fmt.Fprintln(w, "\nQUESTION\tTOWARDS A PENALTY\tLAST PASSED")
	for _, q := range r.Questions {
		fmt.Fprintf(w, "%s\t%d%%\tepoch %d\n", q.Question, q.Percent, q.LastPassed)
	}
	if len(r.Tests) > 0 {
		fmt.Fprintln(w)
		printTests(w, r.Tests)
	}
}

func printTests(w io.Writer, tests []inspector.Seen) {
	fmt.Fprintln(w, "TIME\tTEST\tOUTCOME\tDETAIL")
	for _, t := range tests {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", t.Time.Format(time.DateTime), t.Test, t.Outcome, display.Printable(t.Detail))
	}
}

func (f *archiveFlags) inspectCommand() *cobra.Command {
	reach := new(connect.ArchiveFlags)
	cmd := &cobra.Command{
		Use:   "inspect PROVIDER [ITEM]",
		Short: "Test one provider now",
		Long: `Runs each test once, on random copies or on that of the item or shard with the given
ID, and exits with 3 if one fails. That takes up to two minutes, and the
other holders of one item pause for 20 seconds. One round proves little, so it leads
to no penalty. After a failure the service in this folder tests the provider sooner.`,
		Example: "  auditmesh archive inspect attic",
		Args:    cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			var item *mesh.ItemID
			if len(args) == 2 {
				item = new(mesh.ItemID)
				if err := item.UnmarshalText([]byte(args[1])); err != nil {
					return exit.UsageError(err)
				}
			}
			a, err := f.open(cmd)
			if err != nil {
				return err
			}
			p, err := a.Provider(args[0])
			if err != nil {
				return err
			}
			h, err := watchVerdicts(cmd, reach, a).latest()
			if err != nil {
				return err
			}
			fetcher, err := reach.Fetcher(a)
			if err != nil {
				return err
			}
			tests, err := inspector.Once(cmd.Context(), a, place.WithOwnKnowledge(a, h), fetcher, p.ID, item)
			if err == nil {
				err = display.Show(cmd, map[string]any{"provider": p.Name, "tests": tests}, func(w io.Writer) { printTests(w, tests) })
			}
			if err == nil && slices.ContainsFunc(tests, func(t inspector.Seen) bool { return t.Failed }) {
				err = exit.NegativeError(fmt.Errorf("%s has failed a test", p.Name))
			}
			return err
		},
	}
	reach.Add(cmd)
	return cmd
}
