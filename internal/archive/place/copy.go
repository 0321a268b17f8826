package place

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/pace"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// itemsPerRound bounds the tasks and paths in memory.
var itemsPerRound = 250_000

// Copied says which copies were signed into the catalog, or in a dry run would be.
type Copied struct {
	Copies   archive.Listing[transfer.Copy]   `json:"copies"`
	Bytes    uint64                           `json:"bytes"`
	Uploaded uint64                           `json:"uploaded"` // the bytes that the archive sent itself
	Released uint64                           `json:"released"` // copies that were given up
	Deferred uint64                           `json:"deferred"` // items left for later by MaxBytes
	Failed   archive.Listing[archive.Problem] `json:"failed"`   // items that are not yet as asked
	// Stripes is what the same command has coded.
	Stripes Striped `json:"stripes,omitzero"`
	// Unfreed has the items and stripes whose room should be free, and is not.
	Unfreed archive.Listing[archive.Problem] `json:"unfreed,omitzero"`
	// Stuck has the items whose recorded moves cannot go on. Later repairs try them again.
	Stuck archive.Listing[archive.Problem] `json:"stuck,omitzero"`
	// Restored counts the items whose lost copies at stock servers were read whole, and listed again.
	Restored uint64 `json:"restored,omitempty"`
	// Shared counts the items with two copies that share a payee or a network, and AtNewcomers
	// those with more than one at providers on probation. Only place and repair count them.
	Shared      uint64 `json:"shared,omitempty"`
	AtNewcomers uint64 `json:"at_newcomers,omitempty"`
	// Outdated counts the items that were replaced or deleted before they got any copy.
	Outdated uint64 `json:"outdated"`
	// Elsewhere counts the items with no copy that another folder of the archive has imported, and that this one cannot read.
	Elsewhere uint64 `json:"elsewhere,omitempty"`
	// Relisted counts the imported files' items that the catalog lacked, or had with a wrong size.
	Relisted uint64 `json:"relisted,omitempty"`
	// NamesStored reports that a new snapshot is in the mesh, and NamesFailed why one is not.
	NamesStored bool   `json:"names_stored,omitempty"`
	NamesFailed string `json:"names_failed,omitempty"`
	// StruckOut is the providers that were given up on, each with its last error.
	StruckOut archive.Listing[archive.Problem] `json:"struck_out"`

	failed map[mesh.ItemID]bool // the items of Fail
}

// Fail adds an item to Failed.
func (r *Copied) Fail(id mesh.ItemID, p archive.Problem) {
	if r.failed == nil {
		r.failed = map[mesh.ItemID]bool{}
	}
	r.failed[id] = true
	r.Failed.Add(p)
}

// HasFailed reports whether an item was given to Fail.
func (r *Copied) HasFailed(id mesh.ItemID) bool { return r.failed[id] }

// AddEarlier adds what an earlier try of the same command has done. What that left undone is out of date.
func (r *Copied) AddEarlier(earlier *Copied) {
	r.Copies.Join(earlier.Copies)
	r.Bytes, r.Uploaded, r.Released = r.Bytes+earlier.Bytes, r.Uploaded+earlier.Uploaded, r.Released+earlier.Released
	r.Restored, r.Relisted, r.NamesStored = r.Restored+earlier.Restored, r.Relisted+earlier.Relisted, r.NamesStored || earlier.NamesStored
}

// Striped says which stripes were signed into the catalog, or in a dry run would be.
type Striped struct {
	Count    int    `json:"count"`
	Items    uint64 `json:"items"`
	Bytes    uint64 `json:"bytes"`    // of the items
	Uploaded uint64 `json:"uploaded"` // the bytes of the shards
	// Whole counts the items that a conversion has left as they are: those served in place, and those that are to have no code.
	Whole uint64 `json:"left_whole,omitempty"`
	// Retired counts the stripes that were taken out of the catalog, and Waiting those that are to be once their replacements have been audited.
	Retired int `json:"retired,omitempty"`
	Waiting int `json:"waiting,omitempty"`
}

func (r *Copied) countSpread(s plan.Spread) {
	if s.Shared {
		r.Shared++
	}
	if s.Newcomers {
		r.AtNewcomers++
	}
}

// A copier runs tasks. The catalog names a copy only after its provider has
// confirmed it, so a new copy is due at once.
//
// It holds the folder only to sign. Its tasks come from the version that a pass began with. Each is checked
// against the newest before it starts, and what it did is then merged into whatever version is the newest.
type copier struct {
	transfer.Copying
	archive   *archive.Archive
	onlyAdds  bool                          // the archive's key may release no copy
	began     uint64                        // the newest change when the command began
	health    atomic.Pointer[health.Health] // by the newest verdict that was asked for
	judge     atomic.Pointer[health.Judge]  // a cache; see step
	settings  *settings.Settings            // as of this pass
	members   members
	over      map[mesh.ProviderID]int64 // see excess
	inPlace   *inPlace
	policy    health.Policy // likewise
	verifier  verifier
	unsigned  unsignedResults
	pool      *pool
	networks  locator
	reader    *transfer.Reader
	originals Originals                         // of this round's items
	audited   map[mesh.ItemID][]mesh.ProviderID // see findAudited
	begun     map[mesh.ItemID][]mesh.ProviderID // see findBegun
	unlisted  map[mesh.ItemID][]mesh.ProviderID // see findUnlisted
	log       unlistedLog
	newest    newestVersion
	uploader  upload.Uploader
	// The service's copiers share these. budget has what is left of MaxBytes, after the copies that are made or under way.
	tasks  *Tasks
	budget *Budget
	// superseded reports whether a later round has taken over the items that this one has not begun.
	superseded func() bool
	probed     bool
	asked      time.Time // for the verdict, last
	// unattended marks the service's copier; see placingLock.
	unattended bool

	mu                sync.Mutex
	known             []catalog.Provider
	report            Copied
	uploads, uploaded uint64                 // the count and bytes of those confirmed, listed or not
	changed           bool                   // whether this pass has done or learnt anything
	chooseAgain       bool                   // whether a move has failed for the first time, while some provider is over its capacity
	awaiting          int                    // the items that this pass failed at only for want of a verdict
	stuck             map[mesh.ItemID]string // why recorded moves have failed, in any pass
}

// work does the task that a goal has for each item of todo, in order, and signs what
// succeeded even if ctx ends.
func (c *copier) work(ctx context.Context, todo *backlog, g goal) error {
	var tasks []task
	err := todo.each(func(id mesh.ItemID) error {
		it, _, err := c.reader.Version.Item(id)
		if err != nil {
			return err
		}
		t := c.taskFor(g, it)
		t.ofGoal = true
		if tasks = append(tasks, t); len(tasks) == itemsPerRound {
			err, tasks = c.round(ctx, tasks), tasks[:0]
		}
		return err
	})
	if err == nil && len(tasks) > 0 {
		err = c.round(ctx, tasks)
	}
	return err
}

// leavesToPlace reports whether a task is the service's, for an item that a running place is to upload.
func (c *copier) leavesToPlace(t task) bool {
	return c.unattended && len(t.item.Holders) == 0 && IsPlacing(c.archive)
}

func (c *copier) stall() time.Duration { return stallOf(&c.Copying) }

func stallOf(how *transfer.Copying) time.Duration { return cmp.Or(how.Stall, DefaultStall) }

// lessenByNews plans a task again if it now needs fewer copies, as when its holders have returned during a long pass.
func (c *copier) lessenByNews(t task) task {
	if t.by == nil || t.by == c.health.Load() {
		return t
	}
	now := c.newTask(t.aim, t.item)
	if now.step.Add >= t.step.Add {
		return t
	}
	now.only, now.place, now.ofGoal = t.only, t.place, t.ofGoal
	return now
}

// lessenTrimming plans a task that trims again, since those before it may have made room enough.
func (c *copier) lessenTrimming(t task) task {
	if !t.aim.trimming {
		return t
	}
	t.aim.leaving = c.pool.trim(t, c.TrimAll)
	now := c.newTask(t.aim, t.item)
	now.place, now.ofGoal = t.place, t.ofGoal
	return now
}

// provider returns a provider's record, as of the last change signed.
func (c *copier) provider(id mesh.ProviderID) *catalog.Provider {
	c.mu.Lock()
	defer c.mu.Unlock()
	return &c.known[id]
}

// newCopier returns a copier that is ready once refresh has run.
func newCopier(a *archive.Archive, how transfer.Copying) *copier {
	c := newPlanner(a, how)
	c.uploader.HTTP = how.Fetcher.Pacing(new(pace.Uploads).Pace).HTTPClientFor(int(transfer.AtOnce(c.Parallel)))
	return c
}

// newPlanner returns a copier that can plan tasks, and cannot reach a provider.
func newPlanner(a *archive.Archive, how transfer.Copying) *copier {
	how.Silent = cmp.Or(how.Silent, new(transfer.SilentProviders))
	c := &copier{Copying: how, archive: a, began: a.Version.Ref().Seq}
	c.networks = locator{how: &c.Copying, archive: a, resolved: c.noteAliases, byHost: map[string]string{}}
	c.verifier = verifier{how: &c.Copying, archive: a, began: c.began, health: &c.health, provider: c.provider, noteChanged: c.noteChanged}
	c.unsigned = unsignedResults{now: func() time.Time { return a.Now() }, taken: a.Now()}
	c.tasks, c.budget, c.superseded = new(Tasks), NewBudget(how.MaxBytes), func() bool { return false }
	c.pool = &pool{insist: how.Insist, busyPatience: cmp.Or(how.Busy, defaultBusy), records: map[mesh.ProviderID]*record{}}
	c.pool.callTime = cmp.Or(how.Call, transfer.AskTimeout)
	c.pool.doubts, c.pool.watched = map[mesh.ProviderID]doubt{}, map[*watchedUpload]struct{}{}
	c.stuck = map[mesh.ItemID]string{}
	return c
}

// refresh takes up the latest verdict and the newest version. No task may be under way.
func (c *copier) refresh(ctx context.Context) error {
	h := c.askVerdict()
	if err := c.readNewest(); err != nil {
		return err
	}
	if err := c.identifyStores(ctx, nil); err != nil {
		return err
	}
	if err := c.askInPlace(ctx); err != nil {
		return err
	}
	c.networks.find(ctx, c.known)
	return c.fillPool(h)
}

// readNewest takes up the newest version. No task may be under way.
func (c *copier) readNewest() (err error) {
	a := c.archive
	if err := a.HoldNewest(); err != nil {
		return err
	}
	if err := c.noteBasis(); err != nil {
		return err
	}
	if err := c.readWishes(); err != nil {
		return err
	}
	c.uploader.Secret = a.Secret
	c.onlyAdds = a.Secret != nil && !a.May(mesh.MayRelease)
	c.newest.startAt(a)
	c.reader, err = transfer.NewReader(a, c.Fetcher, nil)
	c.verifier.reader = c.reader
	return err
}

// readWishes takes up the providers of the archive's version, and what they and the archive have asked for.
func (c *copier) readWishes() (err error) {
	c.known = c.archive.Version.Providers()
	if c.settings, err = readSettings(c.archive.Version); err == nil {
		c.members, err = readMembers(c.archive)
	}
	return err
}
