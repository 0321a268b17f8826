package repack

import (
	"context"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// unsettled returns those of the stripes of some layouts that do not pass the test, by the newest verdict and the archive's version.
func (r *run) unsettled(layouts []stripe.Layout) (map[stripe.ID]string, error) {
	var ids []stripe.ID
	for _, layout := range layouts {
		for _, e := range layout {
			ids = append(ids, e.Stripe)
		}
	}
	if len(ids) == 0 {
		return nil, nil
	}
	slices.SortFunc(ids, stripe.ID.Compare)
	stripes, err := place.Stripes(r.archive, place.Newest(r.archive, r.how))
	if err != nil {
		return nil, err
	}
	if r.hurried {
		return stripes.NotPassing(slices.Compact(ids))
	}
	return stripes.Unsettled(slices.Compact(ids))
}

func passes(layout stripe.Layout, unsettled map[stripe.ID]string) bool {
	return !slices.ContainsFunc(layout, func(e stripe.Extent) bool { _, fails := unsettled[e.Stripe]; return fails })
}

func layoutsOf(claims []claim) (layouts []stripe.Layout) {
	for _, c := range claims {
		layouts = append(layouts, c.layout)
	}
	return layouts
}

func (r *run) newProver() (prover, error) {
	reader, err := transfer.NewReader(r.archive, r.how.Fetcher, place.Newest(r.archive, r.how))
	if err != nil {
		return prover{}, err
	}
	return prover{reader, reader.FreshShards()}, nil
}

// A cover holds the layouts that may stand in for whatever else stores their items, at the moment of signing.
type cover map[mesh.ItemID]stripe.Layout

// signCovered reads some layouts, takes the folder, and signs what draft gives up for those that pass the test then.
// draft returns a function that reports its change, or nil if there is none.
func (r *run) signCovered(ctx context.Context, p prover, claims []claim, draft func(cover, *catalog.Draft) (signed func(), err error)) error {
	a := r.archive
	proved := p.prove(ctx, claims, func(id mesh.ItemID, why error) { r.fail(id.String(), why) })
	if ctx.Err() != nil {
		return ctx.Err()
	}
	var changed bool
	err := place.Signing(a, func() error {
		unsettled, err := r.unsettled(layoutsOf(claims))
		if err != nil {
			return err
		}
		covered := cover{}
		for _, c := range claims {
			now, err := stripe.Layouts(a.Version, c.item, c.size)
			if err != nil {
				return err
			}
			if proved[c.item] != nil && passes(c.layout, unsettled) && hasLayout(now, c.layout) {
				covered[c.item] = c.layout
			}
		}
		var d catalog.Draft
		signed, err := draft(covered, &d)
		if err != nil || signed == nil {
			return err
		}
		if err := r.how.Commit(a, d); err != nil {
			return err
		}
		signed()
		changed = true
		return nil
	})
	if changed && r.how.Listed != nil {
		r.how.Listed()
	}
	return err
}
