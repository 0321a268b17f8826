package repack

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/access/shards"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/unconfirmed"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A false layout that ranks above an item's true one would keep the true one's stripe from being repacked, and from being retired.
// So where an item has several, the folder reads the best once, unless it wrote that itself.

// deleteFalseLayouts deletes the best layouts whose shards give other bytes. It does so only for
// an item that it has just read through another layout, so a fault in the reader costs no item.
func (r *run) deleteFalseLayouts(ctx context.Context) error {
	tried := map[unconfirmed.Mark]bool{}
	for !r.how.DryRun {
		s, err := r.lastSurvey()
		if err != nil {
			return err
		}
		claims, err := r.unreadBest(s, tried)
		if err != nil || len(claims) == 0 {
			return err
		}
		p, err := r.newProver()
		if err != nil {
			return err
		}
		isFalse := map[mesh.ItemID]bool{}
		var read []unconfirmed.Mark
		for id, layout := range p.prove(ctx, claims, func(id mesh.ItemID, why error) { isFalse[id] = !errors.Is(why, shards.ErrTooFew) }) {
			read = append(read, unconfirmed.MarkOf(id, layout))
		}
		r.passOverSilent(s, claims, isFalse)
		claims = slices.DeleteFunc(claims, func(c claim) bool { return !isFalse[c.item] })
		others := p.proveOthers(ctx, claims, s)
		if err := cmp.Or(unconfirmed.NoteRead(r.archive, read), ctx.Err()); err != nil || len(others) == 0 {
			return err
		}
		r.worked = true
		if err := place.Signing(r.archive, func() error { return r.deleteLayouts(claims, others) }); err != nil {
			return err
		}
	}
	return nil
}

// passOverSilent takes a best layout for lost, for the rest of the run, if its holders have not given it and its item also lies in a stripe
// with a takedown. That stripe is then repacked, and does not wait for holders that pass audits and refuse reads.
func (r *run) passOverSilent(s *survey, claims []claim, isFalse map[mesh.ItemID]bool) {
	waits := map[mesh.ItemID]bool{}
	for _, c := range s.twice {
		waits[c.ID] = slices.ContainsFunc(slices.Concat(c.layouts...), func(e stripe.Extent) bool { return s.uses[e.Stripe].tainted() })
	}
	for _, c := range claims {
		if is, failed := isFalse[c.item]; failed && !is && waits[c.item] {
			for _, e := range c.layout {
				if !s.uses[e.Stripe].tainted() {
					r.silent, r.last = append(r.silent, e.Stripe), nil
				}
			}
		}
	}
}

// unreadBest returns the best layouts of the items that have several, except those that the folder has read or tried. It adds them to tried.
func (r *run) unreadBest(s *survey, tried map[unconfirmed.Mark]bool) ([]claim, error) {
	unread := map[unconfirmed.Mark]claim{}
	for _, c := range s.twice {
		best := s.best(c)
		concerned := slices.ContainsFunc(slices.Concat(c.layouts...), func(e stripe.Extent) bool { return r.concerns(s.uses[e.Stripe]) })
		if mark := unconfirmed.MarkOf(c.ID, best); concerned && !tried[mark] {
			unread[mark], tried[mark] = claim{c.ID, c.Size, best}, true
		}
	}
	if len(unread) == 0 {
		return nil, nil
	}
	err := unconfirmed.EachRead(r.archive, func(m unconfirmed.Mark) { delete(unread, m) })
	return slices.Collect(maps.Values(unread)), err
}

// proveOthers returns a true layout for each item that has one beside the layout of its claim.
func (p prover) proveOthers(ctx context.Context, claims []claim, s *survey) map[mesh.ItemID]stripe.Layout {
	except, proved := map[mesh.ItemID]stripe.Layout{}, map[mesh.ItemID]stripe.Layout{}
	for _, c := range claims {
		except[c.item] = c.layout
	}
	for i, more := 0, true; more && ctx.Err() == nil; i++ {
		var next []claim
		more = false
		for _, c := range s.twice {
			if except[c.ID] == nil || proved[c.ID] != nil || i >= len(c.layouts) {
				continue
			}
			if more = true; !slices.Equal(c.layouts[i], except[c.ID]) {
				next = append(next, claim{c.ID, c.Size, c.layouts[i]})
			}
		}
		maps.Copy(proved, p.prove(ctx, next, func(mesh.ItemID, error) {}))
	}
	return proved
}

// deleteLayouts signs the deletion of some claims' layouts, for the items whose other layout the newest version still has.
func (r *run) deleteLayouts(claims []claim, others map[mesh.ItemID]stripe.Layout) error {
	var d catalog.Draft
	for _, c := range claims {
		now, err := stripe.Layouts(r.archive.Version, c.item, c.size)
		if err != nil {
			return err
		}
		if hasLayout(now, c.layout) && hasLayout(now, others[c.item]) {
			stripe.DeleteLayout(&d, c.item, c.layout)
		}
	}
	if len(d.Records) == 0 {
		return nil
	}
	return r.how.Commit(r.archive, d)
}

func hasLayout(all []stripe.Layout, layout stripe.Layout) bool {
	return slices.ContainsFunc(all, func(l stripe.Layout) bool { return slices.Equal(l, layout) })
}
