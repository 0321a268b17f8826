package remote

import (
	"context"
	"errors"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Holdings returns a provider's placements in a trusted version of the catalog,
// given how many there are. It reads about 1 kB for each. A static mirror
// cannot answer.
//
// Servers race for each page, so that a long listing is neither cut off nor fetched several
// times. But only the end shows whether some page skipped a placement. If one did,
// servers race again, each for the whole listing.
func (p *Pool) Holdings(ctx context.Context, version mesh.CatalogRef, provider mesh.ProviderID, total uint64) ([]catalog.Placement, error) {
	page := func(ctx context.Context, s Server, before []catalog.Placement) ([]catalog.Placement, error) {
		data, err := s.Get(ctx, layout.Listing(version.Seq, provider, len(before)), int64(catalog.MaxListingPage))
		if err != nil {
			return nil, err
		}
		return catalog.VerifyListing(version.Root, provider, before, total, data)
	}
	placements, err := joinPages(total, func(before []catalog.Placement) ([]catalog.Placement, error) {
		return Race(ctx, p, Large, func(ctx context.Context, s Server) ([]catalog.Placement, error) { return page(ctx, s, before) })
	})
	if errors.Is(err, catalog.ErrBadProof) && len(placements) > 0 {
		placements, err = Race(ctx, p, Large, func(ctx context.Context, s Server) ([]catalog.Placement, error) {
			return joinPages(total, func(before []catalog.Placement) ([]catalog.Placement, error) { return page(ctx, s, before) })
		})
	}
	if err != nil {
		return nil, fmt.Errorf("the copies of provider %d in catalog version %d: %w", provider, version.Seq, err)
	}
	return placements, nil
}

// joinPages returns what it has got so far with any error.
func joinPages(total uint64, next func(before []catalog.Placement) ([]catalog.Placement, error)) (all []catalog.Placement, _ error) {
	for uint64(len(all)) < total {
		more, err := next(all)
		if err != nil {
			return all, err
		}
		all = append(all, more...)
	}
	return all, nil
}
