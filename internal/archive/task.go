package archive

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
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	defaultStall = 2 * time.Minute
	// A provider that has all of an item gets a further second for each storeRate
	// bytes, to sync it or send it on to a bucket.
	storeRate = 1 << 20
)

// A task asks for more copies of one item.
type task struct {
	item catalog.Item
	need int
	// doubtful lists the holders that are read last, if no local file has it.
	doubtful []mesh.ProviderID
	// replace lists holders, one of which is released for each copy made. A copy
	// is thus never given up before its replacement is on disk.
	replace []mesh.ProviderID
	// rewrite lists holders whose damaged copy may be overwritten, if no other
	// provider can take one.
	rewrite []mesh.ProviderID
}

func (c *copier) run(ctx context.Context, t task) {
	source := &source{copier: c, task: t}
	defer source.close()
	it := t.item
	it.Holders = slices.Clone(it.Holders)
	added, err := c.addCopies(ctx, source, &it, t.need)
	released := t.replace[:min(len(added), len(t.replace))]
	made := slices.Clone(added)
	for _, id := range t.rewrite {
		if len(made) < t.need && !slices.Contains(released, id) && c.upload(ctx, source, id) == nil {
			made = append(made, id)
		}
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	if len(added) > 0 {
		c.done = append(c.done, result{t.item, added, t.replace})
	}
	for _, id := range made {
		upload := Copy{it.ID, it.Size, c.known[id].Name}
		if c.report.Copies.add(upload); c.Made != nil {
			c.Made(upload)
		}
		c.report.Bytes += it.Size
	}
	c.left += uint64(t.need-len(made)) * it.Size
	c.report.Released += uint64(len(released))
	if len(made) < t.need && ctx.Err() == nil {
		c.report.Failed.add(Problem{it.ID.String(), err.Error()})
	}
	c.archive.Progress(uint64(c.report.Copies.Count), c.report.Bytes)
}

// addCopies uploads to new providers, moving on from any that fails, and adds
// them to its holders. The error says why there are fewer than need.
func (c *copier) addCopies(ctx context.Context, source *source, it *catalog.Item, need int) (added []mesh.ProviderID, err error) {
	var tried []mesh.ProviderID
	why := errors.New("no other provider has room and takes uploads, of those that pass or are new")
	for len(added) < need {
		target := c.pool.reserve(*it, tried, len(it.Holders) > len(source.task.replace))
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

func (c *copier) upload(ctx context.Context, source *source, target mesh.ProviderID) error {
	if c.DryRun {
		return nil
	}
	it, to := source.task.item, c.provider(target)
	file, err := source.open(ctx)
	if err != nil {
		return err
	}
	basis, err := c.archive.basis()
	if err != nil {
		return err
	}
	end, err := c.pool.takeTurn(ctx, to.ID)
	if err != nil {
		return fmt.Errorf("provider %q: %w", to.Name, err)
	}
	defer func() { end(err) }()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stall := cmp.Or(c.Stall, defaultStall)
	watchdog := time.AfterFunc(stall, func() { cancel(fmt.Errorf("the upload stalled for %v", stall)) })
	defer watchdog.Stop()
	unsent := it.Size
	data := io.TeeReader(io.NewSectionReader(file, 0, int64(it.Size)), onWrite(func(n int) {
		limit := stall
		if unsent -= uint64(n); unsent == 0 {
			limit += time.Duration(it.Size/storeRate) * time.Second
		}
		watchdog.Reset(limit)
	}))
	uploader := c.uploader
	uploader.Basis = basis
	uploader.Holds = c.pool.holding[to.ID]
	err = uploader.Upload(ctx, to.URL, to.Key, it.ID, it.Size, data)
	if errors.Is(err, fetch.ErrForbidden) {
		return fmt.Errorf("provider %q at %s: %w", to.Name, to.URL, fetch.ErrForbidden)
	} else if err != nil {
		return fmt.Errorf("provider %q: %w", to.Name, err)
	}
	return nil
}

// basis names the newest change, so that no earlier drop or release frees a copy that is uploaded now.
func (a *Archive) basis() (upload.Basis, error) {
	first, err := a.Store.Header(1)
	if err != nil {
		return upload.Basis{}, err
	}
	return upload.Basis{Chain: first.Ref().Root, Seq: a.Store.Head().Seq}, nil
}

// onWrite is a writer that only reports how much is written to it.
type onWrite func(n int)

func (f onWrite) Write(b []byte) (int, error) {
	f(len(b))
	return len(b), nil
}
