// Package prune deletes the copies that the mesh no longer needs from a provider.
package prune

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/shards"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/provider/aside"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
)

// DefaultKeep is how long a copy is safe from pruning after it was released, and after it was
// written. An upload comes before the change that lists it, which an offline key may delay.
const DefaultKeep = client.UndoTime

// Config is what pruning works with.
type Config struct {
	Client *client.Client
	Store  *folderstore.Folder
	// Fetcher reads from the other holders.
	Fetcher *fetch.Fetcher
}

// A Copy is one that may be deleted.
type Copy struct {
	Item client.ItemID
	// Written is that of its aside.File. If it changes, the copy stays.
	Written time.Time
	// Exposed is that of its aside.File. Such a copy stays.
	Exposed bool
	// ListedIn is an earlier verdict that may list the item, or 0.
	ListedIn client.Epoch
}

// Result says what was deleted, or in a dry run what would be.
type Result struct {
	Items []client.ItemID `json:"items"`
	Bytes uint64          `json:"bytes"` // freed
	Kept  []KeptCopy      `json:"kept"`
}

// KeptCopy is a released copy that could not be shown to be spare.
type KeptCopy struct {
	Item client.ItemID `json:"item"`
	Why  string        `json:"why"`
}

// A Run deletes those of some copies that the mesh no longer needs.
type Run struct {
	client  *client.Client
	store   *folderstore.Folder
	users   []folderstore.User
	release *client.Release
	key     keys.SignKey
	fetcher *fetch.Fetcher
	shards  *shards.Reader
	copies  map[client.ItemID]Copy

	mu      sync.Mutex
	verdict *client.Verdict
	Done    Result
}

// Begin finds which of a provider's copies are released. searchBytes is that of Verdict.ReleaseCopies.
func Begin(ctx context.Context, config Config, v *client.Verdict, row *client.Provider, copies []Copy, searchBytes uint64) (*Run, error) {
	c, store := config.Client, config.Store
	stored, byItem := make([]client.StoredCopy, len(copies)), map[client.ItemID]Copy{}
	for i, own := range copies {
		basis, _ := store.Basis(own.Item) // stillReleased keeps a copy whose basis cannot be read
		stored[i], byItem[own.Item] = client.StoredCopy{Item: own.Item, Basis: basis, ListedIn: own.ListedIn}, own
	}
	release, err := v.ReleaseCopies(ctx, row.ID, stored, searchBytes)
	if err != nil {
		return nil, err
	}
	users := []folderstore.User{folderstore.KeyUser(row.Key), folderstore.MeshUser(c.Genesis().Name)}
	for _, key := range release.ArchiveKeys {
		users = append(users, folderstore.ArchiveUser(key))
	}
	run := &Run{
		client: c, store: store, users: users, key: row.Key, fetcher: config.Fetcher.Fresh(), verdict: v, copies: byItem, release: release,
		Done: Result{Items: []client.ItemID{}, Kept: []KeptCopy{}},
	}
	run.shards = shards.NewBackgroundReader(run.fetcher)
	return run, run.checkStore()
}

// checkStore returns an error unless the folder has the provider's own store, and that has served nobody else.
// It comes before each deletion too, since a run can take days.
func (p *Run) checkStore() error {
	return cmp.Or(p.store.CheckOwn(), p.store.OnlyFor(p.users...), p.store.CheckKeyed())
}

// Rehearse lists what Remove would try to delete.
func (p *Run) Rehearse(ctx context.Context) {
	for _, id := range p.release.Items {
		if doubt := p.stillReleased(ctx, id, p.release.Check); doubt != nil {
			p.Done.Kept = append(p.Done.Kept, KeptCopy{id, doubt.Error()})
		} else {
			p.Done.Items = append(p.Done.Items, id)
		}
	}
}

// Remove deletes the copies, so many at once, and tells progress after each.
// It goes on after a copy that cannot be set aside, and then returns aside.ErrNotSetAside.
func (p *Run) Remove(ctx context.Context, atOnce int, progress func(string)) (err error) {
	ids := p.release.Items
	pruner, err := p.store.Pruner(ctx)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, pruner.Close()) }()
	workers, running := errgroup.WithContext(ctx)
	workers.SetLimit(atOnce)
	var stuck error
	for i := 0; i < len(ids) && running.Err() == nil; i++ {
		workers.Go(func() error {
			size, doubt, err := p.removeOne(running, pruner, ids[i])
			p.mu.Lock()
			defer p.mu.Unlock()
			if doubt != nil {
				p.Done.Kept = append(p.Done.Kept, KeptCopy{ids[i], doubt.Error()})
			} else {
				p.Done.Items, p.Done.Bytes = append(p.Done.Items, ids[i]), p.Done.Bytes+size
			}
			progress(fmt.Sprintf("%d of %d copies deleted", len(p.Done.Items), len(ids)))
			if errors.Is(err, aside.ErrNotSetAside) {
				stuck, err = cmp.Or(stuck, err), nil
			}
			return err
		})
	}
	err = workers.Wait()
	return cmp.Or(err, ctx.Err(), stuck)
}

// removeOne returns the bytes that it freed, or else a doubt. The release is checked
// before the copy leaves service, and again after the read, which can take hours.
func (p *Run) removeOne(ctx context.Context, pruner *aside.Pruner, id client.ItemID) (size uint64, doubt, err error) {
	if doubt = p.stillReleased(ctx, id, p.release.Check); doubt != nil {
		return 0, doubt, nil
	}
	size, removed, err := pruner.Remove(id, p.copies[id].Written, func() bool {
		if doubt = p.readElsewhere(ctx, id); doubt == nil {
			doubt = p.stillReleased(ctx, id, p.release.Recheck)
		}
		return doubt == nil
	})
	if !removed {
		doubt = cmp.Or(doubt, err, errors.New("it has been uploaded again"))
	}
	return size, doubt, err
}

var errExposed = errors.New("an earlier release stored it where a web server may be serving it; if none serves this folder, run `auditmesh provider hide-uploads` once")

// A releaseCheck is Release.Check or Release.Recheck.
type releaseCheck func(context.Context, *client.Verdict, client.ItemID, client.Basis) error

func (p *Run) stillReleased(ctx context.Context, id client.ItemID, check releaseCheck) error {
	if p.copies[id].Exposed {
		return errExposed
	}
	v, err := p.latest(ctx)
	if err != nil {
		return err
	}
	basis, err := p.store.Basis(id)
	if err = cmp.Or(err, p.checkStore()); err != nil {
		return err
	}
	return check(ctx, v, id, basis)
}

// readElsewhere returns nil if a released item has been dropped, or if one other
// holder or its stripes have just served all of it.
func (p *Run) readElsewhere(ctx context.Context, id client.ItemID) error {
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
	if err := p.noneServesFromHere(ctx, item); err != nil {
		return err
	}
	err = errors.New("no other holder passes")
	for _, holder := range item.Passing() {
		from := fetch.Source{URL: holder.Provider.URL, Stock: holder.Provider.Stock}
		var right uint64
		if right, err = p.fetcher.Read(ctx, io.Discard, from, id, item.Size, 0, item.Size); err == nil {
			return nil
		} else if errors.Is(err, content.ErrMismatch) {
			_ = v.ReportDamage(ctx, holder.Provider.ID, id, right) // the next try reports it again
		}
		err = fmt.Errorf("holder %q did not serve it: %w", holder.Provider.Name, err)
	}
	if len(item.Layouts) > 0 {
		return p.readFromStripes(ctx, v, item)
	}
	return err
}

// noneServesFromHere returns an error if another holder may be serving this folder. One with no key
// leaves no record of that, but a daemon lacks the item while this copy is set aside. A stock server may not.
func (p *Run) noneServesFromHere(ctx context.Context, item *client.Item) error {
	for _, holder := range item.Holders {
		if holder.Provider.Key == p.key {
			return fmt.Errorf("holder %q has this provider's key", holder.Provider.Name)
		}
		keyless := holder.Provider.Key == keys.SignKey{}
		if holder.Status.Passes() || holder.Status == client.CopyUnproven || keyless && holder.Status != client.CopyLost {
			from := fetch.Source{URL: holder.Provider.URL, Stock: holder.Provider.Stock}
			if _, err := p.fetcher.Read(ctx, io.Discard, from, item.ID, item.Size, 0, min(item.Size, 1)); err != nil {
				return fmt.Errorf("holder %q did not serve it: %w", holder.Provider.Name, err)
			}
			if !from.Stock {
				continue
			}
			if err := p.servesAnotherFile(ctx, from.URL, item.ID); err != nil {
				return fmt.Errorf("holder %q may be serving this folder: %w", holder.Provider.Name, err)
			}
		}
	}
	return nil
}

// latest keeps the verdict current through a run, which can take days.
func (p *Run) latest(ctx context.Context) (*client.Verdict, error) {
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
