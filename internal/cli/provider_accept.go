package cli

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/provider"
)

func newProviderAcceptLossCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "accept-loss",
		Short: "Tell the daemon that a missing disk is gone for good",
		Long: `The daemon cannot tell a disk that is lost from one that is not mounted. While its
store is empty, or links lead into a folder that is missing or empty, it is not
ready and calls no such item missing.

Run this once the disk is really gone, with all others mounted. The store then
counts as the real one, and loses its links that lead nowhere. The daemon can
keep running, and reports those copies lost. No data is deleted.`,
		Example: "  auditmesh provider accept-loss --dir /srv/items",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			store, err := openExistingFolder(dir)
			if err != nil {
				return err
			}
			links, err := store.AcceptLoss()
			if err != nil {
				return err
			}
			return show(cmd, map[string]int{"links_removed": links}, func(w io.Writer) {
				fmt.Fprintf(w, "Removed %d links that led nowhere. What %s lacks now counts as lost.\n", links, dir)
			})
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "`folder` that holds the store")
	_ = cmd.MarkFlagRequired("dir")
	return cmd
}

// openExistingFolder opens a store, but does not make one at a mistyped path.
func openExistingFolder(dir string) (*provider.Folder, error) {
	if _, err := os.Stat(dir); err != nil {
		return nil, err
	}
	return provider.OpenFolder(dir)
}
