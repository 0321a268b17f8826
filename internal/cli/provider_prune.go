package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/provider"
)

type providerPruneFlags struct {
	mesh             clientFlags
	dir, bucket, key string
	keep             time.Duration
	dryRun           bool
}

// pruned says what was deleted, or in a dry run what would be.
type pruned struct {
	Items []client.ItemID `json:"items"`
	Bytes uint64          `json:"bytes"` // freed
}

func newProviderPruneCommand() *cobra.Command {
	var f providerPruneFlags
	cmd := &cobra.Command{
		Use:   "prune NAME",
		Short: "Delete the copies that the archive has released",
		Long: `Deletes a copy only if the archive placed it on this provider and has released it,
the release is in force, and another holder passes or the item has been dropped.
Data that was hashed in place is never touched. The daemon can keep running.
It works on a folder, and not on a bucket.`,
		Example: "  auditmesh provider prune north --dir /srv/items --key provider.key --genesis genesis.json --dry-run",
		Args:    cobra.ExactArgs(1),
		PreRunE: f.check,
		RunE:    f.mesh.withVerdict(f.prune),
	}
	f.mesh.add(cmd)
	f.mesh.addCatalogFlag(cmd)
	cmd.Flags().StringVar(&f.dir, "dir", "", "`folder` that holds the store")
	cmd.Flags().StringVar(&f.key, "key", "provider.key", "the provider's secret key `file`, to guard against a wrong NAME")
	addKeepFlag(cmd, &f.keep, provider.DefaultKeep, "keep copies written within this time")
	cmd.Flags().BoolVar(&f.dryRun, "dry-run", false, "list the items, and delete nothing")
	cmd.Flags().StringVar(&f.bucket, "bucket", "", "")
	cobra.CheckErr(cmd.Flags().MarkHidden("bucket")) // only to be refused with a reason
	return cmd
}

func (f *providerPruneFlags) check(*cobra.Command, []string) error {
	switch {
	case f.bucket != "":
		return usageError(errors.New("cannot prune a bucket: S3 has no lock to keep a deletion from taking a copy that was just uploaded again"))
	case f.dir == "":
		return usageError(errors.New("--dir must name the store's folder"))
	}
	return nil
}

func (f *providerPruneFlags) prune(cmd *cobra.Command, v *client.Verdict, args []string) error {
	_, dirErr := os.Stat(f.dir) // opening a store would make one
	secret, keyErr := keys.Load(f.key)
	row, err := v.ProviderNamed(cmd.Context(), args[0])
	if err := cmp.Or(dirErr, keyErr, err); err != nil {
		return err
	}
	if row.Key != secret.Public().Sign {
		return fmt.Errorf("%s is not the key of provider %q", f.key, row.Name)
	}
	store, err := provider.OpenFolder(f.dir)
	if err != nil {
		return err
	}
	genesis, err := client.LoadGenesis(f.mesh.genesis)
	if err == nil {
		err = store.OnlyFor(provider.KeyUser(row.Key), provider.MeshUser(genesis.Name))
	}
	if err != nil {
		return err
	}
	before := time.Now().Add(-f.keep)
	ids, err := store.Copies(before)
	if err == nil {
		ids, err = v.Released(cmd.Context(), row.ID, ids)
	}
	if err != nil {
		return err
	}
	done := pruned{Items: []client.ItemID{}}
	if f.dryRun {
		done.Items = append(done.Items, ids...)
	} else if err := done.remove(store, ids, before); err != nil {
		return fmt.Errorf("after deleting %d copies: %w", len(done.Items), err)
	}
	return show(cmd, done, func(w io.Writer) {
		if done.print(w, f.dryRun); f.keep > 0 {
			fmt.Fprintf(w, "Any written in the last %v stay (--keep).\n", model.Duration(f.keep))
		}
	})
}

func (p *pruned) remove(store *provider.Folder, ids []client.ItemID, before time.Time) error {
	for _, id := range ids {
		size, removed, err := store.Remove(id, before)
		if removed {
			p.Items, p.Bytes = append(p.Items, id), p.Bytes+size
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *pruned) print(w io.Writer, dryRun bool) {
	if !dryRun {
		fmt.Fprintf(w, "Deleted %d copies (%s).\n", len(p.Items), humanize.IBytes(p.Bytes))
		return
	}
	for _, id := range p.Items {
		fmt.Fprintln(w, id)
	}
	fmt.Fprintf(w, "Would delete %d copies.\n", len(p.Items))
}
