package archive

import (
	"cmp"
	"context"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/auditmesh/auditmesh/internal/archive/catalog"
	"github.com/auditmesh/auditmesh/internal/challenge/fetch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider"
)

const (
	// How many items are copied at once, unless Copying says. One of up to
	// smallItem bytes spends its time waiting for round trips and syncs.
	largeAtOnce = 8
	smallAtOnce = 64
	smallItem   = 1 << 20
	// itemsPerChange bounds the work that a crash can waste.
	itemsPerChange = 20_000
	// maxPaths is how many local files are tried for one item. Past half of
	// these, only files that look unchanged are.
	maxPaths = 8
)

// itemsPerRound bounds the tasks and paths in memory. Each round reads the manifest.
var itemsPerRound = 250_000

// Copying says how new copies are made.
type Copying struct {
	// Fetcher reaches the providers.
	Fetcher *fetch.Fetcher
	// Targets admits providers for new copies. Nil admits all.
	Targets func(mesh.ProviderID) bool
	// MaxBytes caps the bytes uploaded, unless it is 0. An item that does not fit
	// is left for later, and smaller ones after it still go.
	MaxBytes uint64
	// DryRun chooses providers, but sends and signs nothing.
	DryRun bool
	// Made, unless nil, hears of each copy, from one goroutine at a time.
	Made func(Copy)
	// Parallel is how many items are copied at once. The default goes by their size.
	Parallel int
	// Stall is how long an upload may make no progress before the provider is
	// given up on. The default is two minutes.
	Stall time.Duration
}

// Copied says what was copied, or in a dry run what would be.
type Copied struct {
	Copies   Listing[Copy]    `json:"copies"`
	Bytes    uint64           `json:"bytes"`
	Released uint64           `json:"released"` // old placements that new copies replaced
	Deferred uint64           `json:"deferred"` // items left for later by MaxBytes
	Failed   Listing[Problem] `json:"failed"`   // items that are still short of copies
}

// Copy is one upload.
type Copy struct {
	Item     mesh.ItemID `json:"item"`
	Size     uint64      `json:"size"`
	Provider string      `json:"provider"`
}

// A copier runs tasks. The catalog names a copy only after its provider has
// confirmed it, so a new copy is due at once.
type copier struct {
	Copying
	archive  *Archive
	known    []catalog.Provider
	pool     *pool
	files    map[mesh.ItemID][]string // of this round's items
	left     uint64                   // of MaxBytes
	uploader provider.Uploader

	mu      sync.Mutex
	report  Copied
	changed []catalog.Item
}

// beginCopying is begin, except that a dry run needs neither lock nor key.
func (a *Archive) beginCopying(how Copying) error {
	if how.DryRun {
		return nil
	}
	return a.begin()
}

// runTasks does tasks in order, and signs what succeeded even if ctx ends.
func (a *Archive) runTasks(ctx context.Context, tasks []task, how Copying) (*Copied, error) {
	return a.runRounds(ctx, how, func() (round []task, _ error) {
		n := min(len(tasks), itemsPerRound)
		round, tasks = tasks[:n], tasks[n:]
		return round, nil
	})
}

// runRounds is runTasks for tasks that next lists as they are needed, until a round is not full.
func (a *Archive) runRounds(ctx context.Context, how Copying, next func() ([]task, error)) (*Copied, error) {
	c, err := a.newCopier(how)
	if err != nil {
		return nil, err
	}
	for {
		tasks, err := next()
		if err == nil && len(tasks) > 0 {
			err = c.round(ctx, tasks)
		}
		if err != nil || len(tasks) < itemsPerRound {
			return &c.report, err
		}
	}
}

func (c *copier) round(ctx context.Context, tasks []task) error {
	if err := c.findFiles(tasks); err != nil {
		return err
	}
	for batch := range slices.Chunk(c.withinCap(tasks), itemsPerChange) {
		var err error
		if c.runAll(ctx, batch); len(c.changed) > 0 && !c.DryRun {
			err = c.archive.commit(catalog.Draft{Items: catalog.Sorted(c.changed...)})
		}
		if c.changed = nil; err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
	}
	return nil
}

func (how Copying) atOnce() int { return cmp.Or(max(how.Parallel, 0), smallAtOnce) }

func (c *copier) runAll(ctx context.Context, tasks []task) {
	var workers sync.WaitGroup
	defer workers.Wait()
	room := semaphore.NewWeighted(int64(c.atOnce()))
	for _, t := range tasks {
		weight := int64(1)
		if c.Parallel <= 0 && t.item.Size > smallItem {
			weight = smallAtOnce / largeAtOnce
		}
		switch {
		case room.Acquire(ctx, weight) != nil:
			return
		case c.DryRun: // in order, so that the plan is repeatable
			c.run(ctx, t)
			room.Release(weight)
		default:
			workers.Go(func() { c.run(ctx, t); room.Release(weight) })
		}
	}
}

func (c *copier) findFiles(tasks []task) error {
	c.files = make(map[mesh.ItemID][]string, len(tasks))
	for _, t := range tasks {
		c.files[t.item.ID] = nil
	}
	wanted := func(id mesh.ItemID) bool { paths, asked := c.files[id]; return asked && len(paths) < maxPaths }
	return c.archive.filesOf(wanted, func(f File) error {
		if paths := c.files[f.ID]; len(paths) < maxPaths/2 || looksUnchanged(f) {
			c.files[f.ID] = append(paths, f.Path)
		}
		return nil
	})
}

func looksUnchanged(f File) bool {
	info, err := os.Stat(f.Path)
	return err == nil && uint64(info.Size()) == f.Size && info.ModTime().UnixNano() == f.Modified
}

func (a *Archive) newCopier(how Copying) (c *copier, err error) {
	c = &copier{Copying: how, archive: a, known: a.Version.Providers(), left: how.MaxBytes}
	c.uploader = provider.Uploader{HTTP: how.Fetcher.HTTPClient(), Secret: a.secret}
	if t, ok := c.uploader.HTTP.Transport.(*http.Transport); ok {
		t.MaxIdleConns = c.atOnce()
	}
	c.pool, err = newPool(a.Version, how.Targets)
	return c, err
}

// withinCap trims tasks to MaxBytes. One that has nothing to read from takes
// none of the cap, or lost items would starve the repair of all others.
func (c *copier) withinCap(tasks []task) (kept []task) {
	for _, t := range tasks {
		if len(t.sources)+len(c.files[t.item.ID]) == 0 && t.item.Size > 0 {
			c.report.Failed.add(Problem{t.item.ID.String(), "no local file or holder is left to read it from"})
			continue
		}
		if c.MaxBytes > 0 && t.item.Size > 0 {
			if fit := c.left / t.item.Size; fit < uint64(t.need) {
				c.report.Deferred++
				t.need = int(fit)
			}
			c.left -= uint64(t.need) * t.item.Size
		}
		if t.need > 0 {
			kept = append(kept, t)
		}
	}
	return kept
}
