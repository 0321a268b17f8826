package providercmd

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/cli/display"
)

func newProviderHideUploadsCommand() *cobra.Command {
	var dir string
	var undo bool
	cmd := &cobra.Command{
		Use:   "hide-uploads",
		Short: "Let the copies that an earlier release stored be pruned",
		Long: `Earlier releases stored uploads where a web server finds them. The daemon serves
those copies, but never deletes them, since it cannot see whether a web server
serves them for another mesh.

If none does, run this once. It moves them to where uploads go now, inside the
same folder. No data is copied, and a daemon of this release can keep running.

--undo moves all uploads back, so that a web server or an earlier release can
serve them. Stop the daemon first.`,
		Example: "  auditmesh provider hide-uploads --dir /srv/items",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			folder, err := openExistingFolder(dir)
			if err != nil {
				return err
			}
			move := folder.HideUploads
			if undo {
				move = folder.ExposeUploads
			}
			moved, err := move(cmd.Context())
			if err != nil {
				return fmt.Errorf("after moving %d copies: %w", moved, err)
			}
			return display.Show(cmd, map[string]int{"moved": moved}, func(w io.Writer) { fmt.Fprintf(w, "Moved %d copies.\n", moved) })
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "`folder` that holds the store")
	cmd.Flags().BoolVar(&undo, "undo", false, "move all uploads to where a web server finds them")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	return cmd
}
