package clientcmd

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
)

// news is the newest bulletin, as commands show it beside the latest verdict.
type news struct {
	Bulletin   *client.Bulletin `json:"bulletin,omitempty"`
	NoBulletin string           `json:"no_bulletin,omitempty"` // why there is none
}

// news returns the bulletin's entries for some providers, or all if none is given.
// It is empty for a verdict that was chosen by its epoch.
func (f *verdictFlags) news(cmd *cobra.Command, v *client.Verdict, providers ...client.ProviderID) news {
	if f.Epoch != 0 {
		return news{}
	}
	b, err := v.Bulletin(cmd.Context(), providers...)
	if err != nil {
		return news{NoBulletin: err.Error()}
	}
	return news{Bulletin: b}
}

// summary describes the bulletin in one line.
func (n news) summary() string {
	b := n.Bulletin
	switch {
	case b == nil:
		return "none is available, so clients route by the verdict alone"
	case b.Stale:
		return fmt.Sprintf("of %s, STALE, so clients route by the verdict alone", b.Time.Format(time.RFC3339))
	}
	return fmt.Sprintf("of %s, signed by %d auditors, lists %d of the providers", b.Time.Format(time.RFC3339), b.Signers, b.Listed)
}

var reasonTexts = map[client.Reason]string{
	client.Down:      "is SUSPENDED, because it does not answer. Clients try it last.",
	client.Flaky:     "is SUSPENDED, because it drops part of its reads. Clients try it last.",
	client.Answering: "answers again. Clients try it before other failed providers.",
}

// print says what a fresh bulletin has on the providers.
func (n news) print(w io.Writer, providers []client.Provider) {
	if n == (news{}) {
		return
	}
	fmt.Fprintf(w, "\nBulletin: %s.\n", n.summary())
	for _, p := range providers {
		if reason := n.Bulletin.Reason(p.ID); reason.Listed() && !n.Bulletin.Stale {
			fmt.Fprintf(w, "%s %s\n", p.Name, reasonTexts[reason])
		}
	}
}

// providersIn returns the providers that an answer is about.
func providersIn(a *client.Answer) (rows []client.Provider) {
	if a.Provider != nil && a.Report == nil {
		rows = append(rows, *a.Provider)
	}
	if a.Item != nil {
		for _, h := range a.Item.Holders {
			rows = append(rows, h.Provider)
		}
		rows = append(rows, shardHolders(a.Item.Stripes...)...)
	}
	if a.Stripe != nil {
		rows = append(rows, shardHolders(a.Stripe)...)
	}
	seen := map[client.ProviderID]bool{}
	return slices.DeleteFunc(rows, func(p client.Provider) bool {
		again := seen[p.ID]
		seen[p.ID] = true
		return again
	})
}

// newsOn is news for the given providers, and is empty if there are none.
func (f *verdictFlags) newsOn(cmd *cobra.Command, v *client.Verdict, rows []client.Provider) news {
	if len(rows) == 0 {
		return news{}
	}
	ids := make([]client.ProviderID, len(rows))
	for i, p := range rows {
		ids[i] = p.ID
	}
	return f.news(cmd, v, ids...)
}

func (f *verdictFlags) bulletinCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "bulletin",
		Short: "List the providers that are suspended now, and why",
		Long: `Fetch and check the newest bulletin, in which a quorum of auditors lists the
providers that have stopped answering since the latest verdict.

The exit code is 3 if it is stale.`,
		Example: "  auditmesh show bulletin --json",
		Args:    cobra.NoArgs,
		RunE:    f.showBulletin,
	}
}

func (f *verdictFlags) showBulletin(cmd *cobra.Command, _ []string) error {
	if f.Epoch != 0 {
		return exit.UsageError(errors.New("--epoch does not apply: only the newest bulletin is kept"))
	}
	c, err := f.Open(cmd)
	if err != nil {
		return err
	}
	b, err := c.Bulletin(cmd.Context())
	if err != nil {
		return err
	}
	var rows []client.Provider
	if len(b.Entries) > 0 && !display.WantsJSON(cmd) {
		if rows, err = latestProviders(cmd, c); err != nil {
			return err
		}
	}
	err = display.Show(cmd, b, func(w io.Writer) {
		fmt.Fprintf(w, "Bulletin %s.\nID\tPROVIDER\tREASON\n", news{Bulletin: b}.summary())
		for _, e := range b.Entries {
			name := "-" // no verdict has it yet
			if int(e.Provider) < len(rows) {
				name = rows[e.Provider].Name
			}
			fmt.Fprintf(w, "%d\t%s\t%s\n", e.Provider, name, e.Reason)
		}
	})
	if err == nil && b.Stale {
		err = exit.NegativeError(errors.New("the newest bulletin is stale"))
	}
	return err
}

// latestProviders returns the rows of the latest verdict, or none before the first.
func latestProviders(cmd *cobra.Command, c *client.Client) ([]client.Provider, error) {
	v, err := c.Latest(cmd.Context())
	if errors.Is(err, client.ErrNoVerdict) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	table, err := v.Table(cmd.Context())
	if err != nil {
		return nil, err
	}
	return table.Providers, nil
}

// warnOfRouting says if a read or job had no fresh bulletin.
func warnOfRouting(cmd *cobra.Command, r client.Routing) {
	if r.Bulletin == nil {
		cmd.PrintErrln("note: routed by the verdict alone, with no fresh bulletin; 'auditmesh show bulletin' says why")
	}
}
