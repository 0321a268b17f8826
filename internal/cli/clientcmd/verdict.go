package clientcmd

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
)

// verdictFlags are the flags of the commands that print a verdict, or a part of one.
type verdictFlags struct{ connect.Flags }

// NewVerdictCommand returns the command 'auditmesh verdict'.
func NewVerdictCommand() *cobra.Command {
	var f verdictFlags
	var follow, wait bool
	cmd := &cobra.Command{
		Use:   "verdict",
		Short: "Fetch and check the latest verdict, and say how old it is",
		Long: `Fetch the latest verdict, check its certificate from the genesis, and record its
epoch, so that no later command accepts an older one.

The exit code is 3 if the next verdict is late, or if this one is thin: it
verifies under half of the providers, as when the auditors were split.`,
		Example: `  auditmesh verdict --genesis genesis.json
  auditmesh verdict --follow --json
  auditmesh verdict --server https://mirror.example.org --only`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := f.Open(cmd)
			if err != nil {
				return err
			}
			if follow || wait {
				return f.followVerdicts(cmd, c, follow)
			}
			v, err := f.Choose(cmd, c)
			if routed, ok := errors.AsType[*client.UnconfirmedRouteError](err); ok {
				if err = showRouted(cmd, routed); err == nil && routed.Overdue {
					err = overdueAfter(routed.Epoch)
				}
				return err
			} else if err != nil {
				return err
			}
			return f.answerVerdict(cmd, v, f.Epoch == 0 && v.Late())
		},
	}
	cmd.Flags().BoolVar(&follow, "follow", false, "keep running, and print each new verdict as it comes")
	cmd.Flags().BoolVar(&wait, "wait", false, "wait for a verdict newer than the present one")
	f.AddWithEpoch(cmd).MarkFlagsMutuallyExclusive("follow", "wait", "epoch")
	return cmd
}

// answerVerdict prints a verdict, and makes its being late the exit code.
func (f *verdictFlags) answerVerdict(cmd *cobra.Command, v *client.Verdict, late bool) error {
	if err := f.showVerdict(cmd, v, late); err != nil || !late {
		return err
	}
	if !v.Overdue() {
		return exit.NegativeError(fmt.Errorf("the verdict of epoch %d verifies under half of the providers; see 'auditmesh show coverage'", v.Epoch))
	}
	return overdueAfter(v.Epoch)
}

func overdueAfter(e client.Epoch) error {
	return exit.NegativeError(fmt.Errorf("the verdict after epoch %d is late", e))
}

func (f *verdictFlags) followVerdicts(cmd *cobra.Command, c *client.Client, follow bool) error {
	var seen client.Epoch
	v, err := c.Latest(cmd.Context())
	if routed, ok := errors.AsType[*client.UnconfirmedRouteError](err); ok && follow {
		if err := showRouted(cmd, routed); err != nil { // and again if a server confirms it
			return err
		}
		seen = routed.Epoch - 1
	} else if err != nil {
		fmt.Fprintf(cmd.ErrOrStderr(), "waiting, because %v\n", err)
	} else {
		seen = v.Epoch
	}
	for {
		if follow && v != nil {
			connect.WarnIfStale(cmd, v)
			if err := f.showVerdict(cmd, v, v.Late()); err != nil {
				return err
			}
		}
		v, err = c.Next(cmd.Context(), seen)
		switch {
		case follow && cmd.Context().Err() != nil:
			return nil
		case err != nil:
			return err
		case !follow:
			return f.answerVerdict(cmd, v, v.Late())
		}
		seen = v.Epoch
	}
}

type verdictView struct {
	client.Summary
	AgeSeconds float64 `json:"age_s"`
	Late       bool    `json:"late"`
	Confirmed  bool    `json:"confirmed"`
	news
}

// showRouted shows the newest verdict that the state folder knows of, when that has only routed a read.
func showRouted(cmd *cobra.Command, routed *client.UnconfirmedRouteError) error {
	cmd.PrintErrf("warning: %v\n", routed)
	age := time.Since(routed.Cutoff)
	view := verdictView{Summary: routed.Summary, AgeSeconds: age.Round(time.Millisecond).Seconds(), Late: routed.Overdue}
	return display.Show(cmd, view, func(w io.Writer) {
		printSummary(w, routed.Summary)
		printAge(w, age, routed.Overdue)
	})
}

func printAge(w io.Writer, age time.Duration, overdue bool) {
	fmt.Fprintf(w, "age\t%v%s\n", display.RoundAge(age), map[bool]string{true: " (the next is LATE)"}[overdue])
}

func (f *verdictFlags) showVerdict(cmd *cobra.Command, v *client.Verdict, late bool) error {
	view := verdictView{v.Summary, v.Age().Round(time.Millisecond).Seconds(), late, v.Unconfirmed == nil, f.news(cmd, v)}
	return display.Show(cmd, view, func(w io.Writer) {
		printSummary(w, v.Summary)
		printAge(w, v.Age(), late && v.Overdue())
		if f.Epoch == 0 {
			fmt.Fprintf(w, "bulletin\t%s\n", view.summary())
		}
	})
}

func printSummary(w io.Writer, s client.Summary) {
	fmt.Fprintf(w, "epoch\t%d\nroot\t%s\nsigned by\t%d of %d auditors\nproviders\t%d\ncutoff\t%s\n",
		s.Epoch, s.Root, s.Signers, s.RosterSize, s.ProviderCount, s.Cutoff.Format(time.RFC3339))
	if s.Thin {
		fmt.Fprintln(w, "coverage\tTHIN: under half of the providers are verified")
	}
}
