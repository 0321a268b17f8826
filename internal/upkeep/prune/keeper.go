package prune

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/provider/aside"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

const (
	ledgerFile = "unplaced.json"
	// perRun is how many copies one Run takes. Between runs the prune command can have the folder's lock.
	perRun = 64
	// searchBytes bounds what a run reads of the archive's changes, to find the drop of an item that the daemon never saw listed.
	searchBytes = 8 << 20
)

// KeeperConfig sets up a Keeper.
type KeeperConfig struct {
	Config
	// Key is the daemon's.
	Key keys.SignKey
	// Keep is how long a copy must have been unplaced and unchanged. client.KeepIn may lengthen it.
	Keep time.Duration
	// Identify returns nil if the store is the daemon's own, and not another disk in its place.
	Identify func(context.Context) error
	// Withdrawn, if set, reports whether the archive has withdrawn an item or shard. The Keeper asks each
	// verdict about those, since a Listing can be a day old.
	Withdrawn func(mesh.ItemID) bool
	// Notes is the folder for the counts. With none, a restart begins them again.
	Notes string
	Now   func() time.Time
	Log   *slog.Logger
}

// A Listing is what one verdict places on the provider. One that is out of date only delays deletions.
type Listing struct {
	Provider   client.ProviderID
	Epoch      client.Epoch
	Placements []client.Placement
}

// Progress is what a Keeper shows of its work.
type Progress struct {
	// Waiting counts the stored copies that the catalog does not place on the provider.
	Waiting      int
	WaitingBytes uint64
	// FreedBytes is since the daemon started.
	FreedBytes uint64
	// Obstacle says why the last look failed, or why some copy stays beyond the keep time.
	Obstacle string
}

// A Keeper prunes a daemon's folder without being asked.
type Keeper struct {
	KeeperConfig
	keep     uint64  // in epochs
	ledger   *ledger // nil until a verdict has listed the provider
	freed    uint64
	progress atomic.Pointer[Progress]
}

// NewKeeper returns a Keeper that goes on with the saved counts.
func NewKeeper(config KeeperConfig) *Keeper {
	if least := client.KeepIn(config.Client.Genesis(), config.Keep); least != config.Keep {
		config.Log.Warn("released copies are kept for 7 days, though --keep is shorter, so that the archive can undo a theft")
		config.Keep = least
	}
	k := &Keeper{KeeperConfig: config, keep: client.EpochsIn(config.Client.Genesis(), config.Keep)}
	if err := k.load(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		k.Log.Warn("cannot recall since when copies are released, so their keep time begins again", "error", err)
	}
	k.publish(nil)
	return k
}

func (k *Keeper) load() error {
	if k.Notes == "" {
		return nil
	}
	data, err := osfile.ReadFile(filepath.Join(k.Notes, ledgerFile))
	if err != nil {
		return err
	}
	var saved ledger
	if err := json.Unmarshal(data, &saved); err != nil {
		return err
	}
	if saved.Mesh == k.Client.Genesis().ID() && saved.Copies != nil {
		maps.DeleteFunc(saved.Copies, func(_ mesh.ItemID, c *unplaced) bool { return c == nil })
		k.ledger = &saved
	}
	return nil
}

func (k *Keeper) save() error {
	data, err := json.Marshal(k.ledger)
	if err != nil || k.Notes == "" {
		return err
	}
	return durable.WriteFile(filepath.Join(k.Notes, ledgerFile), data)
}

// Progress may be called from any goroutine.
func (k *Keeper) Progress() Progress { return *k.progress.Load() }

func (k *Keeper) publish(failure error) {
	p := Progress{FreedBytes: k.freed}
	if failure != nil {
		p.Obstacle = failure.Error()
	}
	if k.ledger != nil {
		for _, id := range k.ledger.items() {
			c := k.ledger.Copies[id]
			p.Waiting, p.WaitingBytes, p.Obstacle = p.Waiting+1, p.WaitingBytes+c.File.Size, cmp.Or(p.Obstacle, c.Why)
		}
	}
	k.progress.Store(&p)
}

// Look counts the verdicts up to v, and deletes the copies that are due. If that takes until the
// next verdict is due, it leaves the rest to the next call. listing is the newest that the daemon has,
// or nil if v has no active provider with its key. Look is for one goroutine.
func (k *Keeper) Look(ctx context.Context, v *client.Verdict, listing *Listing) (err error) {
	defer func() { k.publish(err) }()
	if listing != nil && (k.ledger == nil || k.ledger.Provider != listing.Provider) {
		k.ledger = &ledger{Mesh: k.Client.Genesis().ID(), Provider: listing.Provider, Copies: map[mesh.ItemID]*unplaced{}}
	}
	if k.ledger == nil || v.Epoch < k.ledger.Epoch {
		return nil
	}
	row, err := v.Provider(ctx, k.ledger.Provider)
	if err != nil {
		return err
	} else if row.Key != k.Key {
		return fmt.Errorf("the archive lists another key for %q than this daemon's", row.Name)
	} else if listing == nil { // it is retired
		listing = &Listing{Epoch: v.Epoch}
	}
	if err := k.Identify(ctx); err != nil {
		return err
	}
	stored, err := k.Store.Files()
	if err != nil {
		return err
	}
	k.ledger.forgetChanged(stored)
	if err = k.countUpTo(ctx, v); err == nil {
		err = k.addUnplaced(ctx, v, listing, stored)
	}
	if err == nil {
		err = k.deleteDue(ctx, v, row)
	}
	return errors.Join(err, k.save()) // last, so that a full disk is pruned too
}

// countUpTo also reads the verdicts that came while the daemon was off, as far back as the keep time.
func (k *Keeper) countUpTo(ctx context.Context, latest *client.Verdict) error {
	l := k.ledger
	if missed := uint64(latest.Epoch - l.Epoch); missed > k.keep+1 {
		l.skipTo(latest.Epoch - mesh.Epoch(k.keep+1))
	}
	for l.Epoch < latest.Epoch {
		if len(l.Copies) == 0 {
			l.skipTo(latest.Epoch)
		} else if err := k.countNext(ctx); remote.MostLack(err) {
			l.skipTo(l.Epoch + 1)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (k *Keeper) countNext(ctx context.Context) error {
	l := k.ledger
	v, err := k.Client.At(ctx, l.Epoch+1)
	if err != nil {
		return err
	}
	var placed map[mesh.ItemID]bool
	if v.CatalogVersion() != l.Catalog {
		if placed, err = v.Placed(ctx, l.Provider, l.items()); err != nil {
			return err
		}
	}
	l.count(v.CatalogVersion(), placed, v.Thin)
	return nil
}

// addUnplaced begins to count for the stored copies that v proves unplaced. It removes entries from stored.
func (k *Keeper) addUnplaced(ctx context.Context, v *client.Verdict, listing *Listing, stored map[mesh.ItemID]aside.File) error {
	l := k.ledger
	for _, p := range listing.Placements {
		if k.Withdrawn == nil || !k.Withdrawn(p.Item) {
			delete(stored, p.Item)
		}
	}
	for id := range l.Copies {
		delete(stored, id)
	}
	placed, err := v.Placed(ctx, l.Provider, slices.Collect(maps.Keys(stored)))
	if err != nil {
		return err
	}
	first := unplaced{ListedIn: l.Listed, Since: k.Now()}
	if !v.Thin {
		first.Verdicts = 1
	}
	for id, file := range stored {
		if first.File = file; !placed[id] {
			l.Copies[id] = new(first)
		}
	}
	l.Listed = listing.Epoch
	return nil
}

func (k *Keeper) deleteDue(ctx context.Context, v *client.Verdict, row *client.Provider) error {
	for some := range slices.Chunk(k.ledger.due(k.keep, k.Keep, k.Now()), perRun) {
		k.publish(nil)
		if err := k.delete(ctx, v, row, some); err != nil || v.Overdue() {
			return err
		}
	}
	return nil
}

// delete puts some copies to the same test as the prune command does.
func (k *Keeper) delete(ctx context.Context, v *client.Verdict, row *client.Provider, ids []mesh.ItemID) error {
	copies := make([]Copy, len(ids))
	for i, id := range ids {
		c := k.ledger.Copies[id]
		copies[i] = Copy{Item: id, Written: c.File.Written, Exposed: c.File.Exposed, ListedIn: c.ListedIn}
	}
	run, err := Begin(ctx, k.Config, v, row, copies, searchBytes)
	if err != nil {
		return err
	}
	err = run.Remove(ctx, 1, func(string) {})
	for _, id := range run.Done.Items {
		delete(k.ledger.Copies, id)
	}
	if k.freed += run.Done.Bytes; len(run.Done.Items) > 0 {
		k.Log.Info("deleted copies that the archive has released", "copies", len(run.Done.Items), "bytes", run.Done.Bytes)
	}
	if err != nil && !errors.Is(err, aside.ErrNotSetAside) { // such a copy is put off, with that reason
		return err
	}
	reasons := map[mesh.ItemID]string{}
	for _, kept := range run.Done.Kept {
		reasons[kept.Item] = kept.Why
	}
	for _, id := range ids {
		if c := k.ledger.Copies[id]; c != nil {
			c.putOff(k.keep, cmp.Or(reasons[id], "the mesh may still need a copy, or has never listed its item"))
		}
	}
	return nil
}
