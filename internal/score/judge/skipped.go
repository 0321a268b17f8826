package judge

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"
	"sort"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/epoch"
	"github.com/auditmesh/auditmesh/internal/system/hashsort"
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

// absenceRecords returns the last verdict's records with this epoch's statements, and an empty one
// for each other copy that is unavailable.
func (e *scoring) absenceRecords() (verdict.Absences, error) {
	kept := e.keptSkips()
	e.forgotten = map[mesh.ProviderID]bool{}
	for p, stated := range e.cases.Prev.Unlisted {
		e.unlist(p, kept(stated))
	}
	if err := e.findStated(); err != nil {
		return nil, err
	}
	now, records := e.Header.Epoch, slices.Clone(e.cases.Prev.Absences)
	for i := range records {
		records[i].Stated = kept(records[i].Stated)
	}
	earlier := records
	find := func(t *batch.Target) (int, bool) {
		return sort.Find(len(earlier), func(i int) int {
			return docket.CompareCopies(&t.Item, t.Provider, &earlier[i].Item, earlier[i].Provider)
		})
	}
	var added verdict.Absences
	for i := range e.settled.State.Placements {
		if row := &e.settled.State.Placements[i]; !row.Unavailable {
			continue
		} else if _, found := find(&row.Target); !found { // It may have been so under earlier rules, which kept no record.
			added = append(added, verdict.Absence{Item: row.Item, Provider: row.Provider, Epochs: uint32(now - row.Since)})
		}
	}
	added = slices.Grow(added, max(0, len(e.stated)-len(earlier)))
	for i := range e.stated {
		if at, found := find(&e.stated[i].Target); found {
			records[at].Stated = now
		} else {
			added = append(added, verdict.Absence{Item: e.stated[i].Item, Provider: e.stated[i].Provider, Stated: now})
		}
	}
	return e.boundRecords(withAdded(records, added)), nil
}

// withAdded returns sorted records with some more, which are of other copies.
// It joins those that are of one copy, each of which gives only its Epochs or only its Stated.
func withAdded(records, added verdict.Absences) verdict.Absences {
	if len(added) == 0 {
		return records
	}
	both := func(yield func(verdict.Absence) bool) {
		for _, list := range [...]verdict.Absences{records, added} {
			for _, record := range list {
				if !yield(record) {
					return
				}
			}
		}
	}
	compare := func(a, b verdict.Absence) int { return docket.CompareCopies(&a.Item, a.Provider, &b.Item, b.Provider) }
	sorted := hashsort.Sorted(both, len(records)+len(added), func(a verdict.Absence) uint64 { return binary.BigEndian.Uint64(a.Item[:]) }, compare)
	joined := sorted[:1]
	for _, record := range sorted[1:] {
		if last := &joined[len(joined)-1]; compare(*last, record) == 0 {
			last.Epochs, last.Stated = max(last.Epochs, record.Epochs), max(last.Stated, record.Stated)
		} else {
			joined = append(joined, record)
		}
	}
	return joined
}

// findStated sets e.stated.
func (e *scoring) findStated() error {
	parts, copies := e.boundParts(docket.CountStatements(e.Charter.Roster, e.Batches)), 0
	for _, part := range parts {
		copies += part.Copies.Len()
	}
	e.stated = make([]verdict.PlacementRow, 0, min(copies, verdict.MaxAbsences))
	// A daemon lists its copies by the newest version that its latest verdict adopts.
	versions := append(slices.Clip(e.Header.Readable), e.Prev.After.Catalog)
	for _, part := range parts {
		i := slices.IndexFunc(versions, func(ref mesh.CatalogRef) bool { return ref.Seq == part.Catalog })
		if i < 0 {
			continue
		}
		version, err := epoch.VersionAt(e.Catalogs, versions[i])
		if err != nil {
			return err
		}
		if err := e.cases.Locator.Stated(version, part, func(t batch.Target) {
			e.stated = append(e.stated, verdict.PlacementRow{Target: t, Unavailable: true, Since: e.Header.Epoch})
		}); err != nil {
			return err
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
