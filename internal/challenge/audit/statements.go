package audit

import (
	"cmp"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// statementsFraming covers the number, length and count of the field that has a batch's statements.
const statementsFraming = 8

// statementsFor returns the parts of daemons' statements to carry in a slot's batch, within room bytes. The others wait.
func (d *Desk) statementsFor(s *Sheet, room int) (carried []batch.StatementPart) {
	if !s.Charter.Rules().TakesStatements || s.plan.Version() < batch.V5 {
		return nil
	}
	room -= statementsFraming
	d.Tips.TakeStatements(s.Epoch, func(waiting []batch.StatementPart) (done []batch.StatementPart) {
		for _, part := range neediestFirst(s.plan, waiting) {
			size := len(part.Key())
			if d.agenda.Carried(s.Epoch, part) {
				done = append(done, part)
			} else if size <= room && d.countsFor(part.Catalog) && d.agenda.MayCarry(s.Epoch, part) {
				carried, room = append(carried, part), room-size
			}
		}
		return append(done, carried...)
	})
	return carried
}

// countsFor reports whether the coming verdicts read statements under a version of the catalog.
func (d *Desk) countsFor(seq uint64) bool {
	return seq == d.verdict.Next.Catalog.Seq || seq == d.verdict.After.Catalog.Seq
}

// neediestFirst sorts parts by the share of its provider's copies that each names for each of its bytes. A provider
// with a small share passes even if it is left out, and one that crowds others out gives up as much of its own pay.
// Every auditor has the same order, so that the parts which fit are carried by enough of them to count.
func neediestFirst(plan *challenge.Plan, parts []batch.StatementPart) []batch.StatementPart {
	type ranked struct {
		batch.StatementPart
		need float64
	}
	order := make([]ranked, len(parts))
	for i, part := range parts {
		share := float64(part.Copies.Len()) / float64(max(plan.Holdings(part.Provider).Placements, 1))
		order[i] = ranked{part, min(share, 1) / float64(len(part.Key()))}
	}
	slices.SortStableFunc(order, func(a, b ranked) int { return cmp.Compare(b.need, a.need) })
	for i := range order {
		parts[i] = order[i].StatementPart
	}
	return parts
}

// statementsReceipted takes an own batch, and passes over it unless it has a receipt.
func (d *Desk) statementsReceipted(b *batch.Batch) {
	if b.ID() != d.receipted[b.Origin()] {
		return
	}
	for _, part := range b.Statements() {
		copies, err := d.statedCopies(b.Epoch, part)
		if d.note(err); err == nil {
			d.agenda.Receipted(b.Epoch, part, copies)
		}
	}
}

func (d *Desk) statedCopies(epoch mesh.Epoch, part batch.StatementPart) ([]batch.Target, error) {
	view, err := d.View(epoch, part.Catalog)
	if err != nil {
		return nil, err
	}
	return docket.StatedCopies(view.Catalog, part)
}
