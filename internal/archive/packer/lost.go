package packer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A stripe with under K shards cannot be rebuilt, but its items may have files, whole copies, or rows that can still be read.
// Those get a new stripe. Package repack retires the lost one once no item is left in it.

// A lostStripe is one with under K shards.
type lostStripe struct {
	code stripe.Code
	// silent is as in Item. It is nil if damaged shards may make up the number in some rows.
	silent *atomic.Bool
}

// lostStripes returns the stripes that have under K shards. It looks only once.
//
// Whoever runs place may delete the files afterwards, so that counts no shard whose holder has failed for longer than
// a reboot takes. The service waits as long as it does for a rebuild, so that a dark day starts no uploads.
func (p *Packer) lostStripes() (map[stripe.ID]lostStripe, error) {
	if p.lost != nil || health.CodingOf(p.archive.Version) == nil {
		return p.lost, nil
	}
	stripes, err := place.Stripes(p.archive, place.Newest(p.archive, p.how))
	if err != nil {
		return nil, err
	}
	p.lost = map[stripe.ID]lostStripe{}
	return p.lost, place.EachMaybeLost(p.archive, stripes, p.how.DryRun, func(s *health.Stripe) error {
		if s.Present() < s.Code.K || p.placing && s.IsLost() {
			lost := lostStripe{code: s.Code}
			if s.ShardsWith(func(c plan.Copy) bool { return !c.State.Gone() || c.Partial }) < s.Code.K {
				lost.silent = new(atomic.Bool)
			}
			p.lost[s.ID] = lost
		}
		return nil
	})
}

// gatherLost returns the batches of the items that have a lost stripe in each of their layouts.
func (p *Packer) gatherLost(ctx context.Context) (*writer, []Batch, error) {
	lost, err := p.lostStripes()
	if len(lost) == 0 || err != nil {
		return nil, nil, err
	}
	v, s := p.archive.Version, p.selection(nil)
	s.again = true
	isLost := func(e stripe.Extent) bool { _, is := lost[e.Stripe]; return is }
	isGone := func(e stripe.Extent) bool {
		if isLost(e) {
			return true
		}
		_, listed, _ := stripe.Get(v, e.Stripe) // at worst an item gets a stripe too many
		return !listed
	}
	had := map[mesh.ItemID]stripe.Code{}
	var last []byte
	err = unlessEnough(stripe.EachExtent(v, func(key catalog.RecordKey, e stripe.Extent) error {
		prefix := stripe.ItemPrefix(key)
		if !isLost(e) || bytes.Equal(prefix, last) {
			return nil
		}
		last = prefix
		return v.ItemsWithPrefix(prefix, func(it catalog.Item) error {
			layouts, err := stripe.Layouts(v, it.ID, it.Size)
			isSound := func(l stripe.Layout) bool { return !slices.ContainsFunc(l, isGone) }
			if err != nil || len(layouts) == 0 || slices.ContainsFunc(layouts, isSound) || p.passed.has(it.ID) {
				return err
			}
			had[it.ID] = lost[e.Stripe].code
			item := Item{ID: it.ID, Size: it.Size, lost: true}
			if len(it.Holders) == 0 && len(layouts) == 1 && len(layouts[0]) == 1 {
				item.silent = lost[e.Stripe].silent
			}
			return s.add(item)
		})
	}))
	if err != nil || len(s.items) == 0 {
		return nil, nil, err
	}
	return s.batches(ctx, func(w *writer, it Item) stripe.Code {
		return cmp.Or(p.Codes.For(w.sender.Homes(), it.Paths...), had[it.ID])
	})
}

// setApart moves the contents of an item's new stripes, if the first could come out the same as one that it has.
// That one may be lost, and a stripe that is listed gets no holders from this package.
func (w *writer) setApart(parts ...*stripe.Contents) error {
	first := parts[0].Entries()[0]
	layouts, err := stripe.Layouts(w.sender.Reader().Version, first.Item, first.Size)
	for slices.ContainsFunc(layouts, func(l stripe.Layout) bool { return l[0].Offset == first.Offset }) && err == nil {
		first.Offset += stripe.CellSize
		for _, contents := range parts {
			if !contents.Shift() {
				err = errors.New("it has too many stripes already; run 'auditmesh repair --trim'")
			}
		}
	}
	return err
}

// shiftRoom is kept free in the longest stripes, for setApart.
const shiftRoom = 8 * stripe.CellSize
