package providercmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/cli/connect"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/option"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/upkeep/prune"
)

type providerPruneFlags struct {
	mesh             connect.Flags
	dir, bucket, key string
	keep             time.Duration
	dryRun           bool
}

// pruneAtOnce is how many items are read from other holders at once.
const pruneAtOnce = 4

func newProviderPruneCommand() *cobra.Command {
	var f providerPruneFlags
	cmd := &cobra.Command{
		Use:   "prune NAME",
		Short: "Delete the copies that the archive has released",
		Long: `Deletes the copies that the catalog does not place on this provider: those that
the archive has released, and uploads that it never listed. Unless the item has
been dropped, each is first taken out of service and downloaded whole from a
passing holder, so the last copy is never deleted. A copy stays while a change
that concerns it is on its way, so a quorum of the auditors must answer. It also
stays for a week after its release, in which the archive can undo a thief's changes.

A daemon that has joined, or has --prune, does this by itself a week after each
release. It can keep running.
Data that was hashed in place is never touched. Copies that an earlier release
stored are deleted only after 'provider hide-uploads'.
It works on a folder, and not on a bucket.`,
		Example: "  auditmesh provider prune north --dir /srv/items --key provider.key --genesis genesis.json --dry-run",
		Args:    cobra.ExactArgs(1),
		PreRunE: f.check,
		RunE:    func(cmd *cobra.Command, args []string) error { return connect.AsAnswer(f.prune(cmd, args[0])) },
	}
	f.mesh.Add(cmd)
	f.mesh.AddCatalogFlag(cmd)
	cmd.Flags().StringVar(&f.dir, "dir", "", "`folder` that holds the store")
	cmd.Flags().StringVar(&f.key, "key", "provider.key", "the provider's secret key `file`, to guard against a wrong NAME")
	option.AddKeepFlag(cmd, &f.keep, prune.DefaultKeep, "keep copies released or written within this time, which only a test mesh may shorten; the environment and --config can only lengthen it")
	cobra.CheckErr(cmd.Flags().SetAnnotation("keep", option.LeastSetting, nil))
	cmd.Flags().BoolVar(&f.dryRun, "dry-run", false, "list the items, and delete nothing")
	cmd.Flags().StringVar(&f.bucket, "bucket", "", "")
	cobra.CheckErr(cmd.Flags().MarkHidden("bucket")) // only to be refused with a reason
	return cmd
}

func (f *providerPruneFlags) check(*cobra.Command, []string) error {
	switch {
	case f.bucket != "":
		return exit.UsageError(errors.New("cannot prune a bucket: S3 has no lock to keep a deletion from taking a copy that was just uploaded again"))
	case f.dir == "":
		return exit.UsageError(errors.New("--dir must name the store's folder"))
	}
	return nil
}

func (f *providerPruneFlags) prune(cmd *cobra.Command, name string) error {
	c, err := f.mesh.Open(cmd)
	if err != nil {
		return err
	}
	defer c.Close()
	v, err := f.mesh.Choose(cmd, c)
	if err != nil {
		return err
	}
	if err := option.CheckKeep(cmd, c.Genesis()); err != nil {
		return err
	}
	if client.KeepIn(c.Genesis(), f.keep) != f.keep {
		return exit.UsageError(errors.New("--keep must be at least 7d, which is the archive's time to undo what a stolen key has released"))
	}
	row, err := v.ProviderNamed(cmd.Context(), name)
	if err != nil {
		return err
	}
	store, err := f.openStore(row)
	if err != nil {
		return err
	}
	copies, err := oldCopies(store, time.Now().Add(-f.keep))
	if err == nil {
		copies, err = longUnplaced(cmd.Context(), v, row.ID, copies, f.keep)
	}
	if err != nil {
		return err
	}
	config := prune.Config{Client: c, Store: store, Fetcher: fetch.New(fetch.Config{Allow: c.Allowed()})}
	run, err := prune.Begin(cmd.Context(), config, v, row, copies, math.MaxUint64)
	if err != nil {
		return err
	}
	if f.dryRun {
		run.Rehearse(cmd.Context())
	} else if err := run.Remove(cmd.Context(), pruneAtOnce, display.SlowProgress(cmd)); err != nil {
		return fmt.Errorf("after deleting %d copies: %w", len(run.Done.Items), err)
	}
	return display.Show(cmd, run.Done, func(w io.Writer) {
		if printPruned(w, run.Done, f.dryRun); f.keep > 0 {
			fmt.Fprintf(w, "Any released or written in the last %v stay (--keep).\n", model.Duration(f.keep))
		}
	})
}

// oldCopies returns the store's own copies that were last written before a time, by rising ID.
func oldCopies(store *folderstore.Folder, before time.Time) (copies []prune.Copy, _ error) {
	files, err := store.Files()
	for _, id := range slices.SortedFunc(maps.Keys(files), catalog.CompareIDs) {
		if written := files[id].Written; written.Before(before) {
			copies = append(copies, prune.Copy{Item: id, Written: written, Exposed: files[id].Exposed})
		}
	}
	return copies, err
}

// longUnplaced returns those of some sorted copies that no verdict has placed on the provider for a time.
func longUnplaced(ctx context.Context, v *client.Verdict, p client.ProviderID, copies []prune.Copy, keep time.Duration) ([]prune.Copy, error) {
	ids := make([]client.ItemID, len(copies))
	for i, stored := range copies {
		ids[i] = stored.Item
	}
	ids, err := v.UnplacedFor(ctx, p, ids, keep)
	return slices.DeleteFunc(copies, func(stored prune.Copy) bool {
		_, unplaced := slices.BinarySearchFunc(ids, stored.Item, catalog.CompareIDs)
		return !unplaced
	}), err
}

// openStore opens the folder, if the key is this provider's.
func (f *providerPruneFlags) openStore(row *client.Provider) (*folderstore.Folder, error) {
	secret, err := keys.Load(f.key)
	if err != nil {
		return nil, err
	}
	if row.Key != secret.Public().Sign {
		return nil, fmt.Errorf("%s is not the key of provider %q", f.key, row.Name)
	}
	if _, err := os.Stat(f.dir); err != nil {
		return nil, err
	}
	notes, _ := (&providerStoreFlags{dir: f.dir}).notes(f.mesh.Options.StateDir, row.Key) // without them, the store's users tell whose it is
	return openNotedFolder(f.dir, notes)
}

func printPruned(w io.Writer, p prune.Result, dryRun bool) {
	if dryRun {
		for _, id := range p.Items {
			fmt.Fprintln(w, id)
		}
		fmt.Fprintf(w, "Would delete %d copies, after reading each from another holder.\n", len(p.Items))
	} else {
		fmt.Fprintf(w, "Deleted %d copies (%s).\n", len(p.Items), humanize.IBytes(p.Bytes))
	}
	for _, kept := range p.Kept {
		fmt.Fprintf(w, "Kept %v: %s\n", kept.Item, display.Printable(kept.Why))
	}
}
