package archivecmd

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/enroll"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/option"
)

func (f *archiveFlags) policyCommand() *cobra.Command {
	next := settings.DefaultPolicy()
	cmd := &cobra.Command{
		Use:   "policy",
		Short: "Show or set which requests of providers the service grants",
		Long:  "It changes only what its command line gives. The policy is in the signed catalog, so a running service follows it at once.",
		Example: `  auditmesh archive policy --reception http://join.example.org:7800
  auditmesh archive policy --relays r1.example.org:7700,r2.example.net:7700 --per-network 4`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.StringVar(&next.Reception, "reception", "", "public `URL` of 'auditmesh reception'")
	option.WordListVar(flags, &next.Relays, "relays", "`host:port` of every relay to suggest to providers")
	flags.Uint32Var(&next.PerPayee, "per-payee", next.PerPayee, "most providers with one payee")
	flags.Uint32Var(&next.PerNetwork, "per-network", next.PerNetwork, "most providers in one /24 network")
	flags.Var((*model.Duration)(&next.LongestAbsence), "longest-absence", "longest absence that a provider may announce")
	flags.Var((*model.Duration)(&next.GiveUp), "give-up", "how long a copy may go unserved before it is released, once others cover it")
	flags.BoolVar(&next.ApproveJoins, "approve-joins", false, "make each newcomer wait for 'archive approve'")
	flags.BoolVar(&next.ApprovePayees, "approve-payees", false, "make each change of payee wait for 'archive approve'")
	setters := map[string]func(*settings.Policy){
		"reception":       func(p *settings.Policy) { p.Reception = next.Reception },
		"relays":          func(p *settings.Policy) { p.Relays = next.Relays },
		"per-payee":       func(p *settings.Policy) { p.PerPayee = next.PerPayee },
		"per-network":     func(p *settings.Policy) { p.PerNetwork = next.PerNetwork },
		"longest-absence": func(p *settings.Policy) { p.LongestAbsence = next.LongestAbsence },
		"give-up":         func(p *settings.Policy) { p.GiveUp = next.GiveUp },
		"approve-joins":   func(p *settings.Policy) { p.ApproveJoins = next.ApproveJoins },
		"approve-payees":  func(p *settings.Policy) { p.ApprovePayees = next.ApprovePayees },
	}
	for name := range setters {
		cobra.CheckErr(flags.SetAnnotation(name, option.NoSetting, nil))
	}
	set := f.changing(func(_ *cobra.Command, a *archive.Archive, _ []string) (outcome, error) {
		var policy settings.Policy
		err := enroll.SetPolicy(a, func(p *settings.Policy) {
			for _, set := range setters {
				set(p)
			}
			policy = *p
		})
		return outcome{details: policy, text: func(w io.Writer) { printPolicy(w, policy) }}, err
	})
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		maps.DeleteFunc(setters, func(name string, _ func(*settings.Policy)) bool { return !flags.Changed(name) })
		if len(setters) > 0 {
			return set(cmd, args)
		}
		return f.showPolicy(cmd)
	}
	return cmd
}

func (f *archiveFlags) showPolicy(cmd *cobra.Command) error {
	a, err := f.open(cmd)
	if err == nil {
		err = a.HoldNewest()
	}
	if err != nil {
		return err
	}
	policy, err := settings.ReadPolicy(a.Version)
	if err != nil {
		return err
	}
	return display.Show(cmd, policy, func(w io.Writer) { printPolicy(w, policy) })
}

func printPolicy(w io.Writer, p settings.Policy) {
	fmt.Fprintf(w, "reception\t%s\nrelays\t%s\n", cmp.Or(p.Reception, "none"), cmp.Or(strings.Join(p.Relays, ","), "none"))
	fmt.Fprintf(w, "per-payee\t%d\nper-network\t%d\nlongest-absence\t%s\n", p.PerPayee, p.PerNetwork, model.Duration(p.LongestAbsence))
	fmt.Fprintf(w, "give-up\t%s\n", model.Duration(p.GiveUp))
	fmt.Fprintf(w, "approve-joins\t%t\napprove-payees\t%t\n", p.ApproveJoins, p.ApprovePayees)
}

func (f *archiveFlags) requestsCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "requests",
		Short:   "List the requests that wait for approval",
		Example: "  auditmesh archive requests",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return f.showApprovals(cmd) },
	}
}

func (f *archiveFlags) approveCommand() *cobra.Command {
	var decline bool
	cmd := &cobra.Command{
		Use:     "approve CODE...",
		Short:   "Approve or decline requests that wait",
		Long:    "Run it in the service's folder. It takes effect when the provider repeats its request, within five minutes.",
		Example: "  auditmesh archive approve 3f1c09aa5be2d741",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, codes []string) error {
			a, err := f.open(cmd)
			if err != nil {
				return err
			}
			decision := enroll.Approved
			if decline {
				decision = enroll.Declined
			}
			if err := enroll.Approve(a, decision, codes...); err != nil {
				return err
			}
			return f.showApprovals(cmd)
		},
	}
	cmd.Flags().BoolVar(&decline, "decline", false, "refuse them instead")
	return cmd
}

func (f *archiveFlags) showApprovals(cmd *cobra.Command) error {
	a, err := f.open(cmd)
	if err != nil {
		return err
	}
	list := enroll.ReadApprovals(a)
	return display.Show(cmd, list, func(w io.Writer) {
		fmt.Fprintln(w, "CODE\tSTATE\tASKS\tNAME\tPAYEE\tCAPACITY\tINVITATION\tNETWORK")
		for _, code := range slices.Sorted(maps.Keys(list)) {
			r, asks := list[code], "new payee"
			if r.Joins {
				asks = "to join"
			}
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%q\t%s\t%d\t%s\n", code, r.Decision, asks, r.Name, r.Payee, humanize.Bytes(r.Capacity), r.Invitation, r.Network)
		}
	})
}
