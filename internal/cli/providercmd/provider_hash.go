package providercmd

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive/inventory"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/hashing"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

type providerHashFlags struct {
	store           providerStoreFlags
	name, inventory string
	workers         int
	allowUnsearched bool
}

func newProviderHashCommand() *cobra.Command {
	var f providerHashFlags
	cmd := &cobra.Command{
		Use:   "hash FOLDER|PREFIX",
		Short: "Make existing data servable where it lies, and write its inventory",
		Long: `Hashes every regular file under a folder, or every object under a prefix of the
bucket. The data is neither changed nor copied: the store gets a tree file and
a link for each item. Everything that is hashed becomes readable by anyone who
knows its ID. Files that hold an auditmesh secret key are left out. Send the
inventory (hash, size, provider) to the archive.

A PREFIX names one folder or object, unless it ends in one of / - _ and the dot.
The PREFIX '*' stands for the whole bucket.

Progress is kept in INVENTORY.progress. Run the command again after an
interruption or a change, and it reads only new and changed files. If it cannot
read some, it leaves an earlier inventory as it is and writes INVENTORY.partial.`,
		Example: `  auditmesh provider hash /data/films --dir /srv/items --name north --inventory north.csv
  auditmesh provider hash films/ --bucket https://s3.example.org/data --name north`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return f.hash(cmd, args[0]) },
	}
	f.store.add(cmd)
	cmd.Flags().StringVar(&f.name, "name", "", "the provider's `name` in the catalog")
	cmd.Flags().StringVar(&f.inventory, "inventory", "inventory.csv", "CSV `file` to write")
	cmd.Flags().IntVar(&f.workers, "workers", 4, "files read at once")
	cmd.Flags().BoolVar(&f.store.bucket.Copy, "copy", false, "copy objects within the bucket, so that it can be served with no daemon")
	cmd.Flags().BoolVar(&f.allowUnsearched, "allow-unsearched", false, "take also the files whose compression the search for secret keys cannot read")
	_ = cmd.MarkFlagRequired("name")
	cmd.MarkFlagsMutuallyExclusive("dir", "copy")
	return cmd
}

func (f *providerHashFlags) hash(cmd *cobra.Command, under string) error {
	if err := mesh.CheckName(f.name); err != nil {
		return exit.UsageError(err)
	}
	if err := errors.Join(checkOurInventory(f.inventory), checkOurInventory(f.inventory+partialSuffix)); err != nil {
		return err
	}
	store, err := f.store.open(cmd.Context())
	if err != nil {
		return err
	}
	file, err := createAlone(f.inventory + ".part")
	if err != nil {
		return fmt.Errorf("writing the inventory: %w", err)
	}
	defer file.Close()
	if f.store.bucket.Copy {
		if err := abortUploads(cmd.Context(), store); err != nil {
			fmt.Fprintln(cmd.ErrOrStderr(), "warning: cannot drop the bucket's unfinished uploads:", err)
		}
	}
	rows, progress := inventory.NewWriter(file, false), display.SlowProgress(cmd)
	totals, err := hashing.Run(cmd.Context(), hashing.Config{
		Store: store, Under: under, Workers: f.workers, AllowUnsearched: f.allowUnsearched,
		ProgressFile: f.inventory + ".progress",
		Ignore:       []string{f.inventory, f.inventory + partialSuffix, file.Name()},
		Item:         func(id mesh.ItemID, size uint64) error { return rows.Write(id, size, f.name) },
		Failed:       func(name string, err error) { cmd.PrintErrf("left out %q: %v\n", name, err) },
		Progress: func(t hashing.Totals) {
			progress(fmt.Sprintf("%d files, %s", t.Files, humanize.IBytes(t.Bytes)))
		},
	})
	if err == nil && totals.Files == 0 && totals.Failed > 0 {
		err = fmt.Errorf("nothing under %q could be read", under)
	}
	if err := errors.Join(err, rows.Flush(), file.Sync()); err != nil {
		return errors.Join(err, osfile.Remove(file.Name()))
	}
	written := f.destination(totals)
	if err := finishInventory(file.Name(), written); err != nil {
		return fmt.Errorf("writing the inventory: %w", err)
	}
	err = display.Show(cmd, totals, func(w io.Writer) {
		fmt.Fprintf(w, "%s lists %d items (%s) from %d files; %s had to be read.\n",
			written, totals.Items, humanize.IBytes(totals.Bytes), totals.Files, humanize.IBytes(totals.BytesHashed))
	})
	switch {
	case err != nil:
	case written != f.inventory:
		err = fmt.Errorf("%s was not replaced, since %d files were found and %d files or folders were left out", f.inventory, totals.Files, totals.Failed)
	case totals.Failed > 0:
		err = fmt.Errorf("%d files were left out", totals.Failed)
	}
	return err
}

// partialSuffix marks an inventory that may lack items which an earlier one lists.
const partialSuffix = ".partial"

// destination keeps a run that could not see everything, or saw nothing as on
// an unmounted disk, from replacing an earlier inventory.
func (f *providerHashFlags) destination(totals hashing.Totals) string {
	if _, err := os.Stat(f.inventory); err == nil && (totals.Failed > 0 || totals.Files == 0) {
		return f.inventory + partialSuffix
	}
	return f.inventory
}
