package providercmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
)

func newProviderAcceptLossCommand() *cobra.Command {
	var store providerStoreFlags
	cmd := &cobra.Command{
		Use:   "accept-loss [FOLDER...]",
		Short: "Tell the daemon that a missing disk is gone for good",
		Long: `The daemon cannot tell a disk that is lost from one that is not mounted. While its
store is not the one that it served before, or a hashed folder is absent, or a
copy is absent from a pool of disks, it is not ready and calls no such item missing.

Run this once the disk is really gone. The store then counts as the real one, and
loses its links into the absent folder. If several are absent, name each FOLDER
that is gone, or one above it: the others are left as they are. The daemon can
keep running, and reports those copies lost. No data is deleted.`,
		Example: `  auditmesh provider accept-loss --dir /srv/items
  auditmesh provider accept-loss /mnt/dead --dir /srv/items
  auditmesh provider accept-loss --bucket https://s3.example.org/items`,
		RunE: func(cmd *cobra.Command, gone []string) error {
			links, err := acceptLoss(cmd.Context(), &store, gone)
			if err != nil {
				return err
			}
			return display.Show(cmd, map[string]int{"links_removed": links}, func(w io.Writer) {
				fmt.Fprintf(w, "Removed %d links that led nowhere. What %s lacks now counts as lost.\n", links, cmp.Or(store.dir, store.bucket.URL))
			})
		},
	}
	store.add(cmd)
	return cmd
}

func acceptLoss(ctx context.Context, flags *providerStoreFlags, gone []string) (links int, err error) {
	if flags.bucket.URL == "" {
		folder, err := openExistingFolder(flags.dir)
		if err != nil {
			return 0, err
		}
		return folder.AcceptLoss(ctx, gone...)
	}
	if len(gone) > 0 {
		return 0, exit.UsageError(errors.New("a bucket links into no FOLDER"))
	}
	bucket, err := flags.openBucket(ctx)
	if err != nil {
		return 0, err
	}
	return 0, bucket.AcceptLoss(ctx)
}

// openExistingFolder opens a store, but does not make one at a mistyped path.
func openExistingFolder(dir string) (*folderstore.Folder, error) {
	if _, err := os.Stat(dir); err != nil {
		return nil, err
	}
	return folderstore.Open(dir)
}
