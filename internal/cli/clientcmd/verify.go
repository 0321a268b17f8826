package clientcmd

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
)

// NewVerifyCommand returns the command 'auditmesh verify'.
func NewVerifyCommand() *cobra.Command {
	var f connect.Flags
	cmd := &cobra.Command{
		Use:   "verify",
		Short: "Recompute a verdict from its published inputs, and compare roots",
		Long: `Check an epoch as an outsider: download its input set, check every signature in
it, compute the verdict, and compare the root with the one that the auditors
signed. The catalog is downloaded the first time, and then only its changes.

The exit code is 3 if the roots differ.`,
		Example: `  auditmesh verify
  auditmesh verify --epoch 12 --server https://mirror.example.org --only`,
		Args: cobra.NoArgs,
		RunE: f.WithVerdict(func(cmd *cobra.Command, v *client.Verdict, _ []string) error {
			result, err := v.Verify(cmd.Context())
			if result == nil {
				return err
			}
			return errors.Join(err, display.Show(cmd, result, func(w io.Writer) {
				printSummary(w, result.Summary)
				fmt.Fprintf(w, "inputs\t%d observations in %d batches, %d forks; every signature holds\n", result.Observations, result.Batches, result.Forks)
				fmt.Fprintf(w, "recomputed\t%s\n", result.Recomputed)
				if result.Match {
					fmt.Fprintln(w, "The roots match.")
				} else {
					fmt.Fprintf(w, "THE ROOTS DIFFER, in: %s.\n", display.Printable(strings.Join(result.Differences, ", ")))
				}
			}))
		}),
	}
	f.AddCatalogFlag(cmd)
	return f.AddWithEpoch(cmd)
}
