package score

import (
	"math"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Finding is what the catalog and the rechecks say about one provider.
type Finding struct {
	Retired     bool
	Emptied     bool            // all that was due from it is released; under the revised rules, by an earlier verdict
	ShutOut     bool            // more than f auditors were shut out
	Undrawn     bool            // under the revised rules: every copy that is due from it is lost or unavailable
	IntactBytes uint64          // due, and not confirmed lost
	JobPay      *verdict.JobPay // nil unless its pay for jobs is held or forfeited; it lacks the Share
}

// Rows is a verdict's rows. Grading reads the last epoch's state from them and
// overwrites it with this epoch's.
type Rows struct {
	Providers []verdict.ProviderRow // by ID; Jobs and BarredUntil are already this epoch's
	Auditors  []verdict.AuditorRow  // by seat; Doubt is already Forked, Idle or NoDoubt
	AfterThin bool                  // the last verdict was thin
	// The parts of verdict.Whole.
	StorageShare, JobShare, Unallocated uint64

	// Only rules that wait give these.
	Held     []uint64        // by provider ID; part of Unallocated
	JobPays  verdict.JobPays // likewise, beside Held
	Coverage verdict.Coverage
}

// Grade decides who passes, then trust, scores and reward shares, in that
// order: trust depends on who passed, and never the other way round. There is
// one finding for each provider's row.
func (r Rules) Grade(s *Hearing, rows *Rows, findings []Finding, jobPercent uint64) {
	conduct, reach := newConduct(r, s), newReach(r, s, rows)
	all, lapses := s.scan(nil), lapses{seats: s.seats}
	scored, surpluses := make([]bool, len(rows.Providers)), make([]surplus, len(rows.Providers))
	for p := range rows.Providers {
		row := &rows.Providers[p]
		scored[p] = r.hasScore(row)
		lastBand := r.band(row)
		surpluses[p] = all.count(row, mesh.ProviderID(p)).surplus
		if r.Waits {
			lapses.add(row)
			r.judge(row, findings[p], s.seats, s.attended(mesh.ProviderID(p)))
			reach.add(p, row, all.accusers)
		} else {
			judgeAtOnce(row, findings[p], mesh.Faulty(s.seats))
		}
		conduct.add(row, lastBand, all.marks, all.accusers)
	}
	if r.Waits {
		cutOff := reach.dispute()
		for p := range rows.Providers {
			conclude(&rows.Providers[p], findings[p])
		}
		rows.Coverage = s.coverage(rows, findings, cutOff)
		if r.Revised {
			lapses.apply(&rows.Coverage)
		}
	}

	r.updateTrust(rows.Auditors, conduct, r.Waits && rows.Coverage.Thin())

	demoted := s.scan(func(seat int) bool { return rows.Auditors[seat].Weight < unit })
	var discounts []uint64
	for _, seat := range demoted.chosen {
		discounts = append(discounts, unit-uint64(rows.Auditors[seat].Weight))
	}
	for p := range rows.Providers {
		row := &rows.Providers[p]
		if row.Unverified || r.Waits && row.Disputed || row.Standing == verdict.Retired {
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

	r.reward(rows, findings, jobPercent)
}

// hasScore reports whether any epoch has given the provider a score.
func (r Rules) hasScore(row *verdict.ProviderRow) bool {
	if r.Waits {
		return row.Score > 0 || row.FailedEpochs > 0
	}
	return row.Standing != verdict.Unproven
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
