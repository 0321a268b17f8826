package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

func (f *archiveFlags) addCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "add RECORD...",
		Short:   "Admit auditors, providers and clients by their public records",
		Example: "  auditmesh archive add south.json attic.json",
		Args:    cobra.MinimumNArgs(1),
		RunE:    f.withRecords((*archive.Archive).Add),
	}
}

func (f *archiveFlags) updateCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "update RECORD...",
		Short:   "Re-key or re-address members, by new records under their old names",
		Long:    "Whoever sent a record takes over the member that it names, so confirm its fingerprint first.",
		Example: "  auditmesh archive update north.json",
		Args:    cobra.MinimumNArgs(1),
		RunE:    f.withRecords((*archive.Archive).Update),
	}
}

func (f *archiveFlags) withRecords(change func(*archive.Archive, ...archive.Record) error) func(*cobra.Command, []string) error {
	return f.changing(func(_ *cobra.Command, a *archive.Archive, paths []string) (outcome, error) {
		records, err := archive.LoadRecords(paths...)
		if err != nil {
			return outcome{}, err
		}
		return recordsOutcome(records), change(a, records...)
	})
}

func recordsOutcome(records []archive.Record) outcome {
	type line struct {
		Role        archive.Role `json:"role"`
		Name        string       `json:"name"`
		Fingerprint string       `json:"fingerprint"`
	}
	lines := make([]line, len(records))
	for i, r := range records {
		lines[i] = line{r.Role, r.Name, r.Fingerprint()}
	}
	return outcome{details: lines, text: func(w io.Writer) {
		for _, l := range lines {
			fmt.Fprintf(w, "%s\t%s\t%s\n", l.Role, l.Name, l.Fingerprint)
		}
	}}
}

func (f *archiveFlags) removeCommand() *cobra.Command {
	return &cobra.Command{
		Use:       "remove auditor|client NAME...",
		Short:     "Take auditors off the roster, or withdraw clients' authority",
		Example:   "  auditmesh archive remove auditor north\n  auditmesh archive remove client lab",
		Args:      cobra.MinimumNArgs(2),
		ValidArgs: []string{string(archive.RoleAuditor), string(archive.RoleClient)},
		RunE: f.simply(func(a *archive.Archive, args []string) error {
			role := archive.Role(args[0])
			if role != archive.RoleAuditor && role != archive.RoleClient {
				return usageError(fmt.Errorf("%q is neither auditor nor client; a provider leaves by 'archive retire'", role))
			}
			return a.Remove(role, args[1:]...)
		}),
	}
}

func (f *archiveFlags) editProviderCommand() *cobra.Command {
	var next catalog.Provider
	cmd := &cobra.Command{
		Use:     "edit-provider NAME",
		Short:   "Change a provider's address, payee, capacity or offer of jobs",
		Example: "  auditmesh archive edit-provider attic --url http://attic.example.net:7500",
		Args:    cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	flags.StringVar(&next.URL, "url", "", "new `URL`")
	flags.StringVar(&next.Payee, "payee", "", "new `account` for rewards")
	flags.Var((*byteCount)(&next.Capacity), "capacity", "space offered, such as 4TB; 0 for no limit")
	flags.BoolVar(&next.RunsJobs, "runs-jobs", false, "whether it runs jobs")
	cmd.MarkFlagsOneRequired("url", "payee", "capacity", "runs-jobs")
	cmd.RunE = f.simply(func(a *archive.Archive, args []string) error {
		return a.EditProvider(args[0], func(p *catalog.Provider) {
			for name, set := range map[string]func(){
				"url":       func() { p.URL = next.URL },
				"payee":     func() { p.Payee = next.Payee },
				"capacity":  func() { p.Capacity = next.Capacity },
				"runs-jobs": func() { p.RunsJobs = next.RunsJobs },
			} {
				if flags.Changed(name) {
					set()
				}
			}
		})
	})
	return cmd
}

func (f *archiveFlags) retireCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "retire PROVIDER",
		Short:   "Take a provider that holds nothing out of service",
		Example: "  auditmesh archive move attic --all && auditmesh archive retire attic",
		Args:    cobra.ExactArgs(1),
		RunE: f.simply(func(a *archive.Archive, args []string) error {
			return a.EditProvider(args[0], func(p *catalog.Provider) { p.Retired = true })
		}),
	}
}
