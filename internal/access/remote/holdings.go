package remote

import (
	"context"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Holdings returns a provider's placements in a trusted version of the catalog,
// given how many there are. It reads about 1 kB for each. A static mirror
// cannot answer.
//
// Pages must come from one server: only the count at the end shows that none of
// them skipped a placement.
func (p *Pool) Holdings(ctx context.Context, version mesh.CatalogRef, provider mesh.ProviderID, total uint64) ([]catalog.Placement, error) {
	placements, err := Race(ctx, p, Large, func(ctx context.Context, s Server) (all []catalog.Placement, _ error) {
		for uint64(len(all)) < total {
			page, err := s.Get(ctx, layout.Listing(version.Seq, provider, len(all)), int64(catalog.MaxListingPage))
			if err != nil {
				return nil, err
			}
			more, err := catalog.VerifyListing(version.Root, provider, all, total, page)
			if err != nil {
				return nil, err
			}
			all = append(all, more...)
		}
		return all, nil
	})
	if err != nil {
		return nil, fmt.Errorf("the copies of provider %d in catalog version %d: %w", provider, version.Seq, err)
	}
	return placements, nil
}
