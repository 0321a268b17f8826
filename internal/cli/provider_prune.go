package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/provider"
)

type providerPruneFlags struct {
	mesh             clientFlags
	dir, bucket, key string
	keep             time.Duration
	dryRun           bool
}

// pruneAtOnce is how many items are read from other holders at once.
const pruneAtOnce = 4

// pruned says what was deleted, or in a dry run what would be.
type pruned struct {
	Items []client.ItemID `json:"items"`
	Bytes uint64          `json:"bytes"` // freed
	Kept  []keptCopy      `json:"kept"`
}

// keptCopy is a released copy that could not be shown to be spare.
type keptCopy struct {
	Item client.ItemID `json:"item"`
	Why  string        `json:"why"`
}

func newProviderPruneCommand() *cobra.Command {
	var f providerPruneFlags
	cmd := &cobra.Command{
		Use:   "prune NAME",
		Short: "Delete the copies that the archive has released",
		Long: `Deletes the copies that the catalog does not place on this provider: those that
the archive has released, and uploads that it never listed. Unless the item has
been dropped, each is first taken out of service and downloaded whole from a
passing holder, so the last copy is never deleted. A copy stays while a change
that concerns it is on its way, so a quorum of the auditors must answer.

Data that was hashed in place is never touched. The daemon can keep running.
It works on a folder, and not on a bucket.`,
		Example: "  auditmesh provider prune north --dir /srv/items --key provider.key --genesis genesis.json --dry-run",
		Args:    cobra.ExactArgs(1),
		PreRunE: f.check,
		RunE:    func(cmd *cobra.Command, args []string) error { return asAnswer(f.prune(cmd, args[0])) },
	}
	f.mesh.add(cmd)
	f.mesh.addCatalogFlag(cmd)
	cmd.Flags().StringVar(&f.dir, "dir", "", "`folder` that holds the store")
	cmd.Flags().StringVar(&f.key, "key", "provider.key", "the provider's secret key `file`, to guard against a wrong NAME")
	addKeepFlag(cmd, &f.keep, provider.DefaultKeep, "keep copies written within this time; the environment and --config can only lengthen it")
	cobra.CheckErr(cmd.Flags().SetAnnotation("keep", leastSetting, nil))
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

func (f *providerPruneFlags) prune(cmd *cobra.Command, name string) error {
	c, err := f.mesh.open(cmd)
	if err != nil {
		return err
	}
	defer c.Close()
	v, err := f.mesh.choose(cmd, c)
	if err != nil {
		return err
	}
	if err := checkKeep(cmd, c.Genesis()); err != nil {
		return err
	}
	row, err := v.ProviderNamed(cmd.Context(), name)
	if err != nil {
		return err
	}
	store, err := f.openStore(row)
	if err != nil {
		return err
	}
	run := pruning{client: c, store: store, verdict: v, before: time.Now().Add(-f.keep), done: pruned{Items: []client.ItemID{}, Kept: []keptCopy{}}}
	ids, err := store.Copies(run.before)
	if err == nil {
		run.release, err = v.Release(cmd.Context(), row.ID, ids)
	}
	if err != nil {
		return err
	}
	users := []provider.User{provider.KeyUser(row.Key), provider.MeshUser(c.Genesis().Name)}
	for _, key := range run.release.ArchiveKeys {
		users = append(users, provider.ArchiveUser(key))
	}
	if err := store.OnlyFor(users...); err != nil {
		return err
	}
	if f.dryRun {
		run.rehearse(cmd.Context())
	} else if err := run.remove(cmd.Context(), slowProgress(cmd)); err != nil {
		return fmt.Errorf("after deleting %d copies: %w", len(run.done.Items), err)
	}
	return show(cmd, run.done, func(w io.Writer) {
		if run.done.print(w, f.dryRun); f.keep > 0 {
			fmt.Fprintf(w, "Any written in the last %v stay (--keep).\n", model.Duration(f.keep))
		}
	})
}

// openStore opens the folder, if the key is this provider's.
func (f *providerPruneFlags) openStore(row *client.Provider) (*provider.Folder, error) {
	secret, err := keys.Load(f.key)
	if err != nil {
		return nil, err
	}
	if row.Key != secret.Public().Sign {
		return nil, fmt.Errorf("%s is not the key of provider %q", f.key, row.Name)
	}
	return openExistingFolder(f.dir)
}

// pruning is one run of the command.
type pruning struct {
	client  *client.Client
	store   *provider.Folder
	release *client.Release
	before  time.Time

	mu      sync.Mutex
	verdict *client.Verdict
	done    pruned
}

// rehearse lists what remove would try to delete.
func (p *pruning) rehearse(ctx context.Context) {
	for _, id := range p.release.Items {
		if doubt := p.stillReleased(ctx, id); doubt != nil {
			p.done.Kept = append(p.done.Kept, keptCopy{id, doubt.Error()})
		} else {
			p.done.Items = append(p.done.Items, id)
		}
	}
}

func (p *pruning) remove(ctx context.Context, progress func(string)) (err error) {
	ids := p.release.Items
	pruner, err := p.store.Pruner(ctx)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, pruner.Close()) }()
	fetcher := fetch.New(fetch.Config{Allow: p.client.Allowed()}).Fresh()
	workers, running := errgroup.WithContext(ctx)
	workers.SetLimit(pruneAtOnce)
	for i := 0; i < len(ids) && running.Err() == nil; i++ {
		workers.Go(func() error {
			size, doubt, err := p.removeOne(running, pruner, fetcher, ids[i])
			p.mu.Lock()
			defer p.mu.Unlock()
			if doubt != nil {
				p.done.Kept = append(p.done.Kept, keptCopy{ids[i], doubt.Error()})
			} else {
				p.done.Items, p.done.Bytes = append(p.done.Items, ids[i]), p.done.Bytes+size
			}
			progress(fmt.Sprintf("%d of %d copies deleted", len(p.done.Items), len(ids)))
			return err
		})
	}
	return cmp.Or(workers.Wait(), ctx.Err())
}

// removeOne returns the bytes that it freed, or else a doubt. The release is checked
// before the copy leaves service, and again after the read, which can take hours.
func (p *pruning) removeOne(ctx context.Context, pruner *provider.Pruner, fetcher *fetch.Fetcher, id client.ItemID) (size uint64, doubt, err error) {
	if doubt = p.stillReleased(ctx, id); doubt != nil {
		return 0, doubt, nil
	}
	size, removed, err := pruner.Remove(id, p.before, func() bool {
		if doubt = p.readElsewhere(ctx, fetcher, id); doubt == nil {
			doubt = p.stillReleased(ctx, id)
		}
		return doubt == nil
	})
	if !removed {
		doubt = cmp.Or(doubt, err, errors.New("it has been uploaded again"))
	}
	return size, doubt, err
}

func (p *pruning) stillReleased(ctx context.Context, id client.ItemID) error {
	v, err := p.latest(ctx)
	if err != nil {
		return err
	}
	basis, err := p.store.Basis(id)
	if err != nil {
		return err
	}
	return p.release.Check(ctx, v, id, basis)
}

// readElsewhere returns nil if a released item has been dropped, or if one other
// holder has just served all of it.
func (p *pruning) readElsewhere(ctx context.Context, fetcher *fetch.Fetcher, id client.ItemID) error {
	v, err := p.latest(ctx)
	if err != nil {
		return err
	}
	item, err := v.Item(ctx, id)
	if errors.Is(err, client.ErrNotFound) {
		return nil // it was listed once, or it would not be released
	} else if err != nil {
		return err
	}
	err = errors.New("no other holder passes")
	for _, holder := range item.Passing() {
		from := fetch.Source{URL: holder.Provider.URL, Stock: holder.Provider.Stock}
		if _, err = fetcher.Read(ctx, io.Discard, from, id, item.Size, 0, item.Size); err == nil {
			return nil
		}
		err = fmt.Errorf("holder %q did not serve it: %w", holder.Provider.Name, err)
	}
	return err
}

// latest keeps the verdict current through a run, which can take days.
func (p *pruning) latest(ctx context.Context) (*client.Verdict, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.verdict.Overdue() {
		v, err := p.client.Latest(ctx)
		if err != nil {
			return nil, err
		} else if v.Overdue() {
			return nil, fmt.Errorf("the verdict after %d is late", v.Epoch)
		}
		p.verdict = v
	}
	return p.verdict, nil
}

func (p *pruned) print(w io.Writer, dryRun bool) {
	if dryRun {
		for _, id := range p.Items {
			fmt.Fprintln(w, id)
		}
		fmt.Fprintf(w, "Would delete %d copies, after reading each from another holder.\n", len(p.Items))
	} else {
		fmt.Fprintf(w, "Deleted %d copies (%s).\n", len(p.Items), humanize.IBytes(p.Bytes))
	}
	for _, kept := range p.Kept {
		fmt.Fprintf(w, "Kept %v: %s\n", kept.Item, printable(kept.Why))
	}
}
