package place

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	DefaultStall = 2 * time.Minute
	// A provider that has all of an item gets a further second for each storeRate
	// bytes, to sync it or send it on to a bucket.
	storeRate = 1 << 20
)

// A task asks for more copies of one item.
type task struct {
	item catalog.Item
	need int
	rank health.Rank
	// doubtful lists the holders that are read last, if no local file has it.
	doubtful []mesh.ProviderID
	// replace lists holders, one of which is released for each copy made. A copy
	// is thus never given up before its replacement is on disk.
	replace []mesh.ProviderID
	// rewrite lists holders whose damaged copy may be overwritten, if no other
	// provider can take one.
	rewrite []mesh.ProviderID
	// offerTrial lets a provider on trial have one more copy than is needed.
	offerTrial bool
	// surplus is how many copies the item has beyond those asked for. need allows for them.
	surplus int
	// keepOld notes the replaced copies as superseded, in place of releasing them.
	// awaitsVerdict means that only their release is left to do.
	keepOld, awaitsVerdict bool
}

func (c *copier) run(ctx context.Context, t task) {
	source := &source{copier: c, task: t}
	defer source.close()
	it := t.item
	it.Holders = slices.Clone(it.Holders)
	added, err := c.addCopies(ctx, source, &it, t.need)
	if t.offerTrial && len(added) == t.need && len(t.item.Holders) == 0 {
		added = append(added, c.addTrialCopy(ctx, source, it)...)
	}
	released := t.replace[:min(len(added), len(t.replace))]
	var rewritten []mesh.ProviderID
	for _, id := range t.rewrite {
		if len(added)+len(rewritten) < t.need && !slices.Contains(released, id) && c.upload(ctx, source, id) == nil {
			rewritten = append(rewritten, id)
		}
	}
	made := slices.Concat(added, rewritten)
	c.count([]result{{item: it, added: rewritten}}) // they are listed already

	c.mu.Lock()
	defer c.mu.Unlock()
	if len(added) > 0 {
		c.done = append(c.done, result{t.item, added, slices.Clone(t.replace), t.keepOld})
	}
	for _, id := range made {
		if c.uploads, c.uploaded = c.uploads+1, c.uploaded+it.Size; c.Made != nil {
			c.Made(transfer.Copy{Item: it.ID, Size: it.Size, Provider: c.known[id].Name})
		}
		if placed := (health.Placed{Item: it.ID, Provider: id}); c.health.Lost[placed] || c.health.Unavailable[placed] != 0 {
			c.mended[placed] = true
		}
	}
	c.left += uint64(max(t.need-len(made), 0)) * it.Size
	if len(made) < t.need && ctx.Err() == nil {
		c.report.Failed.Add(archive.Problem{What: it.ID.String(), Why: err.Error()})
	}
	c.archive.Progress(c.uploads, c.uploaded)
}

// addCopies uploads to new providers, moving on from any that fails, and adds
// them to its holders. The error says why there are fewer than need.
func (c *copier) addCopies(ctx context.Context, source *source, it *catalog.Item, need int) (added []mesh.ProviderID, err error) {
	var tried []mesh.ProviderID
	why := errors.New("no other provider has room and takes uploads, of those that pass or are new; one that fails, or whose pass has lapsed, never gets an item's only good copy")
	for len(added) < need {
		target := c.pool.reserve(*it, tried, c.health.CanSpare(*it, source.task.replace...))
		if target == nil {
			return added, why
		}
		tried = append(tried, target.ID)
		err := c.upload(ctx, source, target.ID)
		if err == nil {
			added, it.Holders = append(added, target.ID), append(it.Holders, catalog.Holder{Provider: target.ID})
		} else {
			c.pool.cancel(target.ID, it.Size)
			why = err
		}
		if source.err != nil || ctx.Err() != nil {
			return added, why
		}
	}
	return added, nil
}

// addTrialCopy returns the provider on trial that took a copy, if any did.
func (c *copier) addTrialCopy(ctx context.Context, source *source, it catalog.Item) []mesh.ProviderID {
	target := c.pool.reserveTrial(it)
	if target == nil {
		return nil
	}
	if c.upload(ctx, source, target.ID) != nil {
		c.pool.cancel(target.ID, it.Size)
		return nil
	}
	return []mesh.ProviderID{target.ID}
}

// errSpoiled means that an upload failed through no fault of the provider.
var errSpoiled = errors.New("the imported file changed or failed during the upload")

// upload stores a source's item at a provider.
func (c *copier) upload(ctx context.Context, source *source, target mesh.ProviderID) error {
	if c.DryRun {
		return nil
	}
	for {
		if err := c.tryUpload(ctx, source, c.provider(target)); !errors.Is(err, errSpoiled) {
			return err
		}
	}
}

func (c *copier) tryUpload(ctx context.Context, source *source, to *catalog.Provider) error {
	if err := source.find(ctx); err != nil {
		return err
	}
	end, err := c.pool.takeTurn(ctx, to.ID)
	if err != nil {
		return fmt.Errorf("provider %q: %w", to.Name, err)
	}
	if err = c.sendInTurn(ctx, source, to); err != nil && ctx.Err() == nil && source.spoiled(ctx) {
		err = errSpoiled
	}
	end(err)
	return err
}

func (c *copier) send(ctx context.Context, source *source, to *catalog.Provider) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	it, stall, file := source.task.item, cmp.Or(c.Stall, DefaultStall), source.open(ctx)
	defer file.Close()
	watchdog := time.AfterFunc(stall, func() { cancel(fmt.Errorf("%w for %v", transfer.ErrStalled, stall)) })
	defer watchdog.Stop()
	unsent := it.Size
	data := io.TeeReader(file, transfer.OnWrite(func(n int) {
		limit := stall
		if unsent -= uint64(n); unsent == 0 {
			limit += time.Duration(it.Size/storeRate) * time.Second
		}
		watchdog.Reset(limit)
	}))
	c.mu.Lock()
	uploader := c.uploader
	c.mu.Unlock()
	uploader.Holds, uploader.Capacity = c.pool.holding[to.ID], to.Capacity
	err := uploader.Upload(ctx, to.URL, to.Key, it.ID, it.Size, data)
	if errors.Is(err, fetch.ErrForbidden) {
		return fmt.Errorf("provider %q at %s: %w", to.Name, to.URL, fetch.ErrForbidden)
	} else if err != nil {
		return fmt.Errorf("provider %q: %w", to.Name, err)
	}
	return nil
}

// noteBasis makes later uploads name the newest change, so that no earlier drop or release
// frees their copies. They cannot ask the archive, which signing reads afresh meanwhile.
func (c *copier) noteBasis() error {
	store := c.archive.Store
	first, err := store.Header(1)
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.uploader.Basis = upload.Basis{Chain: first.Ref().Root, Seq: store.Head().Seq}
	return nil
}
