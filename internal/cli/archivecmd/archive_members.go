package archivecmd

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"strings"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/enroll"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/option"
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
		Use:   "update RECORD...",
		Short: "Re-key or re-address members, by new records under their old names",
		Long: `Whoever sent a record takes over the member that it names, so confirm its
fingerprint first. A payee, capacity or offer of jobs that the record does not
state stays as it is. Every field that changes is printed.`,
		Example: "  auditmesh archive update north.json",
		Args:    cobra.MinimumNArgs(1),
		RunE:    f.withRecords((*archive.Archive).Update),
	}
}

func (f *archiveFlags) withRecords(change func(*archive.Archive, ...archive.Record) error) func(*cobra.Command, []string) error {
	return f.changing(func(cmd *cobra.Command, a *archive.Archive, paths []string) (outcome, error) {
		records, err := loadInputRecords(a, paths)
		if err != nil {
			return outcome{}, err
		}
		return changeMembers(cmd, a, records, func() error { return change(a, records...) })
	})
}

// loadInputRecords reads records' files, and notes them as the command's input.
func loadInputRecords(a *archive.Archive, paths []string) ([]archive.Record, error) {
	records, err := archive.LoadRecords(paths...)
	if err != nil {
		return nil, err
	}
	return records, json.NewEncoder(a.NewInput()).Encode(records)
}

// changeMembers runs change, and reports what it did to the members that the records name.
func changeMembers(cmd *cobra.Command, a *archive.Archive, records []archive.Record, change func() error) (outcome, error) {
	if err := archive.CheckProviderNames(cmd.Context(), net.DefaultResolver, records); err != nil {
		return outcome{}, err
	}
	if err := a.Begin(); err != nil { // so that no other command's change is reported as this one's
		return outcome{}, err
	}
	before := a.Members()
	err := change()
	lines, after := memberLines(records), a.Members()
	for i, r := range records {
		lines[i].Changes = after.Since(before, r.Role, r.Name)
	}
	if err == nil {
		warnOfPrivateAddresses(cmd, records)
	}
	return membersOutcome(lines), err
}

type memberLine struct {
	Role        archive.Role         `json:"role"`
	Name        string               `json:"name"`
	Fingerprint string               `json:"fingerprint,omitempty"`
	Changes     []archive.Difference `json:"changes,omitempty"`
}

func memberLines(records []archive.Record) []memberLine {
	lines := make([]memberLine, len(records))
	for i, r := range records {
		lines[i] = memberLine{Role: r.Role, Name: r.Name}
		if r.Version > 0 { // it came from a file
			lines[i].Fingerprint = r.Fingerprint()
		}
	}
	return lines
}

func membersOutcome(lines []memberLine) outcome {
	return outcome{details: lines, text: func(w io.Writer) {
		for _, l := range lines {
			fmt.Fprintf(w, "%s\t%s\t%s\n", l.Role, l.Name, l.Fingerprint)
			for _, d := range l.Changes {
				fmt.Fprintf(w, "  %s: %s -> %s\n", d.Field, display.Printable(d.From), display.Printable(d.To))
			}
		}
	}}
}

// warnOfPrivateAddresses names the providers that only a mesh on the same private network can use.
func warnOfPrivateAddresses(cmd *cobra.Command, records []archive.Record) {
	var private []string
	for _, r := range records {
		if r.Role == archive.RoleProvider && archive.IsPrivateURL(r.URL) {
			private = append(private, fmt.Sprintf("%s (%s)", r.Name, r.URL))
		}
	}
	if len(private) == 0 {
		return
	}
	if more := len(private) - problemsShown; more > 0 {
		private = append(private[:problemsShown], fmt.Sprintf("and %d more", more))
	}
	cmd.PrintErrf("warning: providers with private addresses fail, unless auditors and clients share their network and give --allow: %s\n", strings.Join(private, ", "))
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
				return exit.UsageError(fmt.Errorf("%q is neither auditor nor client; a provider leaves by 'archive retire'", role))
			}
			return a.Remove(role, args[1:]...)
		}),
	}
}

func (f *archiveFlags) editProviderCommand() *cobra.Command {
	var next catalog.Provider
	cmd := &cobra.Command{
		Use:     "edit-provider NAME",
		Short:   "Change a provider's address, payee, capacity, offer of jobs or rate of trials",
		Example: "  auditmesh archive edit-provider attic --url http://attic.example.net:7500",
		Args:    cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	flags.StringVar(&next.URL, "url", "", "new `URL`")
	flags.StringVar(&next.Payee, "payee", "", "new `account` for rewards")
	flags.Var((*option.ByteCount)(&next.Capacity), "capacity", "space offered, such as 4TB; 0 for no limit")
	flags.BoolVar(&next.RunsJobs, "runs-jobs", false, "whether it runs jobs")
	trialRate := flags.Uint32("trial-rate", 0, "most trial `reads` a second that its line has room for, from 3; 0 undoes that; a lower rate that its daemon asks for still holds")
	cobra.CheckErr(flags.SetAnnotation("trial-rate", option.NoSetting, nil))
	cmd.MarkFlagsOneRequired("url", "payee", "capacity", "runs-jobs", "trial-rate")
	for _, name := range []string{"url", "payee", "capacity", "runs-jobs"} {
		cmd.MarkFlagsMutuallyExclusive(name, "trial-rate")
		cobra.CheckErr(flags.SetAnnotation(name, option.NoSetting, nil))
	}
	cmd.RunE = f.changing(func(cmd *cobra.Command, a *archive.Archive, args []string) (outcome, error) {
		if flags.Changed("trial-rate") {
			return outcome{}, enroll.SetTrialRate(a, args[0], *trialRate)
		}
		edit := func(p *catalog.Provider) {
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
		}
		named := []archive.Record{{Role: archive.RoleProvider, Name: args[0], URL: next.URL}}
		return changeMembers(cmd, a, named, func() error { return a.EditProvider(args[0], edit) })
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
			return enroll.Retire(a, args[0])
		}),
	}
}
