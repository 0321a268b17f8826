package judge

import (
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// dropUnowed removes the findings that the newest version alone would keep, though they
// say nothing of what a provider owes now.
func (d *decider) dropUnowed() error {
	rows := d.next.Placements
	void := make([]bool, len(rows))
	if err := d.findReplaced(void); err != nil {
		return err
	}
	if len(d.Postponed) > 0 {
		if err := d.findPostponed(void); err != nil {
			return err
		}
	}
	d.next.Placements = rows[:0]
	for i, row := range rows {
		if !void[i] {
			d.next.Placements = append(d.next.Placements, row)
		}
	}
	return nil
}

// findPostponed marks the findings whose copies are due only by a time that has been postponed.
func (d *decider) findPostponed(void []bool) error {
	rows, first := d.next.Placements, slices.Min(slices.Collect(maps.Keys(d.Postponed)))
	copyOf := func(i int) docket.Copy { return docket.Copy{Item: rows[i].Item, Provider: rows[i].Provider} }
	var recent []int
	if err := d.Locator.Held(d.Plan, len(rows), copyOf, func(i int, _ uint64, dueBy mesh.Epoch) {
		if dueBy >= first || dueBy > d.Plan.Epoch {
			recent = append(recent, i)
		}
	}); err != nil {
		return err
	}
	var exactly *docket.Locator // The draft's knows only by when a copy fell due.
	return exactly.Held(d.Plan, len(recent), func(n int) docket.Copy { return copyOf(recent[n]) }, func(n int, _ uint64, due mesh.Epoch) {
		void[recent[n]] = void[recent[n]] || d.Postponed.Due(due) > d.Plan.Epoch
	})
}

// findReplaced marks the losses whose copies were released and placed again by the changes that
// this verdict adopts. Even this epoch's evidence may be of the copy that was released.
// It opens only the versions around a release by a provider that has a loss.
func (d *decider) findReplaced(void []bool) error {
	rows, since := d.next.Placements, max(d.Prev.Catalog, d.InForce.Ref().Seq)
	if !slices.ContainsFunc(rows, func(row verdict.PlacementRow) bool {
		return row.Fails() && d.Plan.Catalog.ReleasedSince(row.Provider, since)
	}) {
		return nil
	}
	for seq := d.Plan.Catalog.Ref().Seq - 1; seq > since; seq-- {
		v, err := d.Versions.At(seq)
		if err != nil {
			return err
		}
		next := since
		for i := range rows {
			row := &rows[i]
			if last := v.LastRelease(row.Provider); !row.Fails() || void[i] {
				continue
			} else if next = max(next, last); last == seq {
				held, err := v.Holds(row.Provider, row.Item, catalog.Eventually)
				if void[i] = !held; err != nil {
					return err
				}
			}
		}
		seq = min(seq, next+1)
	}
	return nil
}
