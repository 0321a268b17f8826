package place

import (
	"cmp"
	"context"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Place uploads items until each has the given number of copies that are not known to be
// gone, from the imported files or else from other holders. If that is more than the
// archive's number of copies, it becomes the number.
func Place(ctx context.Context, a *archive.Archive, copies int, how transfer.Copying) (*Copied, error) {
	return placeAll(ctx, a, copies, how, nil)
}

func placeAll(ctx context.Context, a *archive.Archive, copies int, how transfer.Copying, prepare func() error) (*Copied, error) {
	if err := checkCopies(copies); err != nil {
		return nil, err
	}
	if !how.DryRun {
		defer announcePlacing(ctx, a)()
	}
	asked := copies
	if how.Unstated && a.Totals().Items == 0 {
		asked = 0
	}
	policy, err := adoptWithLastPatience(a, asked, how.DryRun)
	if err != nil {
		return nil, err
	}
	policy.Copies = max(policy.Copies, copies)
	c := newCopier(a, how)
	g := goal{aim: aim{policy: policy, upTo: copies}, mend: true}
	g.prepare = func() error {
		if prepare != nil {
			if err := prepare(); err != nil {
				return err
			}
		}
		return c.pack(ctx, policy)
	}
	var judge *health.Judge
	var holders health.WholeHolders
	g.each = func(visit func(catalog.Item) error) (err error) {
		judge = c.health.Load().Judge(c.policy)
		holders, err = eachMaybeShort(a, judge, visit)
		return err
	}
	g.checked = func(short []mesh.ItemID) {
		if copies >= c.policy.Copies && !how.DryRun {
			NoteChecked(a, a.Version, judge, short, holders)
		}
	}
	if err = c.reach(ctx, g); err == nil {
		g.each = eachItem(a)
		err = c.offerTrials(ctx, g, func(mesh.ProviderID) bool { return true })
	}
	return &c.report, err
}

// pack has the command's new items stored in stripes, where they are to be.
func (c *copier) pack(ctx context.Context, policy health.Policy) error {
	if c.Pack == nil {
		return nil
	}
	spent, err := c.Pack(ctx, func(visit func(catalog.Item) error) error {
		policy.Coding = health.CodingOf(c.archive.Version)
		_, err := eachMaybeShort(c.archive, c.askVerdict().Judge(policy), visit)
		return err
	})
	if spent > 0 {
		c.budget.take(spent, 1)
	}
	return err
}

// PlaceWithNames is Place that first stores the names. They go first, since placing may take days, and
// trouble with them does not hold up the data. That step is repeated if the names change meanwhile.
func PlaceWithNames(ctx context.Context, a *archive.Archive, copies int, how transfer.Copying) (*Copied, error) {
	var (
		stored   bool
		namesErr error
		listed   uint64
		seen     *mesh.Hash // the newest head when the names were last stored
	)
	got, err := placeAll(ctx, a, copies, how, func() error {
		head, err := names.Identify(a)
		if err != nil || seen != nil && *seen == head && namesErr == nil {
			return err
		}
		seen = &head
		if how.DryRun {
			listed, err = names.Settle(ctx, a, true)
			return err
		}
		var now storedNames
		now, namesErr = storeNames(ctx, a, copies, how, false)
		stored, listed = stored || now.uploaded, listed+now.listed
		return nil
	})
	if got == nil {
		return nil, err
	}
	if got.Relisted, got.NamesStored = listed, stored && namesErr == nil; namesErr != nil {
		got.NamesFailed = namesErr.Error()
	}
	return got, cmp.Or(err, ctx.Err())
}

// Move takes items off a provider, or all that it holds if there are no IDs. It adds copies
// until the archive's number stay without the old one, and releases that once they cover it.
// copies is 0, or raises the number as for Place. What it leaves unfinished is recorded for repair, unless how.MaxBytes stopped it.
func Move(ctx context.Context, a *archive.Archive, from string, ids []mesh.ItemID, copies int, how transfer.Copying) (*Copied, error) {
	policy, err := adoptWithLastPatience(a, copies, how.DryRun)
	if err != nil {
		return nil, err
	}
	p, err := a.Provider(from)
	if err == nil && len(ids) > 0 {
		_, err = a.EachHeld(from, ids, func(catalog.Item) error { return nil })
	}
	if err == nil && !how.DryRun {
		err = beginLeaving(a, p.ID)
	}
	if err == nil && !how.DryRun && how.Insist {
		err = cancelMoves(a, how.Targets)
	}
	if err != nil {
		return nil, err
	}
	each := func(visit func(catalog.Item) error) error {
		if len(ids) == 0 {
			_, err := a.EachHeld(from, nil, visit)
			return err
		}
		for _, id := range ids {
			it, _, err := a.Version.Item(id)
			if _, holds := it.Holder(p.ID); err == nil && holds {
				err = visit(it)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	g := goal{each: each, aim: aim{policy: policy, leaving: []mesh.ProviderID{p.ID}}}
	if how.Insist {
		g.aim.at = how.Targets
	}
	ids = slices.Compact(slices.SortedFunc(slices.Values(ids), func(x, y mesh.ItemID) int { return slices.Compare(x[:], y[:]) })) // two paths may name one item
	c := newCopier(a, how)
	for {
		if err := c.reach(ctx, g); err != nil || c.awaiting == 0 || how.AwaitVerdict == nil || !how.AwaitVerdict(c.awaiting) {
			if !how.DryRun && c.report.Deferred == 0 && (err == nil || ctx.Err() != nil) {
				err = cmp.Or(err, recordUnfinished(a, g, p.ID, len(ids) == 0))
			}
			return &c.report, cmp.Or(err, ctx.Err())
		}
		c.verifier.own.silent.Clear()
		c.report.Failed = archive.Listing[archive.Problem]{}
	}
}
