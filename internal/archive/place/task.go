package place

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// DefaultStall is how long an upload may make no progress.
	DefaultStall = 2 * time.Minute
	// A task that finds only busy providers tries them again after a pause, which doubles.
	firstPause   = 250 * time.Millisecond
	longestPause = 4 * time.Second
	// A provider that has all of an item gets a further second for each storeRate
	// bytes, to sync it or send it on to a bucket.
	storeRate = 1 << 20
)

// A task is the work on one item, as it was planned when its pass began.
type task struct {
	item   catalog.Item
	aim    aim
	by     *health.Health
	copies []plan.Copy
	step   plan.Step
	// recheck has the holders whose damaged copies are read again.
	recheck   []mesh.ProviderID
	addresses health.SharedAddresses
	// shard, if the item is one and is to get a copy, has the other holders of its stripe.
	shard *plan.ShardRequest
	// owed means that the command falls short unless the task succeeds.
	owed bool
	// tries is how many of the step's copies may be made now.
	tries int
	// chosen has the providers to try first, whose room is reserved.
	chosen []mesh.ProviderID
	// only, unless nil, has the providers of the new copies, in place of a choice.
	only []mesh.ProviderID
	// place must be held to move bytes over the archive's own line.
	place *linePlace
	// ofGoal means that a later pass plans the item again, if this task is not run.
	ofGoal bool
}

// class is urgent if the item needs a copy, and at most one of those listed can be read.
func (t task) class() class {
	readable := 0
	for _, c := range t.copies {
		if c.State <= plan.Unverified {
			readable++
		}
	}
	return class{urgent: t.owed && t.step.Add > 0 && len(t.copies) > 0 && readable <= 1, small: t.item.Size <= transfer.SmallItem}
}

func (t task) claim() claim { return claim{t.item.ID, t.class().urgent} }

func (c *copier) newTask(a aim, it catalog.Item) task {
	h := c.health.Load()
	copies, step := c.step(a, h, it, proofs{})
	t := task{item: it, aim: a, by: h, copies: copies, step: step, owed: a.owes(copies, step), recheck: toRecheck(h, it), addresses: h.SharedAddresses}
	if step.Add > 0 {
		t.shard = besideStripe(a.policy.Coding, it, a.policy.Coding.Listed)
	}
	return t
}

func (t task) hasWork() bool { return t.step.Add > 0 || t.step.Prove > 0 || len(t.recheck) > 0 }

// doubtful returns the holders that are read last. Every byte read is verified, so a failing
// holder is worth a try when it is the last hope. So is a lost copy, which may lack only what
// another has. A provider that is leaving is the likeliest to be down.
func (t task) doubtful() []mesh.ProviderID {
	return plan.Holders(t.copies, func(c plan.Copy) bool { return c.Leaving || c.State > plan.Unverified })
}

// run makes a task's copies, and proves those that a release would rely on. It decides
// nothing about the catalog: it returns a result for sign, or nil.
func (c *copier) run(ctx context.Context, t task) *result {
	if c.verifier.recheckDamage(ctx, t) {
		c.unreserve(t, t.chosen)
		c.noteChanged()
		return nil
	}
	r := result{item: t.item, aim: t.aim, restored: c.findRestored(ctx, t)}
	need := max(t.tries-len(r.restored), 0)
	proved, unreadable := c.proveBeforeMending(ctx, t)
	if unreadable != nil {
		need = 0
	}
	source := &source{copier: c, task: t}
	var rewritten []mesh.ProviderID
	var failure error
	if r.added, failure = c.addCopies(ctx, source, need, r.restored); len(r.added) < need {
		rewritten = c.rewrite(ctx, source, need-len(r.added), r.restored)
	}
	made := slices.Concat(r.added, rewritten)
	dropped := errors.Is(source.err, errDropped)
	if len(made) > 0 && len(made) == need || dropped {
		source.callOff(ctx)
	}
	c.noteCopies(t, made, source.uploadedTo)
	c.count([]edit{{item: t.item, added: rewritten}}) // they are listed already

	after := t.item
	after.Holders = slices.Clone(after.Holders)
	for _, p := range r.added {
		after.Holders = append(after.Holders, catalog.Holder{Provider: p})
	}
	if source.close(); unreadable == nil && !dropped && slices.ContainsFunc(t.copies, plan.Copy.Unwanted) {
		proving := t
		proving.item = after
		r.proved, unreadable = c.prove(ctx, proving, proved)
	}
	h := c.health.Load()
	copies, step := c.step(t.aim, h, after, r.proved)
	r.awaitsAudits = step.Prove > 0 && unreadable == nil && ctx.Err() == nil
	useful := len(r.added)+len(r.restored)+len(step.Release) > 0

	var why string
	var awaiting bool
	switch {
	case !t.owed && !t.aim.recorded || dropped || ctx.Err() != nil:
	case len(made) < need:
		why = failure.Error()
	case !t.owed:
	case t.tries < t.step.Add || unreadable != nil:
		// It is counted as deferred, or the next pass plans without the unreadable copy.
	case t.aim.owes(copies, plan.Step{}) && len(step.Release) == 0 && !c.DryRun && !useful:
		why = "the old copy stays listed: " + c.whyKept(h, t.item.ID, copies, t.aim.policy.Copies)
		awaiting = plan.CoveredOnceVerified(copies, t.aim.policy.Copies)
		if t.aim.numberUnknown() {
			why, awaiting = "the old copy stays listed: "+whyNamesUnread, false
		}
	}
	if why != "" {
		c.fail(t, why)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.changed = c.changed || useful || len(made) > 0 || unreadable != nil
	if awaiting {
		c.awaiting++
	}
	if !useful {
		return nil
	}
	return &r
}

// noteCopies reports a task's copies, and gives back the bytes of those that it did not make.
func (c *copier) noteCopies(t task, made, uploaded []mesh.ProviderID) {
	h := c.health.Load()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, id := range made {
		if c.uploads, c.uploaded = c.uploads+1, c.uploaded+t.item.Size; c.Made != nil {
			c.Made(transfer.Copy{Item: t.item.ID, Size: t.item.Size, Provider: c.known[id].Name, Uploaded: slices.Contains(uploaded, id)})
		}
		placed := health.Placed{Item: t.item.ID, Provider: id}
		if _, holds := t.item.Holder(id); holds || h.Lost[placed] || h.Unavailable[placed] != 0 {
			c.verifier.own.note(placed, true)
		}
		if h.Damaged[placed] {
			transfer.DamageNotes.Remove(c.archive, placed)
		}
	}
	c.report.Uploaded += uint64(len(uploaded)) * t.item.Size
	c.budget.GiveBack(uint64(max(t.tries-len(made), 0)) * t.item.Size)
	c.archive.Progress(c.uploads, c.uploaded)
}

var errNoTarget = errors.New("no other provider has room and takes uploads, of those that pass or are new")

// request asks for the provider of a task's next copy, given those that it has so far.
func (t task) request(have, barred []mesh.ProviderID) plan.Request {
	// A copy that is being mended counts as staying, so that the new one lies apart from it too.
	staying := plan.Holders(t.copies, func(c plan.Copy) bool { return c.Stays() || t.aim.mending && c.Leaving })
	holders := slices.Concat(archive.HolderIDs(t.item), have)
	barred = slices.Concat(holders, barred, t.aim.barred)
	for _, p := range holders {
		barred = append(barred, t.addresses[p]...)
	}
	return plan.Request{
		Size: t.item.Size, Staying: slices.Concat(staying, have), Barred: barred, Shard: t.shard,
		ForJobs:       !t.aim.mending && t.aim.policy.Coding.IsCoded(t.item),
		Absent:        plan.Holders(t.copies, func(c plan.Copy) bool { return c.State == plan.Absent && !c.Leaving || c.Leaving && t.aim.recorded }),
		AllowNewcomer: plan.MayGoToNewcomer(t.copies, len(have) == t.step.Add-1), Mending: t.aim.mending, NoLeaving: t.aim.optional,
	}
}

// choose reserves the providers that a task tries first. Tasks call it in order, before they run side by side.
// So a dry run chooses the same. Those that have all or part of a copy from an earlier run come first.
func (c *copier) choose(t task) (chosen []mesh.ProviderID) {
	if t.only != nil {
		return nil
	}
	c.unreserve(t, c.unlisted[t.item.ID])
	for len(chosen) < t.tries {
		request := t.request(chosen, nil)
		request.Begun = slices.Concat(c.unlisted[t.item.ID], c.begun[t.item.ID])
		target, found := c.pool.reserve(request)
		if !found {
			break
		}
		chosen = append(chosen, target)
	}
	return chosen
}

// unreserve gives back the room that was reserved at providers which a task has not used.
func (c *copier) unreserve(t task, unused []mesh.ProviderID) {
	for _, id := range unused {
		c.pool.cancel(id, t.item.Size, nil)
	}
}

// noteChanged asks for another pass.
func (c *copier) noteChanged() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.changed = true
}

// addCopies copies to new providers, moving on from any that fails. If only busy ones
// are left, it waits for those. It goes back once to those whose fetches were slow or stalled. The error says why there are fewer than need.
func (c *copier) addCopies(ctx context.Context, source *source, need int, restored []mesh.ProviderID) (added []mesh.ProviderID, why error) {
	t := source.task
	if t.only != nil && need > 0 {
		if _, listed := t.item.Holder(t.only[0]); listed {
			return nil, errNoTarget // so it is rewritten
		}
		if why = c.copyTo(ctx, source, t.only[0]); why != nil {
			return nil, why
		}
		return t.only, nil
	}
	chosen := t.chosen
	defer func() { c.unreserve(t, chosen) }()
	var failed, busy []mesh.ProviderID
	for pause := firstPause; len(added) < need && source.err == nil && ctx.Err() == nil; {
		var target mesh.ProviderID
		found := len(chosen) > 0
		if found {
			target, chosen = chosen[0], chosen[1:]
		} else {
			target, found = c.pool.reserve(t.request(slices.Concat(restored, added), slices.Concat(failed, busy)))
		}
		if !found && !source.patient {
			again := slices.Concat(source.slow, source.stalled)
			source.patient, failed = true, slices.DeleteFunc(failed, func(p mesh.ProviderID) bool { return slices.Contains(again, p) })
			continue
		}
		if !found {
			if busy = slices.DeleteFunc(busy, c.pool.struckOut); len(busy) == 0 || !t.owed || !wait.For(ctx, pause) {
				break
			}
			busy, pause = nil, min(2*pause, longestPause)
			continue
		}
		other := t.request(slices.Concat(restored, added), slices.Concat(failed, busy, chosen, []mesh.ProviderID{target}))
		source.elsewhere = func() bool { return c.pool.hasOther(other) }
		err := c.copyTo(ctx, source, target)
		if source.elsewhere = nil; err == nil {
			added = append(added, target)
			continue
		}
		c.pool.cancel(target, t.item.Size, err)
		if why = err; errors.Is(err, upload.ErrBusy) {
			busy = append(busy, target)
		} else {
			failed = append(failed, target)
		}
	}
	return added, cmp.Or(why, errNoTarget)
}

// rewrite overwrites up to need copies that are gone.
func (c *copier) rewrite(ctx context.Context, source *source, need int, restored []mesh.ProviderID) (rewritten []mesh.ProviderID) {
	for _, p := range c.rewritable(source.task) {
		if len(rewritten) < need && !slices.Contains(restored, p) && c.copyTo(ctx, source, p) == nil {
			rewritten = append(rewritten, p)
		}
	}
	return rewritten
}

// rewritable returns the daemons that may be up, and whose copies of an owed item are gone, or the one that the task names.
// That includes one that has lost all its copies: it is asked nothing, so it cannot pass until it has some back.
func (c *copier) rewritable(t task) []mesh.ProviderID {
	h := c.health.Load()
	return plan.Holders(t.copies, func(held plan.Copy) bool {
		p := held.Provider
		return (t.owed || slices.Contains(t.only, p)) && held.State.Gone() && !held.Leaving && (h.Usable(p) || h.Untested(p)) && c.provider(p).Kind == catalog.Daemon
	})
}

// errSpoiled means that an upload failed through no fault of the provider.
var errSpoiled = errors.New("the imported file changed or failed during the upload")

// upload sends a source's item to a provider, over the archive's own line.
func (c *copier) upload(ctx context.Context, source *source, target mesh.ProviderID) error {
	for {
		err := c.tryUpload(ctx, source, c.provider(target))
		if err == nil {
			source.uploadedTo = append(source.uploadedTo, target)
		}
		if !errors.Is(err, errSpoiled) {
			return err
		}
	}
}

func (c *copier) tryUpload(ctx context.Context, source *source, to *catalog.Provider) error {
	if err := source.find(ctx); err != nil {
		return err
	}
	return c.unlessSilent(ctx, to.ID, source.elsewhere, func(ctx context.Context) error {
		leave, err := c.enter(ctx, to.ID, c.tasks.turns.at(to.ID).uploads, c.lineClass(source.task))
		if err != nil {
			return fmt.Errorf("provider %q: %w", to.Name, err)
		}
		defer leave()
		if err = c.sendByAnyWay(ctx, source.parcel(), to); err != nil && ctx.Err() == nil && !errors.Is(err, errDropped) && source.spoiled(ctx) {
			err = errSpoiled
		}
		c.pool.judge(ctx, to.ID, err)
		return err
	})
}

// whileListed gives an item's bytes only for as long as the newest version lists it.
type whileListed struct {
	bytes  io.Reader
	newest *newestVersion
	item   mesh.ItemID
}

func (r whileListed) Read(p []byte) (int, error) {
	n, err := r.bytes.Read(p)
	if _, unlisted := r.newest.item(r.item); unlisted != nil {
		return 0, unlisted
	}
	return n, err
}

// parcel returns the source's bytes, for as long as their item is listed.
func (s *source) parcel() parcel {
	it, newest := s.task.item, &s.copier.newest
	return parcel{
		id: it.ID, size: it.Size,
		open: func(ctx context.Context) io.ReadCloser {
			file := s.open(ctx)
			return struct {
				io.Reader
				io.Closer
			}{whileListed{file, newest, it.ID}, file}
		},
		dropped: func() bool { _, unlisted := newest.item(it.ID); return errors.Is(unlisted, errDropped) },
	}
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
