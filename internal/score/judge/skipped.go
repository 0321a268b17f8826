package judge

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A daemon's statement says only that it does not serve some copies now. Auditors may then skip those, so the
// verdict lists them as unavailable and pays nothing for them. That comes after the claims are settled,
// and reads no result, so a statement erases no claim and no failure.

// listSkipped adds the copies that auditors may have skipped in this epoch, and keeps the record of absences.
func (e *scoring) listSkipped() error {
	records, err := e.absenceRecords()
	if err != nil {
		return err
	}
	owed, err := e.stillOwed(records)
	if err != nil {
		return err
	}
	passed, err := e.Prev.PassedEpochs()
	if err != nil {
		return err
	}
	passed = append(passed, make([]uint64, max(0, e.Newest.Providers()-len(passed)))...)
	now, state := e.Header.Epoch, e.settled.State
	needed := challenge.AuditEpochs(&e.Charter.Params, e.Genesis.Schedule.Slots)
	// All these lists are in the order of their keys. The two new ones overwrite those that they are made from.
	findings, skippedBefore := cursor(state.Placements), cursor(e.cases.Prev.Skipped)
	state.Absences, state.Skipped = records[:0], owed[:0]
	for _, row := range owed {
		for records[0].Item != row.Item || records[0].Provider != row.Provider {
			records = records[1:]
		}
		record, finding := records[0], findings.seek(&row.Target)
		lost := finding != nil && finding.Fails()
		records = records[1:]
		skipped := verdict.Skips(e.rules.Copies, record.Stated, now)
		if skipped || lost {
			record.Epochs++
			record.Passed = passed[row.Provider] + 1 // a pass in this epoch says nothing of the copy
		}
		if skipped && !lost {
			e.skip(row, skippedBefore.seek(&row.Target), finding != nil)
		}
		if passed[row.Provider] < record.Passed+needed {
			state.Absences = append(state.Absences, record)
		}
	}
	e.endSkippedTrials()
	return nil
}

// A cursor is what is left of a list of rows in the order of their keys.
type cursor []verdict.PlacementRow

// seek returns the row of a copy, or nil. It passes over the rows before it.
func (c *cursor) seek(t *batch.Target) *verdict.PlacementRow {
	for ; len(*c) > 0; *c = (*c)[1:] {
		if order := docket.ComparePlacements(&(*c)[0].Target, t); order == 0 {
			return &(*c)[0]
		} else if order > 0 {
			break
		}
	}
	return nil
}

// keptSkips returns a function that gives the epoch from which an earlier statement counts after this one.
//
// No statement can be relied on to get through while most slots are unseen, so the last verdict's skips then begin anew.
// So do those of an older verdict, if more than f auditors had no later one and went on skipping by it.
func (e *scoring) keptSkips() func(stated mesh.Epoch) mesh.Epoch {
	now, late := e.Header.Epoch, map[mesh.AuditorID]mesh.Epoch{}
	var keptFrom mesh.Epoch
	if e.rules.KeepsSkips {
		for _, b := range e.Batches {
			if _, seated := e.Charter.Roster.Seat(b.Author); seated && b.LateVerdict() != 0 {
				late[b.Author] = min(b.LateVerdict(), cmp.Or(late[b.Author], now-1))
			}
		}
		if f := e.Charter.Roster.Faulty(); len(late) > f {
			keptFrom = slices.Sorted(maps.Values(late))[f]
		} else if 2*bits.OnesCount64(e.hearing.SeenSlots()) < e.hearing.Slots {
			keptFrom = now - 1
		}
	}
	return func(stated mesh.Epoch) mesh.Epoch {
		if keptFrom != 0 && verdict.Skips(e.rules.Copies, stated, keptFrom) {
			return now
		}
		return stated
	}
}

// stillOwed returns a skipped copy's row for each of the records whose copy is due.
// It leaves out those that the archive has just released and placed again, as it does after a new upload.
func (e *scoring) stillOwed(records verdict.Absences) ([]verdict.PlacementRow, error) {
	d := decider{Input: e.cases, next: &docket.State{Placements: make([]verdict.PlacementRow, 0, len(records))}}
	claim := func(i int) batch.Claim {
		return batch.Claim{Provider: records[i].Provider, Item: records[i].Item, Chunks: 1}
	}
	err := d.Locator.Owed(e.Newest, len(records), claim, func(_ int, t batch.Target) {
		d.next.Placements = append(d.next.Placements, verdict.PlacementRow{Target: t, Unavailable: true, Since: e.Header.Epoch})
	})
	if err == nil {
		err = d.dropUnowed()
	}
	return d.next.Placements, err
}

// skip lists a copy that votes have not marked. It takes the copy's row in the last verdict if that skipped it, and whether it is suspect.
func (e *scoring) skip(row verdict.PlacementRow, last *verdict.PlacementRow, suspect bool) {
	if last != nil {
		row.Since = last.Since
	}
	state, found := e.settled.State, &e.settled.Providers[row.Provider]
	state.Skipped = append(state.Skipped, row)
	found.Unavailable++
	found.LostBytes += row.Size
	if !suspect {
		found.Suspect++
	}
}

// endSkippedTrials keeps a copy that earlier rules left on trial from being deducted twice.
func (e *scoring) endSkippedTrials() {
	state := e.settled.State
	state.Trials = slices.DeleteFunc(state.Trials, func(row verdict.PlacementRow) bool {
		skipped := state.Skip(row.Provider, row.Item) != nil
		if skipped {
			e.settled.Providers[row.Provider].LostBytes -= row.Size
		}
		return skipped
	})
}
