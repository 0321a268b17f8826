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
	"github.com/auditmesh/auditmesh/internal/score/epoch"
)

// A daemon's statement says only that it does not serve some copies now. Auditors may then skip those, so the
// verdict lists them as unavailable and pays nothing for them. That comes after the claims are settled,
// and reads no result, so a statement erases no claim and no failure.

type copyID struct {
	item     mesh.ItemID
	provider mesh.ProviderID
}

// listSkipped adds the copies that auditors may have skipped in this epoch, and keeps the record of absences.
func (e *scoring) listSkipped() error {
	records, err := e.absenceRecords()
	if err != nil {
		return err
	}
	owed, err := e.stillOwed(slices.Collect(maps.Keys(records)))
	if err != nil {
		return err
	}
	passed, err := e.Prev.PassedEpochs()
	if err != nil {
		return err
	}
	passed = append(slices.Clip(passed), make([]uint64, max(0, e.Newest.Providers()-len(passed)))...)
	now, state := e.Header.Epoch, e.settled.State
	needed := challenge.AuditEpochs(&e.Charter.Params, e.Genesis.Schedule.Slots)
	for _, row := range owed {
		record, loss := records[copyID{row.Item, row.Provider}], state.Loss(row.Provider, row.Item)
		record.Item, record.Provider = row.Item, row.Provider
		skipped := verdict.Skips(e.rules.Copies, record.Stated, now)
		if skipped || loss != nil {
			record.Epochs++
			record.Passed = passed[row.Provider] + 1 // a pass in this epoch says nothing of the copy
		}
		if skipped && loss == nil {
			e.skip(row)
		}
		if passed[row.Provider] < record.Passed+needed {
			state.Absences = append(state.Absences, record)
		}
	}
	e.endSkippedTrials()
	return nil
}

// absenceRecords returns the last verdict's records with this epoch's statements, and an empty one
// for each other copy that is unavailable.
func (e *scoring) absenceRecords() (map[copyID]verdict.Absence, error) {
	records := map[copyID]verdict.Absence{}
	for _, row := range e.settled.State.Placements {
		if row.Unavailable { // It may have been so under earlier rules, which kept no record.
			records[copyID{row.Item, row.Provider}] = verdict.Absence{Epochs: uint32(e.Header.Epoch - row.Since)}
		}
	}
	kept := e.keptSkips()
	for _, record := range e.cases.Prev.Absences {
		record.Stated = kept(record.Stated)
		records[copyID{record.Item, record.Provider}] = record
	}
	e.forgotten = map[mesh.ProviderID]bool{}
	for p, stated := range e.cases.Prev.Unlisted {
		e.unlist(p, kept(stated))
	}
	// A daemon lists its copies by the newest version that its latest verdict adopts.
	versions := append(slices.Clip(e.Header.Readable), e.Prev.After.Catalog)
	for _, part := range e.boundParts(docket.CountStatements(e.Charter.Roster, e.Batches)) {
		i := slices.IndexFunc(versions, func(ref mesh.CatalogRef) bool { return ref.Seq == part.Catalog })
		if i < 0 {
			continue
		}
		version, err := epoch.VersionAt(e.Catalogs, versions[i])
		if err != nil {
			return nil, err
		}
		copies, err := docket.StatedCopies(version, part)
		if err != nil {
			return nil, err
		}
		for _, t := range copies {
			record := records[copyID{t.Item, t.Provider}]
			record.Stated = e.Header.Epoch
			records[copyID{t.Item, t.Provider}] = record
			e.stated = append(e.stated, verdict.PlacementRow{Target: t, Unavailable: true, Since: e.Header.Epoch})
		}
	}
	e.boundRecords(records)
	return records, nil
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

// stillOwed returns, in the order of their keys, a skipped copy's row for each of the copies that is due.
// It leaves out those that the archive has just released and placed again, as it does after a new upload.
func (e *scoring) stillOwed(copies []copyID) ([]verdict.PlacementRow, error) {
	claims := make([]batch.Claim, len(copies))
	for i, c := range copies {
		claims[i] = batch.Claim{Provider: c.provider, Item: c.item, Chunks: 1}
	}
	d := decider{Input: e.cases, next: new(docket.State)}
	err := docket.LocateAll(e.Newest, claims, func(_ int, t batch.Target) {
		d.next.Placements = append(d.next.Placements, verdict.PlacementRow{Target: t, Unavailable: true, Since: e.Header.Epoch})
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(d.next.Placements, func(a, b verdict.PlacementRow) int { return docket.ComparePlacements(&a.Target, &b.Target) })
	err = d.dropUnowed()
	return d.next.Placements, err
}

// skip lists a copy that votes have not marked.
func (e *scoring) skip(row verdict.PlacementRow) {
	if last := e.cases.Prev.Skip(row.Provider, row.Item); last != nil {
		row.Since = last.Since
	}
	state, found := e.settled.State, &e.settled.Providers[row.Provider]
	state.Skipped = append(state.Skipped, row)
	found.Unavailable++
	found.LostBytes += row.Size
	_, suspect := slices.BinarySearchFunc(state.Placements, &row.Target, func(other verdict.PlacementRow, t *batch.Target) int {
		return docket.ComparePlacements(&other.Target, t)
	})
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
