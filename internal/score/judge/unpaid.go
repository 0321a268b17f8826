package judge

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
)

// auditedLosses is the lost copies that the usual plan has, whose bytes earn nothing.
// The docket goes by the newest version. So it also has losses that the plan does not,
// and forgets one as soon as it is released, two epochs before the plan does.
type auditedLosses struct {
	bytes    []uint64    // by provider
	released *merkle.Map // the section verdict.ReleasedLosses
}

// auditedLosses takes the last verdict, and the docket before and after this one.
func (e *scoring) auditedLosses(prev *verdict.Table, before, after *docket.State) (auditedLosses, error) {
	out := auditedLosses{bytes: make([]uint64, e.Newest.Providers())}
	releases, changed := make([]bool, len(out.bytes)), make([]bool, len(out.bytes)) // from the usual plan to the newest
	for p := range mesh.ProviderID(len(out.bytes)) {
		releases[p] = e.Newest.Catalog.ReleasedSince(p, e.usual.Catalog.Ref().Seq)
		changed[p] = releases[p] || e.Newest.Holdings(p) != e.usual.Holdings(p)
	}
	unsure := slices.DeleteFunc(failing(after.Placements, after.Trials, after.Skipped), func(row *verdict.PlacementRow) bool {
		if !changed[row.Provider] {
			out.bytes[row.Provider] += row.Size
		}
		return !changed[row.Provider]
	})
	unsure, err := e.keepByDue(e.usual, unsure, true)
	if err != nil {
		return out, err
	}

	earlier := make([]verdict.PlacementRow, prev.Section(verdict.ReleasedLosses).Len())
	for i := range earlier {
		row := prev.Section(verdict.ReleasedLosses).At(i)
		if earlier[i], err = verdict.DecodePlacementRow(row.Key, row.Value); err != nil {
			return out, err
		}
	}
	released := failing(before.Placements, before.Trials, before.Skipped, earlier, e.stated)
	released = slices.DeleteFunc(released, func(row *verdict.PlacementRow) bool { return !releases[row.Provider] })
	if released, err = e.keepByDue(e.Newest, released, false); err != nil { // Those that are still due are restored, or on trial.
		return out, err
	}
	released = slices.DeleteFunc(released, func(row *verdict.PlacementRow) bool { return after.Loss(row.Provider, row.Item) != nil })
	if released, err = e.keepByDue(e.usual, released, true); err != nil {
		return out, err
	}
	compare := func(a, b *verdict.PlacementRow) int { return docket.ComparePlacements(&a.Target, &b.Target) }
	slices.SortStableFunc(released, compare)
	released = slices.CompactFunc(released, func(a, b *verdict.PlacementRow) bool { return compare(a, b) == 0 })

	var section merkle.Builder
	for _, row := range released {
		out.bytes[row.Provider] += row.Size
		section.Add(row.Key(), row.Encode())
	}
	for _, row := range unsure {
		out.bytes[row.Provider] += row.Size
	}
	out.released = section.Map()
	return out, nil
}

// failing returns the rows of some lists whose copies earn nothing, in order.
func failing(lists ...[]verdict.PlacementRow) []*verdict.PlacementRow {
	total := 0
	for _, rows := range lists {
		total += len(rows)
	}
	all := make([]*verdict.PlacementRow, 0, total)
	for _, rows := range lists {
		for i := range rows {
			if rows[i].Fails() {
				all = append(all, &rows[i])
			}
		}
	}
	return all
}

// keepByDue keeps the rows whose copies are due under a plan, or else the others. It overwrites the list.
func (e *scoring) keepByDue(plan *challenge.Plan, rows []*verdict.PlacementRow, keepDue bool) ([]*verdict.PlacementRow, error) {
	planned := make([]bool, len(rows))
	copyOf := func(i int) docket.Copy { return docket.Copy{Item: rows[i].Item, Provider: rows[i].Provider} }
	err := e.cases.Locator.Held(plan, len(rows), copyOf, func(i int, _ uint64, due mesh.Epoch) { planned[i] = due <= plan.Epoch })
	kept := rows[:0]
	for i, row := range rows {
		if planned[i] == keepDue {
			kept = append(kept, row)
		}
	}
	return kept, err
}
