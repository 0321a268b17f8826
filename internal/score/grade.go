package score

import (
	"math"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Finding is what the catalog and the rechecks say about one provider.
type Finding struct {
	Retired     bool
	ShutOut     bool   // more than f auditors were shut out
	IntactBytes uint64 // due, and not confirmed lost
}

// Rows is a verdict's rows. Grading reads the last epoch's state from them and
// overwrites it with this epoch's.
type Rows struct {
	Providers []verdict.ProviderRow // by ID; Jobs and BarredUntil are already this epoch's
	Auditors  []verdict.AuditorRow  // by seat; Doubt is already Forked, Idle or NoDoubt
	// The parts of verdict.Whole.
	StorageShare, JobShare, Unallocated uint64
}

// Grade decides who passes, then trust, scores and reward shares, in that
// order: trust depends on who passed, and never the other way round. There is
// one finding for each provider's row.
func (r Rules) Grade(s *Sheet, rows *Rows, findings []Finding, jobPercent uint64) {
	conduct := newConduct(r, s)
	all := s.scan(nil)
	scored, surpluses := make([]bool, len(rows.Providers)), make([]surplus, len(rows.Providers))
	for p := range rows.Providers {
		row := &rows.Providers[p]
		scored[p] = row.Standing != verdict.Unproven
		lastBand := r.band(row)
		surpluses[p] = all.count(row, mesh.ProviderID(p)).surplus
		judge(row, findings[p], mesh.Faulty(s.seats))
		conduct.add(row, lastBand, all.marks, all.accusers)
	}

	r.updateTrust(rows.Auditors, conduct)

	demoted := s.scan(func(seat int) bool { return rows.Auditors[seat].Weight < unit })
	var discounts []uint64
	for _, seat := range demoted.chosen {
		discounts = append(discounts, unit-uint64(rows.Auditors[seat].Weight))
	}
	for p := range rows.Providers {
		row := &rows.Providers[p]
		if row.Unverified || row.Standing == verdict.Retired {
			continue
		}
		now := uint64(unit)
		if row.Accusers > 0 || row.Challenges == 0 {
			now = passRate(row, surpluses[p], demoted, discounts)
		}
		if scored[p] {
			now = approach(uint64(row.Score), now, r.ScoreMemory)
		}
		row.Score = uint32(now)
	}

	rows.StorageShare, rows.JobShare = reward(rows.Providers, jobPercent)
	rows.Unallocated = verdict.Whole - rows.StorageShare - rows.JobShare
}

// judge sets the provider's standing from the counts in its row.
func judge(row *verdict.ProviderRow, found Finding, f int) {
	row.Unverified = false
	switch {
	case found.Retired:
		row.Standing = verdict.Retired
	case Tally{int64(row.HarshChallenges), int64(row.HarshFailures)}.Fails():
		row.Standing = verdict.FailedRate
	case tooManyEnded(int64(row.EndedRuns), int64(row.PlannedRuns)):
		row.Standing = verdict.FailedRuns
	case found.ShutOut:
		row.Standing = verdict.FailedShutOut
	case int(row.Reporters) > f:
		row.Standing = verdict.Passing
	default:
		// Every report may be a liar's, so none of them changes anything.
		row.Unverified = true
		if row.Standing == verdict.Retired {
			row.Standing, row.Score = verdict.Unproven, 0
		}
	}

	if !row.Unverified {
		row.Contested = row.Standing.Failed() && !found.ShutOut && int(row.Accusers) <= f
		if row.FailedEpochs++; !row.Standing.Failed() {
			row.FailedEpochs = 0
		}
	}
	row.PassingBytes = 0
	if row.Standing.Passes() {
		row.PassingBytes = found.IntactBytes
	}
}

// passRate returns weighted passes over weighted challenges, of unit. Passes
// beyond the planned number count only if more than f auditors claim some,
// because otherwise no honest auditor need have held a contest, and liars could
// pad a friend's score with passes that they made up.
//
// All but f auditors weigh the same, so it starts from the row's totals, and
// takes each demoted auditor's discount off them.
func passRate(row *verdict.ProviderRow, over surplus, demoted *scanner, discounts []uint64) uint64 {
	failures := unit * (row.Silences + row.BadData)
	passes, most := unit*row.Challenges-failures, int64(math.MaxInt64)
	if over.contesters <= mesh.Faulty(demoted.seats) {
		passes, most = passes-unit*uint64(over.extra), int64(demoted.slots)*int64(row.Runs)
	}
	for i, m := range demoted.read(int(row.FirstRun), int(row.Runs))[:len(discounts)] {
		passes -= discounts[i] * uint64(min(m.passes(), most))
		failures -= discounts[i] * uint64(m.failures())
	}
	if passes == 0 {
		return 0
	}
	return mulDiv(passes, unit, passes+failures)
}

// approach moves from 1/memory of the way to to. The step rounds up, so it
// arrives in the end.
func approach(from, to, memory uint64) uint64 {
	step := (distance(from, to) + memory - 1) / memory
	if to < from {
		return from - step
	}
	return from + step
}
