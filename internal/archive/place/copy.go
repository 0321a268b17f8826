package place

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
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

// Copied says which copies were signed into the catalog, or in a dry run would be.
type Copied struct {
	Copies   archive.Listing[transfer.Copy]   `json:"copies"`
	Bytes    uint64                           `json:"bytes"`
	Released uint64                           `json:"released"` // old placements that new copies replaced
	Deferred uint64                           `json:"deferred"` // items left for later by MaxBytes
	Failed   archive.Listing[archive.Problem] `json:"failed"`   // items that are still short of copies
	// Outdated counts the items that were replaced before they got any copy.
	Outdated uint64 `json:"outdated"`
	// Relisted counts the imported files' items that the catalog lacked, or had with a wrong size.
	Relisted uint64 `json:"relisted,omitempty"`
	// NamesStored reports that a new manifest is in the mesh, and NamesFailed why one is not.
	NamesStored bool   `json:"names_stored,omitempty"`
	NamesFailed string `json:"names_failed,omitempty"`
	// StruckOut is the providers that were given up on, each with its last error.
	StruckOut archive.Listing[archive.Problem] `json:"struck_out"`
}

// A copier runs tasks. The catalog names a copy only after its provider has
// confirmed it, so a new copy is due at once.
//
// It holds the folder only to sign. Its tasks come from the version that a pass began
// with, and what they did is then merged into whatever version is the newest.
type copier struct {
	transfer.Copying
	archive  *archive.Archive
	began    uint64 // the newest change when the command began
	health   *health.Health
	pool     *pool
	reader   *transfer.Reader
	files    map[mesh.ItemID][]string // of this round's items
	outdated map[mesh.ItemID]bool     // of those, the ones that are only earlier versions
	uploader upload.Uploader
	probed   bool
	holdBack bool // sign nothing: the caller lists what was done

	mu                sync.Mutex
	known             []catalog.Provider
	left              uint64 // of MaxBytes, after the copies that are made or under way
	report            Copied
	uploads, uploaded uint64                 // the count and bytes of those confirmed, listed or not
	mended            map[health.Placed]bool // lost copies that have been uploaded again
	done              []result               // since signed
	signed            time.Time
}

// A result is the new holders of an item, and those that they replace, as far as they are as many.
type result struct {
	item           catalog.Item // as the task found it
	added, replace []mesh.ProviderID
	keepOld        bool
}

// beginCopying checks that changes can be signed. A dry run needs neither lock nor key.
func beginCopying(a *archive.Archive, how transfer.Copying) error {
	if how.DryRun {
		return nil
	}
	return a.Ready()
}

// work does the task that plan gives each item of todo, in order, and signs what
// succeeded even if ctx ends.
func (c *copier) work(ctx context.Context, todo *backlog, plan func(catalog.Item) task) error {
	var tasks []task
	err := todo.each(func(id mesh.ItemID) error {
		it, _, err := c.reader.Version.Item(id)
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
	return err
}

func (c *copier) round(ctx context.Context, tasks []task) error {
	if err := c.findFiles(ctx, tasks); err != nil {
		return err
	}
	var later []task
	err := c.runAll(ctx, tasks, &later)
	if err == nil {
		err = c.sign()
	}
	if err == nil && len(later) > 0 {
		if c.Listed != nil {
			c.Listed()
		}
		if err = c.runAll(ctx, later, nil); err == nil {
			err = c.sign()
		}
	}
	return cmp.Or(err, ctx.Err())
}

func (c *copier) runAll(ctx context.Context, tasks []task, later *[]task) error {
	if len(tasks) > 0 {
		c.probeIdle(ctx)
	}
	running, stop := context.WithCancel(ctx)
	defer stop()
	var workers sync.WaitGroup
	err := c.launch(running, tasks, later, &workers)
	if err != nil {
		stop()
	}
	workers.Wait()
	return err
}

// launch starts tasks as there is room for them, until ctx ends, and signs now
// and then what they have done. It leaves unpromising ones in later, unless that is nil.
func (c *copier) launch(ctx context.Context, tasks []task, later *[]task, workers *sync.WaitGroup) error {
	room := semaphore.NewWeighted(transfer.AtOnce(c.Parallel))
	for _, t := range tasks {
		weight := transfer.Weigh(c.Parallel, t.item.Size)
		if room.Acquire(ctx, weight) != nil {
			break
		}
		if later != nil && c.unpromising(t) {
			*later = append(*later, t)
			room.Release(weight)
			continue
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
		c.count(done)
		return nil
	}
	err := a.Begin()
	for limit := time.Now().Add(signPatience); errors.Is(err, archive.ErrBusy) && time.Now().Before(limit); err = a.Begin() {
		time.Sleep(signRetry)
	}
	if err == nil {
		err = cmp.Or(c.merge(done), c.noteBasis())
	}
	return errors.Join(err, a.Close())
}

// merge signs results into the newest version. It releases one old copy for each
// that is new to that version, so commands that overlap never leave an item fewer.
// What they have made pointless is left out, and the next pass finds the item short.
func (c *copier) merge(done []result) error {
	v := c.archive.Version
	var changed []catalog.Item
	var merged []result
	kept := superseded{}
	for _, r := range done {
		it, listed, err := v.Item(r.item.ID)
		if err != nil {
			return err
		}
		holds := func(p mesh.ProviderID) bool { _, holds := it.Holder(p); return holds }
		r.added = slices.DeleteFunc(r.added, func(p mesh.ProviderID) bool { return holds(p) || v.Providers()[p].Retired })
		if !listed || len(r.added) == 0 {
			continue
		}
		r.replace = slices.DeleteFunc(r.replace, func(p mesh.ProviderID) bool { return !holds(p) })
		if r.keepOld {
			for i, p := range r.replaced() {
				kept[health.Placed{Item: it.ID, Provider: p}] = r.added[i]
			}
		}
		it.Holders = slices.DeleteFunc(it.Holders, func(h catalog.Holder) bool { return slices.Contains(r.released(), h.Provider) })
		for _, p := range r.added {
			it.Holders = append(it.Holders, catalog.Holder{Provider: p})
		}
		changed, merged = append(changed, it), append(merged, r)
	}
	c.mu.Lock()
	c.known = v.Providers()
	c.mu.Unlock()
	c.pool.unseatRetired(v.Providers())
	if len(changed) == 0 {
		return nil
	}
	if len(kept) > 0 { // first, since the note counts only for copies whose replacements are listed
		all := loadSuperseded(c.archive)
		maps.Copy(all, kept)
		if err := saveSuperseded(c.archive, all); err != nil {
			return err
		}
	}
	err := c.archive.Commit(catalog.Draft{Items: catalog.Sorted(changed...)})
	if err == nil {
		c.count(merged)
	}
	return err
}

func (r result) replaced() []mesh.ProviderID { return r.replace[:min(len(r.added), len(r.replace))] }

func (r result) released() []mesh.ProviderID {
	if r.keepOld {
		return nil
	}
	return r.replaced()
}

// count reports results that the catalog lists.
func (c *copier) count(listed []result) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range listed {
		for _, p := range r.added {
			c.report.Copies.Add(transfer.Copy{Item: r.item.ID, Size: r.item.Size, Provider: c.known[p].Name})
			c.report.Bytes += r.item.Size
		}
		c.report.Released += uint64(len(r.released()))
	}
}

// provider returns a provider's record, as of the last change signed.
func (c *copier) provider(id mesh.ProviderID) *catalog.Provider {
	c.mu.Lock()
	defer c.mu.Unlock()
	return &c.known[id]
}

func (c *copier) findFiles(ctx context.Context, tasks []task) error {
	c.files, c.outdated = make(map[mesh.ItemID][]string, len(tasks)), map[mesh.ItemID]bool{}
	for _, t := range tasks {
		c.files[t.item.ID] = nil
	}
	wanted := func(id mesh.ItemID) bool { paths, asked := c.files[id]; return asked && len(paths) < maxPaths }
	return names.FilesOf(c.archive, wanted, func(f names.File) error {
		if paths := c.files[f.ID]; f.Earlier {
			c.outdated[f.ID] = true
		} else if len(paths) < maxPaths/2 || looksUnchanged(ctx, f) {
			c.files[f.ID] = append(paths, f.Path)
		}
		return nil
	})
}

func looksUnchanged(ctx context.Context, f names.File) bool {
	info, err := transfer.StatPatiently(ctx, f.Path)
	return err == nil && uint64(info.Size()) == f.Size && info.ModTime().Equal(f.ModTime())
}

// newCopier returns a copier that is ready once refresh has run.
func newCopier(a *archive.Archive, how transfer.Copying) *copier {
	c := &copier{Copying: how, archive: a, began: a.Version.Ref().Seq, left: how.MaxBytes, signed: a.Now(), mended: map[health.Placed]bool{}}
	c.pool = &pool{out: map[mesh.ProviderID]bool{}}
	c.uploader.HTTP = how.Fetcher.HTTPClientFor(int(transfer.AtOnce(c.Parallel)))
	return c
}

// refresh takes up the latest verdict and the newest version. Providers that were
// given up on stay so. No task may be under way.
func (c *copier) refresh() (err error) {
	a := c.archive
	c.health = c.latestHealth()
	if err := a.HoldNewest(); err != nil {
		return err
	}
	if err := c.noteBasis(); err != nil {
		return err
	}
	c.known, c.uploader.Secret = a.Version.Providers(), a.Secret
	if c.reader, err = transfer.NewReader(a, c.Fetcher, nil); err != nil {
		return err
	}
	admitted := func(p mesh.ProviderID) bool { return (c.Targets == nil || c.Targets(p)) && !c.pool.struckOut(p) }
	allow := func(p mesh.ProviderID) bool { return admitted(p) && (c.EvenFailing || c.health.Usable(p)) }
	trial := func(p mesh.ProviderID) bool { return admitted(p) && c.health.Untested(p) }
	pool, err := newPool(a.Version, allow, trial)
	if err == nil {
		pool.health, pool.out, pool.struck = c.health, c.pool.out, c.pool.struck
		pool.avoidDrained(a.Version, c.began)
		c.pool = pool
	}
	return err
}

// admit returns how many of a task's copies may be tried, and sets their bytes
// aside. Copies that fail give theirs back, or items that cannot be read would
// starve the repair of all others. So it waits for those under way before it
// leaves any for later.
func (c *copier) admit(t task, underWay *sync.WaitGroup) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if t.awaitsVerdict {
		c.report.Failed.Add(archive.Problem{What: t.item.ID.String(), Why: awaitsVerdict})
		return 0
	}
	size := t.item.Size
	if len(t.item.Holders)+len(c.files[t.item.ID]) == 0 && size > 0 {
		if c.outdated[t.item.ID] {
			c.report.Outdated++
		} else {
			c.report.Failed.Add(archive.Problem{What: t.item.ID.String(), Why: "no local file or holder is left to read it from"})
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
