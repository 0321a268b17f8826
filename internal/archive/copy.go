package archive

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// How many items are copied at once, unless Copying says. One of up to
	// smallItem bytes spends its time waiting for round trips and syncs.
	largeAtOnce = 8
	smallAtOnce = 64
	smallItem   = 1 << 20
	// itemsPerChange and timePerChange bound the work that a crash can waste.
	itemsPerChange = 20_000
	timePerChange  = 10 * time.Minute
	// Even once interrupted, a copier waits signPatience for another command to
	// finish its change, trying every signRetry.
	signPatience = 5 * time.Minute
	signRetry    = 50 * time.Millisecond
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
	// Trials admits further providers, if they hold nothing, for a few spare copies each.
	Trials func(mesh.ProviderID) bool
	// MaxBytes caps the bytes uploaded, unless it is 0. An item that does not fit
	// is left for later, and smaller ones after it still go.
	MaxBytes uint64
	// DryRun chooses providers, but sends and signs nothing.
	DryRun bool
	// Made, unless nil, hears of each copy, from one goroutine at a time.
	Made func(Copy)
	// Listed, unless nil, is called after each change that is signed midway, and may submit it.
	Listed func()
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
	// Outdated counts the items that were replaced before they got any copy.
	Outdated uint64 `json:"outdated"`
	// NamesStored reports that a new manifest is in the mesh, and NamesFailed why one is not.
	NamesStored bool   `json:"names_stored,omitempty"`
	NamesFailed string `json:"names_failed,omitempty"`
	// StruckOut is the providers that were given up on, each with its last error.
	StruckOut Listing[Problem] `json:"struck_out"`
}

// Copy is one upload.
type Copy struct {
	Item     mesh.ItemID `json:"item"`
	Size     uint64      `json:"size"`
	Provider string      `json:"provider"`
}

// A copier runs tasks. The catalog names a copy only after its provider has
// confirmed it, so a new copy is due at once.
//
// It holds the folder only to sign. Its tasks come from the version that it began
// with, and what they did is then merged into whatever version is the newest.
type copier struct {
	Copying
	archive  *Archive
	pool     *pool
	reader   *reader
	files    map[mesh.ItemID][]string // of this round's items
	outdated map[mesh.ItemID]bool     // of those, the ones that are only earlier versions
	uploader upload.Uploader
	holdBack bool // sign nothing: the caller lists what was done

	mu     sync.Mutex
	known  []catalog.Provider
	left   uint64 // of MaxBytes, after the copies that are made or under way
	report Copied
	done   []result // since signed
	signed time.Time
}

// A result is the new holders of an item, and those that they may replace.
type result struct {
	item           catalog.Item // as the task found it
	added, replace []mesh.ProviderID
}

// beginCopying checks that changes can be signed. A dry run needs neither lock nor key.
func (a *Archive) beginCopying(how Copying) error {
	if how.DryRun {
		return nil
	}
	return a.Ready()
}

// work does the task that plan gives each item of todo, in order, and signs what
// succeeded even if ctx ends.
func (a *Archive) work(ctx context.Context, todo *backlog, how Copying, plan func(catalog.Item) task) (*Copied, error) {
	c, err := a.newCopier(how)
	if err != nil {
		return nil, err
	}
	var tasks []task
	err = todo.each(func(id mesh.ItemID) error {
		it, _, err := c.reader.version.Item(id)
		if err != nil {
			return err
		}
		if tasks = append(tasks, plan(it)); len(tasks) == itemsPerRound {
			err, tasks = c.round(ctx, tasks), tasks[:0]
		}
		return err
	})
	if err == nil && len(tasks) > 0 {
		err = c.round(ctx, tasks)
	}
	c.report.StruckOut = c.pool.struck
	return &c.report, err
}

func (c *copier) round(ctx context.Context, tasks []task) error {
	if err := c.findFiles(tasks); err != nil {
		return err
	}
	err := c.runAll(ctx, tasks)
	if err == nil {
		err = c.sign()
	}
	return cmp.Or(err, ctx.Err())
}

func (c *copier) runAll(ctx context.Context, tasks []task) error {
	running, stop := context.WithCancel(ctx)
	defer stop()
	var workers sync.WaitGroup
	err := c.launch(running, tasks, &workers)
	if err != nil {
		stop()
	}
	workers.Wait()
	return err
}

// atOnce returns the room for items under way, given what the user asked for, if
// anything, and weigh how much of it an item takes.
func atOnce(parallel int) int64 { return int64(cmp.Or(max(parallel, 0), smallAtOnce)) }

func weigh(parallel int, size uint64) int64 {
	if parallel <= 0 && size > smallItem {
		return smallAtOnce / largeAtOnce
	}
	return 1
}

// launch starts tasks as there is room for them, until ctx ends, and signs now
// and then what they have done.
func (c *copier) launch(ctx context.Context, tasks []task, workers *sync.WaitGroup) error {
	room := semaphore.NewWeighted(atOnce(c.Parallel))
	for _, t := range tasks {
		weight := weigh(c.Parallel, t.item.Size)
		if room.Acquire(ctx, weight) != nil {
			break
		}
		if !c.holdBack && c.changeIsDue() {
			if err := c.sign(); err != nil {
				return err
			}
			if c.Listed != nil && !c.DryRun {
				c.Listed()
			}
		}
		switch t.need = c.admit(t, workers); {
		case t.need == 0:
			room.Release(weight)
		case c.DryRun: // in order, so that the plan is repeatable
			c.run(ctx, t)
			room.Release(weight)
		default:
			workers.Go(func() { c.run(ctx, t); room.Release(weight) })
		}
	}
	return nil
}

func (c *copier) changeIsDue() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.done) >= itemsPerChange || c.archive.Now().Sub(c.signed) >= timePerChange
}

// sign lists the copies that are confirmed so far. Other tasks go on meanwhile.
func (c *copier) sign() error {
	c.mu.Lock()
	done, a := c.done, c.archive
	c.done, c.signed = nil, a.Now()
	c.mu.Unlock()
	if len(done) == 0 || c.DryRun {
		return nil
	}
	err := a.begin()
	for limit := time.Now().Add(signPatience); errors.Is(err, ErrBusy) && time.Now().Before(limit); err = a.begin() {
		time.Sleep(signRetry)
	}
	if err == nil {
		err = c.merge(done)
	}
	return errors.Join(err, a.Close())
}

// merge signs results into the newest version. It releases one old copy for each
// that is new to that version, so commands that overlap never leave an item fewer.
func (c *copier) merge(done []result) error {
	v := c.archive.Version
	var changed []catalog.Item
	for _, r := range done {
		it, listed, err := v.Item(r.item.ID)
		if err != nil {
			return err
		}
		had := len(it.Holders)
		for _, p := range r.added {
			if _, holds := it.Holder(p); !holds && !v.Providers()[p].Retired {
				it.Holders = append(it.Holders, catalog.Holder{Provider: p})
			}
		}
		if !listed || len(it.Holders) == had {
			continue
		}
		for _, p := range r.replace {
			if len(it.Holders) > had {
				it.Holders = slices.DeleteFunc(it.Holders, func(h catalog.Holder) bool { return h.Provider == p })
			}
		}
		changed = append(changed, it)
	}
	c.mu.Lock()
	c.known = v.Providers()
	c.mu.Unlock()
	if len(changed) == 0 {
		return nil
	}
	return c.archive.commit(catalog.Draft{Items: catalog.Sorted(changed...)})
}

// provider returns a provider's record, as of the last change signed.
func (c *copier) provider(id mesh.ProviderID) *catalog.Provider {
	c.mu.Lock()
	defer c.mu.Unlock()
	return &c.known[id]
}

func (c *copier) findFiles(tasks []task) error {
	c.files, c.outdated = make(map[mesh.ItemID][]string, len(tasks)), map[mesh.ItemID]bool{}
	for _, t := range tasks {
		c.files[t.item.ID] = nil
	}
	wanted := func(id mesh.ItemID) bool { paths, asked := c.files[id]; return asked && len(paths) < maxPaths }
	return c.archive.filesOf(wanted, func(f File) error {
		if paths := c.files[f.ID]; f.Earlier {
			c.outdated[f.ID] = true
		} else if len(paths) < maxPaths/2 || looksUnchanged(f) {
			c.files[f.ID] = append(paths, f.Path)
		}
		return nil
	})
}

func looksUnchanged(f File) bool {
	info, err := os.Stat(f.Path)
	return err == nil && uint64(info.Size()) == f.Size && info.ModTime().Equal(f.ModTime())
}

func (a *Archive) newCopier(how Copying) (c *copier, err error) {
	c = &copier{Copying: how, archive: a, known: a.Version.Providers(), left: how.MaxBytes, signed: a.Now()}
	if c.reader, err = a.newReader(how.Fetcher, nil); err != nil {
		return nil, err
	}
	c.uploader = upload.Uploader{HTTP: how.Fetcher.HTTPClientFor(int(atOnce(c.Parallel))), Secret: a.secret}
	c.pool, err = newPool(a.Version, how.Targets, how.Trials)
	return c, err
}

// admit returns how many of a task's copies may be tried, and sets their bytes
// aside. Copies that fail give theirs back, or items that cannot be read would
// starve the repair of all others. So it waits for those under way before it
// leaves any for later.
func (c *copier) admit(t task, underWay *sync.WaitGroup) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	size := t.item.Size
	if len(t.item.Holders)+len(c.files[t.item.ID]) == 0 && size > 0 {
		if c.outdated[t.item.ID] {
			c.report.Outdated++
		} else {
			c.report.Failed.add(Problem{t.item.ID.String(), "no local file or holder is left to read it from"})
		}
		return 0
	}
	if c.MaxBytes == 0 || size == 0 {
		return t.need
	}
	if c.left/size < uint64(t.need) {
		c.mu.Unlock()
		underWay.Wait()
		c.mu.Lock()
	}
	fit := min(c.left/size, uint64(t.need))
	if c.left -= fit * size; fit < uint64(t.need) {
		c.report.Deferred++
	}
	return int(fit)
}
