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
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func (f *verdictFlags) checksCommand() *cobra.Command {
	var item client.ItemID
	var epochs uint16
	var fetchCatalog bool
	cmd := &cobra.Command{
		Use:   "checks ID",
		Short: "Show when auditors last read each copy of an item",
		Long: `Show when auditors last read each copy or shard of an item, and what they met. Each read is one
auditor's signed word. This downloads the inputs of each epoch that it searches, and
the catalog. A large catalog is downloaded only with --fetch-catalog.`,
		Example: "  auditmesh show checks $(b3sum --no-names report.pdf)",
		Args:    connect.ItemArg(0, &item, cobra.ExactArgs(1)),
	}
	cmd.RunE = f.WithVerdict(func(cmd *cobra.Command, v *client.Verdict, _ []string) error {
		if epochs == 0 {
			return exit.UsageError(errors.New("--epochs must be at least 1"))
		}
		copies, err := v.LastChecks(cmd.Context(), item, int(epochs), fetchCatalog)
		if err != nil {
			return err
		}
		if len(copies) > 0 && copies[0].NeedsCatalog {
			return errors.New("this needs the catalog, which has about 16 bytes for each copy in the mesh; add --fetch-catalog to download it once")
		}
		return display.Show(cmd, map[string]any{"epoch": v.Epoch, "copies": copies}, func(w io.Writer) { printChecks(w, copies) })
	})
	cmd.Flags().Uint16Var(&epochs, "epochs", 8, "how many epochs to search")
	cmd.Flags().BoolVar(&fetchCatalog, "fetch-catalog", false, "download the catalog even if it has over a million copies")
	f.AddCatalogFlag(cmd)
	return cmd
}

func printChecks(w io.Writer, copies []*client.CheckedCopy) {
	fmt.Fprintln(w, "PROVIDER\tCOPY\tLAST READ\tBY AUDITOR\tOUTCOME\tPASSED IN THAT EPOCH")
	for _, c := range copies {
		fmt.Fprintf(w, "%s\t%s\t", c.Holder.Provider.Name, c.Holder.Status)
		if len(c.Checks) == 0 {
			fmt.Fprintf(w, "not in epoch %d or later\t-\t-\t-\n", c.SearchedFrom)
			continue
		}
		passed := 0
		for _, check := range c.Checks {
			if check.Outcome == mesh.Pass {
				passed++
			}
		}
		last := c.Checks[len(c.Checks)-1]
		fmt.Fprintf(w, "%s, epoch %d\t%d\t%s\t%d of %d\n", last.Moment.Format(time.RFC3339), last.Epoch, last.Auditor, last.Outcome, passed, len(c.Checks))
	}
}
