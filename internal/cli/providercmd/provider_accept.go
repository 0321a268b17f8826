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
		Short: "Tell the daemon that its store's disk is gone for good",
		Long: `The daemon cannot tell a disk that is lost from one that is not mounted. While its
store is not the one that it served before, it is not ready, fails its challenges
and takes no uploads.

Run this once the disk is really gone. The store then counts as the real one. The
daemon can keep running, and tells the auditors which copies it does not serve.
No data is deleted.

If you linked folders of the store to other disks, the links that lead nowhere
are removed. If several disks are absent, name each FOLDER that is gone, or one
above it. A disk that has only hashed files needs no such step.`,
		Example: `  auditmesh provider accept-loss --dir /srv/items
  auditmesh provider accept-loss /mnt/dead --dir /srv/items
  auditmesh provider accept-loss --bucket https://s3.example.org/items`,
		RunE: func(cmd *cobra.Command, gone []string) error {
			links, err := acceptLoss(cmd.Context(), &store, gone)
			if err != nil {
				return err
			}
			return display.Show(cmd, map[string]int{"links_removed": links}, func(w io.Writer) {
				fmt.Fprintf(w, "Removed %d links that led nowhere. The archive will replace the copies that %s lacks.\n", links, cmp.Or(store.dir, store.bucket.URL))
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
