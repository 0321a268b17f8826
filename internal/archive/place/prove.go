package place

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// readsPerHour is how many bytes repair may read only to permit releases. That is enough to
// keep a small archive tidy. A large one waits for audits, and keeps its line free.
const readsPerHour = 32 << 20

// ReadAllowance returns a transfer.Copying.MayRead that allows readsPerHour.
func ReadAllowance() func(bytes uint64) bool {
	limiter := rate.NewLimiter(rate.Limit(readsPerHour/time.Hour.Seconds()), readsPerHour)
	return func(bytes uint64) bool { return bytes <= readsPerHour && limiter.AllowN(time.Now(), int(bytes)) }
}

// findSettled notes the holders that have been listed for the whole probation, and those whose copies
// have been audited enough. It looks only at those of some tasks' items that have a copy to give up.
func (c *copier) findSettled(tasks []task) (err error) {
	c.settled, c.audited = map[mesh.ItemID][]mesh.ProviderID{}, nil
	h := c.health.Load()
	var items []catalog.Item
	for _, t := range tasks {
		if slices.ContainsFunc(t.copies, plan.Copy.Unwanted) {
			items = append(items, t.item)
		}
	}
	if len(items) == 0 {
		return nil
	}
	if c.audited, err = h.Audited(c.archive.Store, items); err != nil || h.Settled == 0 {
		return err
	}
	steady, err := c.archive.Store.HeldSince(h.Settled, items)
	for id, holders := range steady {
		c.settled[id] = archive.HolderIDs(catalog.Item{Holders: holders})
	}
	return err
}

// provedByAudits returns the holders whose copies have been audited enough, unless a release could
// leave the item with only one of them. Audits sample, so they miss damage inside a copy.
func (c *copier) provedByAudits(a aim, h *health.Health, it catalog.Item) []mesh.ProviderID {
	audited := c.audited[it.ID]
	if copies, _ := c.step(a, h, it, audited); a.policy.Wanted(it) < 2 && !plan.Covered(copies, 2) {
		return nil
	}
	return audited
}

// prove returns the holders whose copies a release may rely on. A copy needs no reading if it has been
// audited enough. Nor does one at an established provider, if the command has just uploaded it or it has
// been listed for the whole probation. Others are read whole, but only while that can lead to a release.
// That includes a copy that its holder says it has fetched.
//
// It adds to those that are known already. The error is that of the last copy that could not be read.
func (c *copier) prove(ctx context.Context, a aim, it catalog.Item, uploaded, known []mesh.ProviderID) (proved []mesh.ProviderID, err error) {
	h, proved := c.health.Load(), slices.Clone(known)
	audited := c.provedByAudits(a, h, it)
	for _, holder := range it.Holders {
		longDue := holder.Due == 0 || h.Postponed.Due(holder.Due)+mesh.Epoch(h.Epochs(health.Probation)) <= h.Epoch
		trusted := h.Established(holder.Provider) && (slices.Contains(uploaded, holder.Provider) || slices.Contains(c.settled[it.ID], holder.Provider) && longDue)
		if trusted || slices.Contains(audited, holder.Provider) {
			proved = append(proved, holder.Provider)
		}
	}
	for allowed := c.MayRead == nil || c.DryRun; ctx.Err() == nil; allowed = true {
		copies, step := c.step(a, h, it, proved)
		if step.Prove == 0 || !allowed && !c.MayRead(uint64(step.Prove)*it.Size) {
			break
		}
		next := plan.Holders(copies, func(c plan.Copy) bool { return c.CanCover() && !c.Proved })[0]
		if failure := c.readWhole(ctx, it, next); failure == nil {
			proved = append(proved, next)
		} else {
			err = failure
		}
	}
	return proved, err
}

// proveBeforeMending proves the copies that a mended item keeps, since the upload is wasted if one is unreadable.
func (c *copier) proveBeforeMending(ctx context.Context, t task) ([]mesh.ProviderID, error) {
	if !t.aim.mending {
		return nil, nil
	}
	t.aim.policy.Copies--
	return c.prove(ctx, t.aim, t.item, nil, nil)
}

// readWhole reads all of one copy, and remembers a failure. A dry run takes every copy to be whole.
func (c *copier) readWhole(ctx context.Context, it catalog.Item, holder mesh.ProviderID) error {
	if c.DryRun {
		return nil
	}
	p := c.provider(holder)
	err := c.reader.Verify(ctx, p, it.ID, it.Size, it.Size)
	if err == nil {
		return nil
	}
	if ctx.Err() == nil {
		c.own.note(health.Placed{Item: it.ID, Provider: holder}, false)
	}
	return fmt.Errorf("the copy at %q cannot be read whole: %w", p.Name, err)
}

// findRestored returns the holders whose lost copies are whole again, up to the number that a task lacks.
func (c *copier) findRestored(ctx context.Context, t task) (restored []mesh.ProviderID) {
	h := c.health.Load()
	for _, held := range t.copies {
		if held.State != plan.Lost || held.Leaving || c.DryRun || len(restored) == t.step.Add {
			continue
		}
		p := c.provider(held.Provider)
		mayBeUp := p.Kind == catalog.Stock || h.Usable(p.ID) || h.Untested(p.ID) && !c.pool.struckOut(p.ID)
		// A daemon with a key refuses at once to serve a copy that is still lost, so this costs it one request.
		if mayBeUp && !c.reader.Line.Silent(p.URL) && c.readWhole(ctx, t.item, p.ID) == nil {
			c.own.note(health.Placed{Item: t.item.ID, Provider: p.ID}, true)
			restored = append(restored, p.ID)
		}
	}
	return restored
}

// whyKept says why an item's leaving copy cannot be released yet.
func (c *copier) whyKept(h *health.Health, copies []plan.Copy, wanted int) string {
	if h.Late {
		return "the verdict may not be the latest, so it cannot tell whether the other copies are good; wait for the next"
	}
	for _, other := range copies {
		if !other.Stays() || other.State == plan.Good {
			continue
		}
		name := c.provider(other.Provider).Name
		if other.State == plan.Unverified {
			return fmt.Sprintf("verdict %d has not verified %q, which has another copy; wait for one that does", h.Epoch, name)
		}
		return fmt.Sprintf("the copy at %q is %v, and too few others are good", name, other.State)
	}
	return fmt.Sprintf("it has the only finished copy that may be good, or the item would keep fewer than %d; add a copy first", max(wanted, 1))
}
