package archivecmd

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/enroll"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
)

// An invitation admits so many providers unless --uses says otherwise.
const personalUses, openUses = 4, 100

func (f *archiveFlags) inviteCommand() *cobra.Command {
	var terms settings.Invitation
	lasts := model.Duration(30 * 24 * time.Hour)
	cmd := &cobra.Command{
		Use:   "invite",
		Short: "Issue an invitation with which providers join by themselves",
		Long: `Prints an invitation for 'auditmesh provider join'. Whoever has it can join, and it
is not shown again. It is personal unless you give --open: all who join with it
count as one owner, and never get two copies of an item.`,
		Example: "  auditmesh archive invite\n  auditmesh archive invite --open --uses 500 --expires 90d",
		Args:    cobra.NoArgs,
	}
	cmd.Flags().BoolVar(&terms.Open, "open", false, "make it for strangers, as for a web page")
	cmd.Flags().Uint32Var(&terms.Uses, "uses", 0, fmt.Sprintf("how many providers may join with it (default: %d, or %d with --open)", personalUses, openUses))
	cmd.Flags().Var(&lasts, "expires", "how long it can be used")
	cmd.RunE = f.changing(func(cmd *cobra.Command, a *archive.Archive, _ []string) (outcome, error) {
		if lasts <= 0 || cmd.Flags().Changed("uses") && terms.Uses == 0 {
			return outcome{}, exit.UsageError(errors.New("--uses and --expires must be positive"))
		}
		if terms.Open {
			terms.Uses = cmp.Or(terms.Uses, openUses)
		}
		terms.Uses, terms.Expires = cmp.Or(terms.Uses, personalUses), a.Now().Add(time.Duration(lasts))
		inv, number, err := enroll.Invite(a, terms)
		if err != nil {
			return outcome{}, err
		}
		return outcome{details: map[string]any{"number": number, "invitation": inv.Text()}, text: func(w io.Writer) {
			fmt.Fprintf(w, "Invitation %d is %s, for up to %d providers until %s:\n\n%s\n\n", number, kindOfInvitation(terms), terms.Uses, terms.Expires.Format(time.DateOnly), inv.Text())
		}}, nil
	})
	return cmd
}

func kindOfInvitation(inv settings.Invitation) string {
	if inv.Open {
		return "open"
	}
	return "personal"
}

func (f *archiveFlags) invitationsCommand() *cobra.Command {
	const namesShown = 4
	return &cobra.Command{
		Use:     "invitations",
		Short:   "List the invitations, and who has joined with each",
		Example: "  auditmesh archive invitations",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			a, err := f.open(cmd)
			if err == nil {
				err = a.HoldNewest()
			}
			if err != nil {
				return err
			}
			list, err := enroll.ListInvitations(a.Version, a.Now())
			if err != nil {
				return err
			}
			return display.Show(cmd, list, func(w io.Writer) {
				fmt.Fprintln(w, "NUMBER\tKIND\tUSED\tSTATE\tPROVIDERS")
				for _, inv := range list {
					names := strings.Join(inv.Providers[:min(len(inv.Providers), namesShown)], ", ")
					if len(inv.Providers) > namesShown {
						names += ", ..."
					}
					state := cmp.Or(inv.Closed, "valid until "+inv.Expires.Format(time.DateOnly))
					fmt.Fprintf(w, "%d\t%s\t%d of %d\t%s\t%s\n", inv.Number, kindOfInvitation(inv.Invitation), len(inv.Providers), inv.Uses, state, names)
				}
			})
		},
	}
}

func (f *archiveFlags) revokeCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "revoke NUMBER...",
		Short:   "Stop invitations from admitting more providers",
		Example: "  auditmesh archive revoke 3",
		Args:    cobra.MinimumNArgs(1),
		RunE: f.simply(func(a *archive.Archive, args []string) error {
			var numbers []uint32
			for _, arg := range args {
				number, err := strconv.ParseUint(arg, 10, 32)
				if err != nil {
					return exit.UsageError(errors.New("give the invitation's number, which 'archive invitations' shows"))
				}
				numbers = append(numbers, uint32(number))
			}
			return enroll.Revoke(a, numbers...)
		}),
	}
}
