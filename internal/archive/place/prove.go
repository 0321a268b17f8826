package place

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/internal/access/assign"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// readsPerHour is how many bytes repair may read only to permit releases sooner. That is enough to
// keep a small archive tidy. A large one waits for audits, and keeps its line free.
const readsPerHour = 32 << 20

// ReadAllowance returns a transfer.Copying.MayRead that allows readsPerHour.
func ReadAllowance() func(bytes uint64) bool {
	limiter := rate.NewLimiter(rate.Limit(readsPerHour/time.Hour.Seconds()), readsPerHour)
	return func(bytes uint64) bool { return bytes <= readsPerHour && limiter.AllowN(time.Now(), int(bytes)) }
}

// proofs says what is known for an item's copies. It holds facts alone: plan.Covered judges them when the change is signed.
type proofs struct {
	// The holders whose copies the archive has read whole, whose copies have been audited enough, and whose daemons have read them whole.
	read, audited, checked []mesh.ProviderID
}

func (p proofs) mark(c *plan.Copy) {
	c.Proved, c.Audited, c.Checked = slices.Contains(p.read, c.Provider), slices.Contains(p.audited, c.Provider), slices.Contains(p.checked, c.Provider)
}

// findAudited notes the holders whose copies have been audited enough. It looks only at those of some tasks' items that have a copy to give up.
func (c *copier) findAudited(tasks []task) (err error) {
	var items []catalog.Item
	for _, t := range tasks {
		if slices.ContainsFunc(t.copies, plan.Copy.Unwanted) {
			items = append(items, t.item)
		}
	}
	if c.audited = nil; len(items) > 0 {
		c.audited, err = c.health.Load().Audited(c.archive.Store, items)
	}
	return err
}

// A prover gathers the proofs that the release of an item's unwanted copies needs.
type prover struct {
	proofs
	copier *copier
	task   task
	by     *health.Health
	// failure is that of the last copy that could not be read.
	failure error
}

// newProver returns a prover that adds to the proofs that are known already.
func (c *copier) newProver(t task, known proofs) *prover {
	known.audited = c.audited[t.item.ID]
	return &prover{proofs: known, copier: c, task: t, by: c.health.Load()}
}

// prove verifies the copies that an item is to keep, but only while that can lead to a release.
// The error is that of the last copy that could not be read.
func (c *copier) prove(ctx context.Context, t task, known proofs) (proofs, error) {
	p := c.newProver(t, known)
	onlyCopy := t.aim.policy.Wanted(t.item) <= 1 // which no wait for audits would spare the reading
	for again := true; again; {
		again = p.readUnaudited(ctx, onlyCopy) && !p.verifyAudited(ctx)
	}
	p.pin(ctx)
	return p.proofs, p.failure
}

// pin sees to it that a daemon whose copy stays has had an order for it, even if the archive has read that copy.
// The order names the newest change, so a prune that goes by an older release leaves the copy alone.
func (p *prover) pin(ctx context.Context) {
	copies, needed := p.copies()
	if len(p.checked) > 0 || !plan.Covered(copies, needed) {
		return
	}
	for _, holder := range plan.Holders(copies, plan.Copy.Counts) {
		if p.copier.askToCheck(ctx, p.task, holder) == nil {
			p.checked = append(p.checked, holder)
			return
		}
	}
}

// proveBeforeMending reads the unaudited copies that a mended item keeps, since the upload is wasted if one is unreadable.
func (c *copier) proveBeforeMending(ctx context.Context, t task) (proofs, error) {
	if !t.aim.mending {
		return proofs{}, nil
	}
	t.aim.policy.Copies--
	p := c.newProver(t, proofs{})
	p.readUnaudited(ctx, false)
	return p.proofs, p.failure
}

// copies returns the item's copies with the proofs so far, and how many must count. It returns no copies if no proof could lead to a release.
func (p *prover) copies() (_ []plan.Copy, needed int) {
	copies, step := p.copier.step(p.task.aim, p.by, p.task.item, p.proofs)
	if step.Prove == 0 && len(step.Release) == 0 {
		return nil, 0
	}
	return copies, step.Cover
}

// readUnaudited reads copies until enough count, and reports whether they do. Unless that is allowed already, it asks MayRead first.
func (p *prover) readUnaudited(ctx context.Context, allowed bool) (enough bool) {
	for ; ctx.Err() == nil; allowed = true {
		copies, needed := p.copies()
		lacking := needed - len(plan.Holders(copies, plan.Copy.Counts))
		if lacking <= 0 {
			return copies != nil
		}
		if !allowed && !p.copier.verifier.mayRead(uint64(lacking)*p.task.item.Size) {
			break
		}
		p.readWhole(ctx, plan.Holders(copies, func(c plan.Copy) bool { return c.CanCover() && !c.Counts() })[0])
	}
	return false
}

// verifyAudited has the needed copies verified whole, if only audits speak for them. It reports false if one proves unreadable.
//
// A daemon verifies its own copy, which costs no traffic. The archive reads a copy whose daemon fails at that.
// It reads those of other holders as far as MayRead allows, and in any case one if the release depends on it.
func (p *prover) verifyAudited(ctx context.Context) (sound bool) {
	c := p.copier
	copies, needed := p.copies()
	counted := plan.Holders(copies, plan.Copy.Counts)
	pending := plan.Holders(copies, func(c plan.Copy) bool { return c.Counts() && !c.Proved && !c.Checked })
	lacking := needed - (len(counted) - len(pending))
	if needed == 1 && lacking == 1 {
		lacking++ // so that no item rests on one daemon's word
	}
	var unchecked []mesh.ProviderID
	for _, holder := range pending {
		if lacking <= 0 || len(counted) == 1 {
			break
		}
		switch err := c.askToCheck(ctx, p.task, holder); {
		case err == nil:
			p.checked = append(p.checked, holder)
		case errors.Is(err, errCannotCheck):
			unchecked = append(unchecked, holder)
			continue
		case !p.readWhole(ctx, holder):
			return false
		}
		lacking--
	}
	for _, holder := range unchecked[:min(len(unchecked), max(lacking, 0))] {
		if c.verifier.mayRead(p.task.item.Size) && !p.readWhole(ctx, holder) {
			return false
		}
	}
	copies, _ = p.copies()
	return copies == nil || plan.Covered(copies, needed) || p.readWhole(ctx, counted[0])
}

func (p *prover) readWhole(ctx context.Context, holder mesh.ProviderID) (whole bool) {
	if err := p.copier.verifier.readWhole(ctx, p.task, holder); err != nil {
		p.failure = err
		return false
	}
	p.read = append(p.read, holder)
	return true
}

// errCannotCheck means that a holder cannot be asked to verify its copy. It says nothing against the copy.
var errCannotCheck = errors.New("the holder cannot verify its own copy")

// askToCheck has a daemon read its own copy whole. It is assigned the item that it holds, so it also mends any damage from the other holders.
func (c *copier) askToCheck(ctx context.Context, t task, holder mesh.ProviderID) error {
	to := c.provider(holder)
	if to.Kind != catalog.Daemon || c.DryRun {
		return errCannotCheck
	}
	t.place.leave()
	leave, err := c.tasks.turns.at(holder).checks.enter(ctx, t.class())
	if err != nil {
		return err
	}
	o := c.newOrder(t.item, to, (&source{copier: c, task: t}).sourcesFor(holder, nil, t.serving(nil)), true)
	err = c.verifier.awaitCheck(ctx, o, holder)
	c.verifier.noteIfSilent(ctx, holder, err)
	leave()
	c.verifier.recheckSources(ctx, t, o.last.Sources)
	if errors.Is(err, assign.ErrUnsupported) || errors.Is(err, upload.ErrNoRoom) {
		return errCannotCheck
	}
	return err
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
		if mayBeUp && !c.reader.Line.Silent(p.URL) && c.verifier.readWhole(ctx, t, p.ID) == nil {
			c.verifier.own.note(health.Placed{Item: t.item.ID, Provider: p.ID}, true)
			restored = append(restored, p.ID)
		}
	}
	return restored
}

// whyKept says why an item's leaving copy cannot be released yet.
func (c *copier) whyKept(h *health.Health, id mesh.ItemID, copies []plan.Copy, wanted int) string {
	if h.Late {
		return "the verdict may not be the latest, so it cannot tell whether the other copies are good; wait for the next"
	}
	leaving := plan.Holders(copies, func(held plan.Copy) bool { return held.Leaving })
	for _, other := range copies {
		name := c.provider(other.Provider).Name
		if !other.Leaving && h.SharedAddresses.Shares(other.Provider, leaving) {
			return fmt.Sprintf("%q has the same address or store ID, so its copy may be the same file, and too few others are good", name)
		}
		if !other.Leaving && h.Damaged[health.Placed{Item: id, Provider: other.Provider}] {
			return fmt.Sprintf("the copy at %q cannot be read whole, and too few others are good", name)
		}
		if !other.Stays() || other.State == plan.Good {
			continue
		}
		if other.State == plan.Unverified {
			return fmt.Sprintf("verdict %d has not verified %q, which has another copy; wait for one that does", h.Epoch, name)
		}
		return fmt.Sprintf("the copy at %q is %v, and too few others are good", name, other.State)
	}
	return fmt.Sprintf("it has the only finished copy that may be good, or the item would keep fewer than %d; add a copy first", max(wanted, 1))
}
