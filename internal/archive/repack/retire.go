package repack

import (
	"context"
	"errors"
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
	// records are the layouts' records that name it, and claims the layouts that its listed items are to be left with.
	records []catalog.RecordKey
	claims  []claim
	// table is its own. If that cannot be read, it has only the IDs of the items that a layout has ever put in it.
	table []stripe.Entry
	// unlaid has the entries of the table that no layout has ever named, and whose items have only whole copies.
	unlaid []stripe.Entry
}

func (o *old) has(e stripe.Extent) bool { return e.Stripe == o.id }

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
	olds = slices.DeleteFunc(olds, func(o *old) bool {
		why := errors.New("too few of its shards are left")
		if !o.lost {
			o.table, why = p.table(ctx, o.id)
		}
		if why != nil && !r.how.TrimAll {
			r.fail("stripe "+o.id.String(), fmt.Errorf("no layout needs it, but its own table cannot be read to confirm that; 'auditmesh repair --trim' gives it up all the same: %w", why))
			return true
		} else if why != nil {
			o.table = nil
		}
		return false
	})
	if err := checkTables(r.archive.Store, s.version, olds); err != nil {
		return err
	}
	claims, err := s.claimsOf(olds)
	if err != nil {
		return err
	}
	return r.signCovered(ctx, p, claims, func(covered cover, d *catalog.Draft) (func(), error) {
		retired := map[stripe.ID]bool{}
		for _, o := range olds {
			if relisted, err := o.relist(r.archive.Version, d); err != nil {
				return nil, err
			} else if relisted {
				continue
			}
			free, err := r.isCovered(s, o, covered)
			if free {
				err = o.takeOut(r.archive.Version, d, retired)
			}
			if err != nil {
				return nil, err
			}
		}
		if len(d.Records) == 0 {
			return nil, nil
		}
		return func() { r.report.Retired += len(retired) }, r.keepNamed(d)
	})
}

// claimsOf returns the claims of some old stripes, and the best layouts of any other listed items that their own tables have.
func (s *survey) claimsOf(olds []*old) ([]claim, error) {
	byItem := map[mesh.ItemID]claim{}
	for _, o := range olds {
		for _, c := range o.claims {
			byItem[c.item] = c
		}
		for _, e := range o.table {
			if _, has := byItem[e.Item]; has {
				continue
			}
			err := s.eachLaidOut(e.Item[:], func(it catalog.Item, layouts []stripe.Layout) error {
				if best := s.best(coded{layouts: layouts}); best != nil {
					byItem[it.ID] = claim{it.ID, it.Size, best}
				}
				return nil
			})
			if err != nil {
				return nil, err
			}
		}
	}
	return slices.Collect(maps.Values(byItem)), nil
}

// readyToRetire leaves out the stripes that wait for audits, so that nothing is read for them.
//
// An item's claim is the best of its settled layouts, which need not be its best: a newer stripe, as from a join, delays nothing.
// It stands in only for worse layouts, so no two stripes stand in for each other.
func (r *run) readyToRetire(s *survey, ids map[stripe.ID]bool) ([]*old, error) {
	olds := map[stripe.ID]*old{}
	for id := range ids {
		olds[id] = &old{use: s.uses[id]}
	}
	var items []coded
	var layouts []stripe.Layout
	err := s.each(ids, func(c coded) error {
		for _, record := range c.records {
			if o := olds[record.Stripe]; o != nil {
				o.records = append(o.records, record.key)
			}
		}
		if slices.ContainsFunc(slices.Concat(c.layouts...), func(e stripe.Extent) bool { return ids[e.Stripe] }) {
			items, layouts = append(items, coded{Item: c.Item, layouts: c.layouts}), append(layouts, c.layouts...)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	unsettled, err := r.unsettled(layouts)
	for _, c := range items {
		var stays stripe.Layout
		for _, layout := range slices.SortedFunc(slices.Values(c.layouts), s.compare) {
			for _, e := range layout {
				if o := olds[e.Stripe]; o != nil && stays != nil {
					o.claims = append(o.claims, claim{c.ID, c.Size, stays})
				} else {
					delete(olds, e.Stripe)
				}
			}
			if stays == nil && passes(layout, unsettled) {
				stays = layout
			}
		}
	}
	return slices.Collect(maps.Values(olds)), err
}

// isCovered reports whether no item of the newest version would lose by a stripe's retirement. An item may have been brought
// back since the survey. A stolen key may have deleted its layout, and listed a false one or false holders, so neither counts.
func (r *run) isCovered(s *survey, o *old, covered cover) (bool, error) {
	v := r.archive.Version
	needs := func(id mesh.ItemID) bool {
		other := covered[id]
		return other == nil || slices.ContainsFunc(other, o.has) || !o.lost && s.weakest(other).CompareSafety(o.least) < 0
	}
	needed := false
	for _, key := range o.records {
		err := eachListed(v, stripe.ItemPrefix(key), func(it catalog.Item, layouts []stripe.Layout) error {
			needed = needed || slices.ContainsFunc(slices.Concat(layouts...), o.has) && needs(it.ID)
			return nil
		})
		if err != nil || needed {
			return false, err
		}
	}
	for _, e := range o.table {
		if _, listed, err := v.Item(e.Item); err != nil {
			return false, err
		} else if listed && needs(e.Item) {
			r.fail("stripe "+o.id.String(), fmt.Errorf("it may have the only bytes of item %s, whose layout has been deleted; 'auditmesh archive undo' brings that back", e.Item))
			return false, nil
		}
	}
	return true, nil
}

// takeOut makes a draft retire the stripe if it is listed, and adds it to retired. Any key that may store can list a stripe
// that names other items as its shards. So an item of another size stays, and so does a shard of a stripe that stays.
func (o *old) takeOut(v *catalog.Version, d *catalog.Draft, retired map[stripe.ID]bool) error {
	record, listed, err := stripe.Get(v, o.id)
	if !listed {
		return err
	}
	retired[o.id] = true
	for _, key := range o.records {
		d.SetRecord(key, nil)
	}
	stripe.Delete(d, record)
	own := slices.Clone(record.Shards)
	err = stripe.EachOfShardSize(v, o.id.ShardSize(), func(id stripe.ID, other stripe.Stripe) error {
		if !retired[id] {
			own = slices.DeleteFunc(own, func(shard mesh.ItemID) bool { return slices.Contains(other.Shards, shard) })
		}
		return nil
	})
	if err != nil {
		return err
	}
	return v.Find(own, func(_ int, shard catalog.Item) {
		if shard.Size == o.id.ShardSize() {
			d.Drop = append(d.Drop, shard.ID)
		}
	})
}

// keepNamed takes out of a draft's drops any shard that has been imported as a file, as from a provider's disk.
func (r *run) keepNamed(d *catalog.Draft) error {
	named := map[mesh.ItemID]bool{}
	err := names.FilesOf(r.archive, d.Drop, func(f names.File) error { named[f.ID] = true; return nil })
	d.Drop = health.Distinct(slices.DeleteFunc(d.Drop, func(id mesh.ItemID) bool { return named[id] }))
	return err
}
