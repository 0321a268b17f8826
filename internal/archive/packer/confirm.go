package packer

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/access/shards"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/unconfirmed"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// confirmsAtOnce is how many items are read at once through layouts that other folders have listed.
const confirmsAtOnce = 16

var errUnconfirmed = errors.New("the stripe that the catalog names does not give it or is not safe, and it has no code for a new one; store it with 'place --folder F --copies N'")

// confirm judges the items of some imports by what this command has seen, and puts those that are not stored in p.unplaced.
// It gives a new stripe to a coded one that no sound layout gives, and to a file that has the bytes of a shard.
func (p *Packer) confirm(ctx context.Context, imports unconfirmed.Lists) error {
	if p.how.DryRun {
		return nil
	}
	return p.run(ctx, func() (*writer, []Batch, error) {
		s := p.selection(nil)
		s.again = true
		clear(p.unplaced)
		err := unlessEnough(imports.Sift(p.archive, func(ids []mesh.ItemID) (map[mesh.ItemID]bool, error) { return s.addUnreadable(ctx, ids) }))
		if err != nil || len(s.items) == 0 {
			return nil, nil, err
		}
		return s.batches(ctx, func(w *writer, it Item) stripe.Code {
			of, _, _ := s.coding.StripeOf(catalog.Item{ID: it.ID, Size: it.Size}) // a shard cannot have whole copies
			code := cmp.Or(w.codeOfNew(it), of.Code)
			switch {
			case code != stripe.Code{}:
			case names.Holders(p.archive, it.ID) > 0:
				p.passed.add(Batch{Items: []Item{it}}, putOff, nil)
			default:
				p.fail(Batch{Items: []Item{it}, Repacks: true}, errUnconfirmed)
			}
			return code
		})
	})
}

// confirmAll is confirm for all of the folder's imports. It is for the sake of layouts, so it does nothing in an archive that has none.
func (p *Packer) confirmAll(ctx context.Context) error {
	imports, err := unconfirmed.Open(p.archive)
	if err != nil || len(imports) == 0 || health.CodingOf(p.archive.Version) == nil {
		return err
	}
	return p.confirm(ctx, imports)
}

// confirmUnlisted is confirm, if a stripe that this folder once listed has lost its place. A false layout would have that given up.
func (p *Packer) confirmUnlisted(ctx context.Context) error {
	u, err := readUnlisted(p.archive)
	for _, n := range u.notes {
		if n.SeenIn.Seq > 0 && err == nil {
			return p.confirmAll(ctx)
		}
	}
	return err
}

// addUnreadable returns those of some items that are stored, and selects the shards and coded items that no sound layout gives.
func (s *selection) addUnreadable(ctx context.Context, ids []mesh.ItemID) (map[mesh.ItemID]bool, error) {
	var items []catalog.Item
	for _, id := range ids {
		if s.passed.of[id] == notCoded { // so that no layout which is listed from now on takes the failure back
			s.passed.of[id] = notRepacked
		}
		if it, listed, err := s.archive.Version.Item(id); err != nil {
			return nil, err
		} else if listed { // otherwise its import may still be running, or have lost a race
			items = append(items, it)
		}
	}
	grades, err := s.grade(ctx, items)
	if err != nil {
		return nil, err
	}
	stored := map[mesh.ItemID]bool{}
	for i, it := range items {
		if grades[i].Level < health.Stored {
			s.unplaced[it.ID] = grades[i].Level
		}
		if !s.lacksStripe(it, grades[i]) {
			stored[it.ID] = grades[i].Level >= health.Stored
		} else if s.mayRenew(it.ID) {
			if err := s.add(Item{ID: it.ID, Size: it.Size}); err != nil {
				return stored, err
			}
			delete(s.passed.of, it.ID)
		}
	}
	maps.DeleteFunc(stored, func(_ mesh.ItemID, is bool) bool { return !is })
	return stored, nil
}

// lacksStripe reports whether an item needs a stripe, and has none that will do. A shard needs one if it is
// a file too, since it has one holder, and is not brought back until its own stripe needs that.
func (s *selection) lacksStripe(it catalog.Item, g health.Grade) bool {
	return g.OfLayout < health.Stored && (s.coding.IsCoded(it) || s.coding.IsShard(it))
}

func (s *selection) mayRenew(id mesh.ItemID) bool {
	return !s.renewed[id] && (!s.passed.has(id) || s.passed.of[id] == forgiven)
}

// grade judges some items. It reads those whose only sound layouts may be ones that another folder has listed.
func (s *selection) grade(ctx context.Context, items []catalog.Item) (grades []health.Grade, err error) {
	copies := s.copies
	if copies == 0 {
		if copies, err = place.UsualCopies(s.archive); err != nil {
			return nil, err
		}
	}
	grades, err = s.witness.Grade(ctx, s.archive, s.how, copies, items)
	var unread []shards.Item
	for i, g := range grades {
		it := items[i]
		others := slices.DeleteFunc(s.coding.Layouts(it), func(l stripe.Layout) bool { return slices.Equal(l, g.Layout) })
		if g.OfLayout < health.Stored && len(others) > 0 && s.mayRenew(it.ID) {
			unread = append(unread, shards.Item{ID: it.ID, Size: it.Size, Layouts: others})
		}
	}
	if len(unread) == 0 {
		return grades, err
	}
	if err := s.readThrough(ctx, unread); err != nil {
		return nil, err
	}
	return s.witness.Grade(ctx, s.archive, s.how, copies, items)
}

// readThrough reads some items from their stripes, and notes the layouts that give them whole and that it can trust.
func (p *Packer) readThrough(ctx context.Context, items []shards.Item) error {
	var ids []mesh.ItemID
	for _, it := range items {
		ids = append(ids, it.ID)
	}
	trust, err := p.newTruster(ids)
	if err != nil {
		return err
	}
	reader := trust.reader
	var mu sync.Mutex
	read := map[mesh.ItemID]stripe.Layout{}
	var readers errgroup.Group
	readers.SetLimit(confirmsAtOnce)
	fresh := reader.FreshShards()
	for _, it := range items {
		it.Stripe = func(_ context.Context, id stripe.ID) (shards.Stripe, error) { return Listed(reader, id) }
		readers.Go(func() error {
			for _, layout := range it.Layouts {
				if !trust.hasGoodCode(it.ID, layout) {
					continue
				}
				it.Layouts = []stripe.Layout{layout}
				shares, unread := fresh.Item(ctx, it, 0, it.Size, p.moved())
				if reader.NoteShares(shares); unread == nil {
					mu.Lock()
					read[it.ID] = layout
					mu.Unlock()
					break
				}
			}
			return nil
		})
	}
	_ = readers.Wait() // an item that cannot be read gets a new stripe, whatever the reason
	trust.keepSound(ctx, read)
	var marks []unconfirmed.Mark
	for id, layout := range read {
		marks = append(marks, unconfirmed.MarkOf(id, layout))
	}
	return cmp.Or(unconfirmed.NoteRead(p.archive, marks), ctx.Err())
}
