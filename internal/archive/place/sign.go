package place

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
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
)

// A result is what a task has done. It holds facts, and no decision: those are made at signing.
type result struct {
	item catalog.Item // as the task found it
	aim  aim
	// The providers that took a new copy, and those whose lost copies are whole again.
	added, restored []mesh.ProviderID
	proved          proofs
	// awaitsAudits means that a release lacks only proofs, which the command may not get by reading.
	awaitsAudits bool
	// claim keeps other rounds off the item until the result is signed.
	claim claim
}

// unsignedResults gathers results until they make a change. It is safe for concurrent use.
type unsignedResults struct {
	now func() time.Time

	mu    sync.Mutex
	done  []result
	taken time.Time
}

func (u *unsignedResults) add(r result, k claim) {
	u.mu.Lock()
	defer u.mu.Unlock()
	r.claim = k
	u.done = append(u.done, r)
}

// due reports whether enough results have gathered, or the last ones were taken at least so long ago.
func (u *unsignedResults) due(every time.Duration) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return len(u.done) >= itemsPerChange || len(u.done) > 0 && u.now().Sub(u.taken) >= every
}

// take returns the results, and forgets them.
func (u *unsignedResults) take() []result {
	u.mu.Lock()
	defer u.mu.Unlock()
	done := u.done
	u.done, u.taken = nil, u.now()
	return done
}

// An edit is what a result changes in the newest version.
type edit struct {
	item            catalog.Item // as it is to be listed
	added, released []mesh.ProviderID
}

// sign lists the copies that are confirmed so far, and releases those that they cover.
// Other tasks go on meanwhile.
func (c *copier) sign() error {
	done, a := c.unsigned.take(), c.archive
	if len(done) == 0 {
		return nil
	}
	defer func() {
		for _, r := range done {
			c.tasks.remove(r.claim)
		}
	}()
	if c.DryRun {
		return c.merge(done)
	}
	return Signing(a, func() error { return cmp.Or(c.merge(done), c.noteBasis()) })
}

// merge signs results into the newest version, by the newest verdict and the archive's
// present settings. The caller holds the folder.
func (c *copier) merge(done []result) error {
	a, h := c.archive, c.askVerdict()
	stored, errSettings := readSettings(a.Version)
	members, errMembers := readMembers(a)
	excess, errExcess := c.excess(members)
	if err := cmp.Or(errSettings, errMembers, errExcess); err != nil {
		return err
	}
	more, coding := Exceptions(a), health.CodingOf(a.Version)
	homes := sync.OnceValue(func() health.Homes { return members.homes(a.Version.Providers()) })
	guard := &shardGuard{a, coding, homes, map[mesh.ItemID]catalog.Item{}}
	c.mu.Lock()
	c.known = a.Version.Providers()
	c.mu.Unlock()
	c.pool.closeUnfit(a.Version.Providers(), h)

	var edits []edit
	var items []catalog.Item
	var restored []archive.Restored
	for _, r := range done {
		it, listed, err := a.Version.Item(r.item.ID)
		if err != nil {
			return err
		} else if !listed {
			continue
		}
		r.aim.policy.Copies, r.aim.policy.More = max(r.aim.policy.Copies, stored.Copies), more
		r.aim.policy.Coding = coding
		r.added = slices.DeleteFunc(slices.Clone(r.added), func(p mesh.ProviderID) bool { return !guard.admits(it, p) })
		if r.aim.recorded { // the move may have been cancelled meanwhile
			fits := func(p mesh.ProviderID) bool { return excess[p] <= 0 }
			r.aim.leaving = append(slices.DeleteFunc(slices.Clone(r.aim.leaving), fits), leavingBy(stored, it)...)
		}
		e := c.apply(h, members, it, r)
		for _, p := range e.released {
			excess[p] -= int64(it.Size)
		}
		if len(e.added)+len(e.released) > 0 {
			edits, items = append(edits, e), append(items, e.item)
			guard.edited[it.ID] = e.item
		}
		gone := func(p mesh.ProviderID) bool { _, holds := e.item.Holder(p); return !holds }
		if holders := slices.DeleteFunc(r.restored, gone); len(holders) > 0 {
			restored = append(restored, archive.Restored{Item: it.ID, Holders: holders})
		}
	}
	if len(items) > 0 && !c.DryRun {
		if err := a.Commit(catalog.Draft{Items: catalog.Sorted(items...)}); err != nil {
			return err
		}
	}
	if c.count(edits); !c.DryRun {
		forgetUnlistedDamage(a)
	}
	if err := a.ClearLosses(restored); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.report.Restored += uint64(len(restored))
	return nil
}

// apply plans an item again, as it is now. It lists a new copy only while the item still lacks
// one, so commands that overlap leave no surplus. It releases only what plan.Covered allows.
func (c *copier) apply(h *health.Health, m members, it catalog.Item, r result) edit {
	e := edit{item: it}
	e.item.Holders = slices.Clone(it.Holders)
	copies, step := c.step(r.aim, h, e.item, r.proved)
	for _, p := range r.added {
		kept := plan.Holders(copies, func(held plan.Copy) bool { return !held.Unwanted() })
		if _, holds := e.item.Holder(p); step.Add > 0 && !holds && m.takes(c.provider(p)) && !m.shareOwner(p, kept) {
			e.item.Holders, e.added = append(e.item.Holders, catalog.Holder{Provider: p}), append(e.added, p)
			copies, step = c.step(r.aim, h, e.item, r.proved)
		}
	}
	if r.aim.mending && len(step.Release) == 0 && !r.awaitsAudits { // the new copy would only be a surplus
		return edit{item: it}
	}
	e.released = step.Release
	e.item.Holders = slices.DeleteFunc(e.item.Holders, func(h catalog.Holder) bool { return slices.Contains(e.released, h.Provider) })
	return e
}

// count reports edits that the catalog lists.
func (c *copier) count(edits []edit) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, e := range edits {
		for _, p := range e.added {
			c.report.Copies.Add(transfer.Copy{Item: e.item.ID, Size: e.item.Size, Provider: c.known[p].Name})
			c.report.Bytes += e.item.Size
		}
		c.report.Released += uint64(len(e.released))
	}
}

// askVerdict returns what the newest verdict says of copies, and keeps it for the tasks.
func (c *copier) askVerdict() *health.Health {
	h := Newest(c.archive, c.Copying)
	c.asked = c.archive.Now()
	c.health.Store(h)
	c.judge.Store(nil)
	return h
}

// Newest asks for the newest verdict, and adds what the archive knows itself.
func Newest(a *archive.Archive, how transfer.Copying) *health.Health {
	var h *health.Health
	if how.Verdict != nil {
		h = how.Verdict()
	}
	if h == nil {
		due := deliver.VerdictIsDue(a)
		h = &health.Health{Epoch: a.Epoch(), Late: due, Unaudited: !due}
	}
	return WithOwnKnowledge(a, h)
}
