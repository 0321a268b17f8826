package v1to4

import (
	"cmp"
	"maps"
	"slices"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/epoch"
	"github.com/auditmesh/auditmesh/internal/score/tally"
)

// This file is what only rules 1 and 2 do, and must never change: they judge on
// any evidence at all, and excuse single failures on released placements.

// judgeAtOnce sets the provider's standing from the counts in its row.
func judgeAtOnce(row *verdict.ProviderRow, found epoch.Finding, f int) {
	row.Unverified = false
	switch failure := failureOf(row, found.ShutOut); {
	case found.Retired:
		row.Standing = verdict.Retired
	case failure.Failed(), int(row.Reporters) > f:
		row.Standing = failure
	default:
		row.Unverified = true
		if row.Standing == verdict.Retired {
			row.Standing, row.Score = verdict.Unproven, 0
		}
	}
	if !row.Unverified {
		row.Disputed = row.Standing.Failed() && !found.ShutOut && int(row.Accusers) <= f
		countFailedEpochs(row)
	}
	row.PassingBytes = 0
	if row.Standing.Passes() {
		row.PassingBytes = found.IntactBytes
	}
}

// examineAllUpTo is how many failures are all looked up in the catalog, at about
// 5 µs each. Slanderers or a wide outage can report millions.
const examineAllUpTo = 20_000

// excusedHearing records the epoch without the failures on placements that the archive
// has released since they were drawn.
func (e *scoring) excusedHearing() (*tally.Hearing, error) {
	record := func(examine map[mesh.ProviderID]bool) *tally.Hearing {
		hearing := e.rules.NewHearing(e.Setup(e.usual))
		for p := range mesh.ProviderID(e.usual.Providers()) {
			if examine[p] || e.Newest.RunsOf(p) == 0 {
				hearing.MayExcuse(p)
			}
		}
		e.Record(hearing, e.usual, func(b *batch.Batch, r *tally.Report) { r.Excused = e.excuses(b) })
		return hearing
	}
	hearing := record(nil)
	if examine := e.toExamine(hearing); len(examine) > 0 {
		hearing = record(examine)
	}
	return hearing, e.damage
}

// The urgency of examining a provider that has failures and released placements.
const (
	silentOnly   = iota // or rule 2 fails it for silence alone; deleting an item silences nobody
	costsScore          // it passes, with bad data
	costsPassing        // it fails; these are always examined
	urgencies
)

// toExamine returns the providers of as many urgencies, from the highest down,
// as have examineAllUpTo failures or fewer between them.
func (e *scoring) toExamine(s *tally.Hearing) map[mesh.ProviderID]bool {
	oldest := slices.Min(slices.Collect(maps.Keys(e.Plans)))
	if oldest == e.Header.After.Catalog.Seq {
		return nil
	}
	var providers [urgencies][]mesh.ProviderID
	var failures [urgencies]uint64
	all := s.Scan(nil)
	for p := range mesh.ProviderID(s.Layout.Providers()) {
		if !e.Newest.Catalog.ReleasedSince(p, oldest) {
			continue
		}
		var row verdict.ProviderRow
		if all.Count(&row, p); row.Accusers > 0 {
			judgeAtOnce(&row, epoch.Finding{}, mesh.Faulty(s.Seats))
			u := urgency(&row)
			providers[u], failures[u] = append(providers[u], p), failures[u]+row.Silences+row.BadData
		}
	}
	examine, total := map[mesh.ProviderID]bool{}, uint64(0)
	for u := costsPassing; u >= 0; u-- {
		if total += failures[u]; u < costsPassing && total > examineAllUpTo {
			break
		}
		for _, p := range providers[u] {
			examine[p] = true
		}
	}
	return examine
}

func urgency(row *verdict.ProviderRow) int {
	switch {
	case tooManyEnded(int64(row.EndedRuns)-int64(row.BadData), int64(row.PlannedRuns)):
		return silentOnly
	case row.Standing.Failed():
		return costsPassing
	case row.BadData > 0:
		return costsScore
	}
	return silentOnly
}

// excuses returns what tells b's failures on released placements. A provider
// with nothing left to hold is excused without a look-up.
func (e *scoring) excuses(b *batch.Batch) func(run, attempt int) bool {
	plan, now := e.Plans[b.Catalog], e.Newest.Catalog
	if plan == e.Newest {
		return nil
	}
	return func(run, attempt int) bool {
		p := plan.Provider(run)
		if e.Newest.RunsOf(p) == 0 {
			return true
		}
		target, err := plan.Draw(p, challenge.Cast(b.Seed(), run, attempt))
		item, _, lookup := now.Item(target.Item)
		e.damage = cmp.Or(e.damage, err, lookup)
		holder, held := item.Holder(p)
		return !held || holder.Due > plan.Epoch
	}
}
