package judge

import (
	"bytes"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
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
	releases := func(p mesh.ProviderID) bool { return e.Newest.Catalog.ReleasedSince(p, e.usual.Catalog.Ref().Seq) }
	var unsure []verdict.PlacementRow
	for _, row := range after.Unpaid() {
		switch p := row.Provider; {
		case releases(p) || e.Newest.Holdings(p) != e.usual.Holdings(p):
			unsure = append(unsure, row)
		default:
			out.bytes[p] += row.Size
		}
	}
	cleared := before.Unpaid()
	for key, value := range prev.Section(verdict.ReleasedLosses).All() {
		row, err := verdict.DecodePlacementRow(key, value)
		if err != nil {
			return out, err
		}
		cleared = append(cleared, row)
	}
	cleared = slices.DeleteFunc(append(cleared, e.stated...), func(row verdict.PlacementRow) bool {
		return !releases(row.Provider) || after.Loss(row.Provider, row.Item) != nil
	})
	_, released, err := splitByDue(e.Newest, cleared) // Those that are still due are restored, or on trial.
	if err == nil {
		released, _, err = splitByDue(e.usual, released)
	}
	if err == nil {
		unsure, _, err = splitByDue(e.usual, unsure)
	}
	if err != nil {
		return out, err
	}
	slices.SortStableFunc(released, func(a, b verdict.PlacementRow) int { return bytes.Compare(a.Key(), b.Key()) })
	released = slices.CompactFunc(released, func(a, b verdict.PlacementRow) bool { return bytes.Equal(a.Key(), b.Key()) })
	for _, row := range slices.Concat(unsure, released) {
		out.bytes[row.Provider] += row.Size
	}
	var section merkle.Builder
	for i := range released {
		section.Add(released[i].Key(), released[i].Encode())
	}
	out.released = section.Map()
	return out, nil
}

// splitByDue returns the rows whose copies a plan has, and the others.
func splitByDue(plan *challenge.Plan, rows []verdict.PlacementRow) (due, others []verdict.PlacementRow, err error) {
	ids, planned := make([]mesh.ItemID, len(rows)), make([]bool, len(rows))
	for i := range rows {
		ids[i] = rows[i].Item
	}
	err = plan.Catalog.Find(ids, func(i int, item catalog.Item) {
		holder, held := item.Holder(rows[i].Provider)
		planned[i] = held && holder.Due <= plan.Epoch
	})
	for i, row := range rows {
		if planned[i] {
			due = append(due, row)
		} else {
			others = append(others, row)
		}
	}
	return due, others, err
}
