package clientcmd

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
)

// NewExplainCommand returns the command 'auditmesh explain'.
func NewExplainCommand() *cobra.Command {
	var f verdictFlags
	var item client.ItemID
	var search uint16
	var fetchCatalog bool
	cmd := &cobra.Command{
		Use:   "explain PROVIDER [ITEM]",
		Short: "Say in plain words why a provider, or its copy of an item, passed or failed",
		Long: `Say how many auditors saw what of a provider and when, and how near it is to the
line. With an item, also say when that copy was last checked, which needs
the catalog. A large one is downloaded only with --fetch-catalog.`,
		Example: `  auditmesh explain north-shelf
  auditmesh explain north-shelf $ID --epoch 12 --evidence why.json`,
		Args: connect.ItemArg(1, &item, cobra.RangeArgs(1, 2)),
	}
	evidence := addEvidenceFlag(cmd)
	cmd.RunE = f.WithVerdict(func(cmd *cobra.Command, v *client.Verdict, args []string) error {
		p, err := connect.FindProvider(cmd.Context(), v, args[0])
		if err != nil {
			return err
		}
		subject := client.Subject{Provider: p.ID, SearchEpochs: int(search), FetchCatalog: fetchCatalog}
		if len(args) == 2 {
			subject.Item = &item
		}
		x, err := v.Explain(cmd.Context(), subject)
		if err != nil {
			return err
		}
		if err := saveEvidence(cmd, *evidence, func() ([]byte, error) { return v.ProveExplanation(cmd.Context(), subject) }); err != nil {
			return err
		}
		view := struct {
			*client.Explanation
			news
		}{x, f.news(cmd, v, p.ID)}
		return display.Show(cmd, view, func(w io.Writer) {
			x.WriteText(w)
			view.print(w, []client.Provider{*p})
		})
	})
	cmd.Flags().Uint16Var(&search, "epochs", 8, "how many epochs to search for the item's last check; 0 needs no catalog")
	cmd.Flags().BoolVar(&fetchCatalog, "fetch-catalog", false, "download the catalog for that search even if it has over a million copies")
	f.AddCatalogFlag(cmd)
	return f.AddWithEpoch(cmd)
}
