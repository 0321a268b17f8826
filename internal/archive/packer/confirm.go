package packer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/access/shards"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/unconfirmed"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// confirmsAtOnce is how many items are read at once through layouts that other folders have listed.
const confirmsAtOnce = 16

var errUnconfirmed = errors.New("the stripe that the catalog names does not give it or is not safe, and it has no code for a new one; store it with 'place --folder F --copies N'")

// confirm sees that each coded item which this folder has imported has a layout that the folder has read. It gives the others a new stripe,
// and so it does for a file that has the bytes of a shard.
func (p *Packer) confirm(ctx context.Context) error {
	if p.how.DryRun {
		return nil
	}
	return p.run(ctx, func() (*writer, []Batch, error) {
		s := p.selection(nil)
		s.again = true
		err := unlessEnough(unconfirmed.Sift(p.archive, func(ids []mesh.ItemID) (map[mesh.ItemID]bool, error) { return s.addUnreadable(ctx, ids) }))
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

// confirmUnlisted is confirm, if a stripe that this folder once listed has lost its place. A false layout would have that given up.
func (p *Packer) confirmUnlisted(ctx context.Context) error {
	u, err := readUnlisted(p.archive)
	for _, n := range u.notes {
		if n.SeenIn.Seq > 0 && err == nil {
			return p.confirm(ctx)
		}
	}
	return err
}

// addUnreadable returns those of some items that are stored, and selects the shards and coded items that no layout gives.
func (s *selection) addUnreadable(ctx context.Context, ids []mesh.ItemID) (map[mesh.ItemID]bool, error) {
	v := s.archive.Version
	stored, byMark := map[mesh.ItemID]bool{}, map[unconfirmed.Mark]mesh.ItemID{}
	var coded []shards.Item
	for _, id := range ids {
		if s.passed.of[id] == notCoded { // so that no layout which is listed from now on takes the failure back
			s.passed.of[id] = notRepacked
		}
		it, listed, err := v.Item(id)
		if err != nil {
			return nil, err
		} else if !listed { // its import may still be running, or have lost a race
			continue
		}
		layouts := s.coding.Layouts(it)
		for _, l := range layouts {
			if !slices.ContainsFunc(l, func(e stripe.Extent) bool { _, lost := s.lost[e.Stripe]; return lost }) {
				byMark[unconfirmed.MarkOf(id, l)] = id
			}
		}
		if len(layouts) > 0 || s.coding.IsShard(it) { // a shard has one holder, and is not brought back until its stripe needs that
			coded = append(coded, shards.Item{ID: id, Size: it.Size, Layouts: layouts})
		} else if len(it.Holders) > 0 {
			stored[id] = true
		}
	}
	if len(coded) == 0 {
		return stored, nil
	}
	err := unconfirmed.EachRead(s.archive, func(m unconfirmed.Mark) {
		if id, is := byMark[m]; is {
			stored[id] = true
		}
	})
	coded = slices.DeleteFunc(coded, func(it shards.Item) bool {
		return stored[it.ID] || s.passed.has(it.ID) && s.passed.of[it.ID] != forgiven
	})
	if err != nil || len(coded) == 0 {
		return stored, err
	}
	if err := s.readThrough(ctx, coded, stored); err != nil {
		return stored, err
	}
	for _, it := range coded {
		if stored[it.ID] {
			continue
		}
		if err := s.add(Item{ID: it.ID, Size: it.Size}); err != nil {
			return stored, err
		}
		delete(s.passed.of, it.ID)
	}
	return stored, nil
}

// readThrough reads some items from their stripes, and adds to stored those that it gets whole, from stripes that it can trust.
func (p *Packer) readThrough(ctx context.Context, items []shards.Item, stored map[mesh.ItemID]bool) error {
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
		stored[id], marks = true, append(marks, unconfirmed.MarkOf(id, layout))
	}
	return cmp.Or(unconfirmed.NoteRead(p.archive, marks), ctx.Err())
}
