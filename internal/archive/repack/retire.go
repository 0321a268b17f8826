package repack

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// An old stripe is one that is no item's best.
type old struct {
	*use
	// records are the layouts' records that name it, and claims the best layouts of its listed items.
	records []catalog.RecordKey
	claims  []claim
	table   []stripe.Entry
}

// retire takes out of the catalog those of some old stripes whose items are covered without them.
func (r *run) retire(ctx context.Context, s *survey, ids map[stripe.ID]bool) error {
	olds, err := r.readyToRetire(s, ids)
	if err != nil || len(olds) == 0 {
		return err
	}
	if r.how.DryRun {
		r.report.Retired += len(olds)
		return nil
	}
	p, err := r.newProver()
	if err != nil {
		return err
	}
	byItem := map[mesh.ItemID]claim{}
	olds = slices.DeleteFunc(olds, func(o *old) bool {
		var unread error
		if o.table, unread = p.table(ctx, o.id); unread != nil && !r.how.TrimAll {
			r.fail("stripe "+o.id.String(), fmt.Errorf("no layout needs it, but its own table cannot be read to confirm that; 'auditmesh repair --trim' gives it up all the same: %w", unread))
			return true
		}
		for _, c := range o.claims {
			byItem[c.item] = c
		}
		return false
	})
	return r.signCovered(ctx, p, slices.Collect(maps.Values(byItem)), func(covered cover, d *catalog.Draft) (func(), error) {
		retired := 0
		for _, o := range olds {
			switch done, err := r.retireIfCovered(s, o, covered, d); {
			case err != nil:
				return nil, err
			case done:
				retired++
			}
		}
		if retired == 0 {
			return nil, nil
		}
		return func() { r.report.Retired += retired }, r.keepNamed(d)
	})
}

// readyToRetire leaves out the stripes that wait for audits, so that nothing is read for them.
func (r *run) readyToRetire(s *survey, ids map[stripe.ID]bool) ([]*old, error) {
	olds := map[stripe.ID]*old{}
	for id := range ids {
		olds[id] = &old{use: s.uses[id]}
	}
	var layouts []stripe.Layout
	err := s.each(func(c coded) error {
		for _, record := range c.records {
			if o := olds[record.Stripe]; o != nil {
				o.records = append(o.records, record.key)
			}
		}
		for _, e := range slices.Concat(c.layouts...) {
			if o := olds[e.Stripe]; o != nil {
				o.claims, layouts = append(o.claims, claim{c.ID, c.Size, s.best(c)}), append(layouts, s.best(c))
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	unsettled, err := r.unsettled(layouts)
	return slices.DeleteFunc(slices.Collect(maps.Values(olds)), func(o *old) bool {
		return slices.ContainsFunc(o.claims, func(c claim) bool { return !passes(c.layout, unsettled) })
	}), err
}

// retireIfCovered makes a draft retire a stripe, unless some item of the newest version would lose by that.
// An item may have been brought back since the survey, and a stolen key may have deleted its layout.
func (r *run) retireIfCovered(s *survey, o *old, covered cover, d *catalog.Draft) (bool, error) {
	v := r.archive.Version
	record, listed, err := stripe.Get(v, o.id)
	if !listed {
		return false, err
	}
	isHere := func(e stripe.Extent) bool { return e.Stripe == o.id }
	needed := false
	for _, key := range o.records {
		err := eachListed(v, stripe.ItemPrefix(key), func(it catalog.Item, layouts []stripe.Layout) error {
			if other := covered[it.ID]; slices.ContainsFunc(slices.Concat(layouts...), isHere) {
				needed = needed || other == nil || slices.ContainsFunc(other, isHere) || !isAsSafe(s.weakest(other), o.code)
			}
			return nil
		})
		if err != nil || needed {
			return false, err
		}
	}
	coding := health.CodingOf(v)
	for _, e := range o.table {
		it, listed, err := v.Item(e.Item)
		if err != nil {
			return false, err
		} else if listed && len(it.Holders) == 0 && e.Length == stripe.StoredSize(it.Size) && !coding.IsCoded(it) {
			r.fail("stripe "+o.id.String(), fmt.Errorf("it has the only bytes of item %s, whose layout has been deleted; 'auditmesh archive undo' brings that back", it.ID))
			return false, nil
		}
	}
	for _, key := range o.records {
		d.SetRecord(key, nil)
	}
	stripe.Delete(d, record)
	return true, v.Find(record.Shards, func(_ int, shard catalog.Item) { d.Drop = append(d.Drop, shard.ID) })
}

func isAsSafe(code, as stripe.Code) bool { return code.N-code.K >= as.N-as.K }

// keepNamed takes out of a draft's drops any shard that has been imported as a file, as from a provider's disk.
func (r *run) keepNamed(d *catalog.Draft) error {
	named := map[mesh.ItemID]bool{}
	err := names.FilesOf(r.archive, d.Drop, func(f names.File) error { named[f.ID] = true; return nil })
	d.Drop = health.Distinct(slices.DeleteFunc(d.Drop, func(id mesh.ItemID) bool { return named[id] }))
	return err
}
