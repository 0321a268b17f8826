package repack

import (
	"cmp"
	"context"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/packer"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// releaseCopies gives up the whole copies of the items in some stripes. All of an item's go in one change, since repair keeps up any that are listed.
func (r *run) releaseCopies(ctx context.Context, s *survey, in map[stripe.ID]bool) error {
	var claims []claim
	err := s.each(in, func(c coded) error {
		if best := s.best(c); best != nil && in[best[0].Stripe] && s.hasSpareCopies(c.Item) {
			claims = append(claims, claim{c.ID, c.Size, best})
		}
		return nil
	})
	if err == nil {
		claims, err = r.converted(s, claims)
	}
	if err != nil || len(claims) == 0 {
		return err
	}
	if r.how.DryRun {
		for _, c := range claims {
			r.report.Released += uint64(names.Holders(r.archive, c.item))
		}
		return nil
	}
	p, err := r.newProver()
	if err != nil {
		return err
	}
	return r.signCovered(ctx, p, claims, func(covered cover, d *catalog.Draft) (func(), error) {
		// The archive may have changed its mind during the reads.
		still, err := r.converted(s, slices.DeleteFunc(slices.Clone(claims), func(c claim) bool { return covered[c.item] == nil }))
		var items []catalog.Item
		var released uint64
		for _, c := range still {
			items, released = append(items, catalog.Item{ID: c.item, Size: c.size}), released+uint64(names.Holders(r.archive, c.item))
		}
		if err != nil || released == 0 {
			return nil, err
		}
		d.Items = catalog.Sorted(items...)
		return func() { r.report.Released += released }, nil
	})
}

// converted returns those of some claims for which the archive, by its newest version, wants no whole copies.
// That takes a file whose folder has a code and no number of copies, that is not served in place, and whose stripe is as safe as the copies.
func (r *run) converted(s *survey, claims []claim) (wanted []claim, err error) {
	a := r.archive
	var ids []mesh.ItemID
	for _, c := range claims { // by rising ID, as the layouts are
		ids = append(ids, c.item)
	}
	paths := map[mesh.ItemID][]string{}
	errNames := names.FilesOf(a, ids, func(f names.File) error { paths[f.ID] = append(paths[f.ID], f.Path); return nil })
	packs, errPacks := names.Cached(a)
	inPlace, errInventories := a.Inventoried(ids)
	codes, errCodes := packer.ReadCodes(a)
	copies, errCopies := place.UsualCopies(a)
	homes, errHomes := place.HomesOf(a)
	if err := cmp.Or(errNames, errPacks, errInventories, errCodes, errCopies, errHomes); err != nil {
		return nil, err
	}
	more, inService := cmp.Or(place.Exceptions(a), new(health.Exceptions)), homes.InService(a.Version)
	for i, c := range claims {
		it, _, err := a.Version.Item(c.item)
		if err != nil {
			return nil, err
		}
		isCoded := codes.For(inService, paths[c.item]...) != stripe.Code{}
		if it.Size != c.size || inPlace[i] || !isCoded || packs[c.item] != "" || more.Unknown || more.Copies[c.item] > 0 {
			continue
		}
		if packer.CheckReplaces(s.weakest(c.layout), copies) == nil {
			wanted = append(wanted, c)
		}
	}
	return wanted, nil
}
