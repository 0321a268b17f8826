package archivecmd

import (
	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/option"
)

func (f *archiveFlags) exportCommand() *cobra.Command {
	var stale bool
	var reach connect.ArchiveFlags
	cmd := &cobra.Command{
		Use:   "export",
		Short: "Print every copy in the catalog as an inventory in CSV, or JSON Lines with --json",
		Long: `It first brings the folder's names up to date, since an archive that starts again
needs both the inventory and those. It fails if it cannot.`,
		Example: "  auditmesh archive export > inventory.csv",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			a, err := f.open(cmd)
			if err != nil {
				return err
			}
			fetcher, err := reach.Fetcher(a)
			if err != nil {
				return err
			}
			if err := RefuseStale(cmd, a, checkCurrent(cmd, a, true), stale); err != nil {
				return err
			}
			if err := RefuseStale(cmd, a, names.CatchUpAndMend(cmd.Context(), a, fetcher), stale); err != nil {
				return err
			}
			return a.ExportInventory(cmd.OutOrStdout(), display.WantsJSON(cmd))
		},
	}
	cmd.Flags().BoolVar(&stale, "stale", false, "print what the folder knows, even if the mesh has newer changes or names")
	option.WordListVar(cmd.Flags(), &reach.Allow, "allow", "loopback or private `network` of providers, for names that the folder lacks")
	return cmd
}
