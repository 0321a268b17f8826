package challenge

import (
	"errors"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// ErrNothingToAsk means that every draw of a challenge was of a lost copy, or released.
// The challenge is not asked.
var ErrNothingToAsk = errors.New("the provider has next to no copy left to ask for")

// Drawing is how one batch's positions become ranges. A challenge asks for its
// first draw, from the one that the batch names on, that is not released; or if
// all of those are, for the one named. A Drawing is immutable.
type Drawing struct {
	plan    *Plan
	seed    Seed
	newest  Catalog // nil if it releases nothing
	redraws map[int]uint8
	share   *share // nil if no copies are dealt to the author
}

// NewDrawing returns the drawing of a slot with the given seed. Newest is the
// latest catalog version known to be adopted, and may be nil.
func (p *Plan) NewDrawing(seed Seed, newest Catalog) *Drawing {
	if p.Version() == batch.V1 || newest != nil && newest.Ref().Seq <= p.Catalog.Ref().Seq {
		newest = nil
	}
	return &Drawing{plan: p, seed: seed, newest: newest}
}

// Drawing returns the drawing of b, which must name the plan's epoch and catalog
// version. It calls at for b.Newest if that is a later one. For a version that b
// cannot have known, at returns nil, and then nothing counts as released.
func (p *Plan) Drawing(b *batch.Batch, at func(seq uint64) (Catalog, error)) (*Drawing, error) {
	var newest Catalog
	if b.Newest > b.Catalog {
		var err error
		if newest, err = at(b.Newest); err != nil {
			return nil, err
		}
	}
	d := p.NewDrawing(b.Seed(), newest)
	if b.Version == batch.V4 {
		d = d.Dealt(b.Author, b.Turns)
	}
	if b.Redraws.Size() > 0 {
		d.redraws = map[int]uint8{}
		for r := range b.Redraws.All() {
			d.redraws[r.Position()] = uint8(r.Draw)
		}
	}
	return d, nil
}

// Newest returns what the batch should name as such.
func (d *Drawing) Newest() uint64 {
	if d.newest == nil {
		return d.plan.Catalog.Ref().Seq
	}
	return d.newest.Ref().Seq
}

// Lot returns the lot of a challenge, which gives its moment and its ticket.
// The run must be in the plan.
func (d *Drawing) Lot(run, attempt int) Lot {
	lot := Cast(d.seed, run, attempt)
	if d.share != nil && attempt == 0 {
		d.share.steer(&lot, d.plan, run)
	}
	return lot
}

// Target returns what the batch asked at a position.
func (d *Drawing) Target(run, attempt int) (batch.Target, error) {
	return d.From(d.plan.Provider(run), d.Lot(run, attempt), int(d.redraws[batch.Redraw{Run: run, Attempt: attempt}.Position()]))
}

// First reports whether a position is sure to have asked for its first draw. It reads no catalog.
func (d *Drawing) First(run, attempt int) bool {
	return d.redraws[batch.Redraw{Run: run, Attempt: attempt}.Position()] == 0 &&
		(d.newest == nil || !d.newest.ReleasedSince(d.plan.Provider(run), d.plan.Catalog.Ref().Seq))
}

// From returns what a lot asks of a provider if its batch names the draw from.
func (d *Drawing) From(p mesh.ProviderID, lot Lot, from int) (batch.Target, error) {
	t, draw, err := d.unreleased(p, lot, from)
	if draw == batch.MaxDraws {
		return d.plan.Draw(p, lot.again(from))
	}
	return t, err
}

// Draw returns what a lot should ask of a provider, passing over the copies that
// are released or lost. The batch must list redraw unless it is 0.
func (d *Drawing) Draw(p mesh.ProviderID, lot Lot, lost func(batch.Target) bool) (t batch.Target, redraw int, err error) {
	for redraw < batch.MaxDraws {
		var draw int
		if t, draw, err = d.unreleased(p, lot, redraw); draw == batch.MaxDraws {
			break
		} else if err != nil || d.plan.Version() == batch.V1 || !lost(t) {
			return t, redraw, err
		}
		redraw = draw + 1
	}
	// A provider whose copies are all being moved is paid until they have been,
	// so it is still audited. One that has lost all that it keeps is not.
	if redraw == 0 {
		for ; redraw < batch.MaxDraws; redraw++ {
			if t, err = d.plan.Draw(p, lot.again(redraw)); err != nil || !lost(t) {
				return t, redraw, err
			}
		}
	}
	return batch.Target{}, 0, ErrNothingToAsk
}

// unreleased returns the lot's first draw, of number from or later, that is not
// released. Its number is batch.MaxDraws if there is none.
func (d *Drawing) unreleased(p mesh.ProviderID, lot Lot, from int) (batch.Target, int, error) {
	for draw := from; draw < batch.MaxDraws; draw++ {
		t, err := d.plan.Draw(p, lot.again(draw))
		if err != nil {
			return t, draw, err
		}
		if released, err := d.plan.Released(d.newest, t); err != nil || !released {
			return t, draw, err
		}
		if left, err := d.newest.Holdings(p, d.plan.Epoch); err != nil {
			return t, draw, err
		} else if left.Placements == 0 {
			break
		}
	}
	return batch.Target{}, batch.MaxDraws, nil
}

// Released reports whether a copy in the plan is no longer due in a newer version,
// which may be nil.
func (p *Plan) Released(newest Catalog, t batch.Target) (bool, error) {
	if newest == nil || !newest.ReleasedSince(t.Provider, p.Catalog.Ref().Seq) {
		return false, nil
	}
	item, _, err := newest.Item(t.Item)
	holder, held := item.Holder(t.Provider)
	return !held || holder.Due > p.Epoch, err
}

// again returns the lot of one of a challenge's draws. Draw 0 is the lot itself.
func (l Lot) again(draw int) Lot {
	if draw == 0 {
		return l
	}
	return Lot(mesh.Sum("redraw", l[:], []byte{byte(draw)}))
}
