package v1to4

import (
	"math"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/score/arith"
	"github.com/auditmesh/auditmesh/internal/score/epoch"
	"github.com/auditmesh/auditmesh/internal/score/tally"
	"github.com/auditmesh/auditmesh/internal/score/trust"
)

// Grade decides who passes, then trust, scores and reward shares, in that
// order: trust depends on who passed, and never the other way round. There is
// one finding for each provider's row.
func (r Rules) Grade(s *tally.Hearing, rows *epoch.Rows, findings []epoch.Finding, jobPercent uint64) {
	conduct, reach := trust.NewConduct(r.Trust, s), newReach(r, s, rows)
	all, lapses := s.Scan(nil), lapses{seats: s.Seats}
	scored, surpluses := make([]bool, len(rows.Providers)), make([]tally.Surplus, len(rows.Providers))
	for p := range rows.Providers {
		row := &rows.Providers[p]
		scored[p] = r.hasScore(row)
		lastBand := r.Trust.Band(row)
		surpluses[p] = all.Count(row, mesh.ProviderID(p))
		if r.Waits {
			lapses.add(row)
			r.judge(row, findings[p], s.Seats, s.Attended(mesh.ProviderID(p)))
			reach.add(p, row, all.Accusers())
		} else {
			judgeAtOnce(row, findings[p], mesh.Faulty(s.Seats))
		}
		conduct.Add(row, lastBand, all.Marks(), all.Accusers())
	}
	if r.Waits {
		cutOff := reach.dispute()
		for p := range rows.Providers {
			conclude(&rows.Providers[p], findings[p])
		}
		rows.Coverage = coverage(s, rows, findings, cutOff)
		if r.Revised {
			lapses.apply(&rows.Coverage)
		}
	}

	conduct.Update(rows.Auditors, r.Waits && rows.Coverage.Thin())

	demoted := s.Scan(func(seat int) bool { return rows.Auditors[seat].Weight < unit })
	var discounts []uint64
	for _, seat := range demoted.Seated() {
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
			now = arith.Approach(uint64(row.Score), now, r.ScoreMemory)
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
func passRate(row *verdict.ProviderRow, over tally.Surplus, demoted *tally.Scanner, discounts []uint64) uint64 {
	failures := unit * (row.Silences + row.BadData)
	passes, most := unit*row.Challenges-failures, int64(math.MaxInt64)
	if over.Auditors <= mesh.Faulty(demoted.Seats) {
		passes, most = passes-unit*uint64(over.Passes), int64(demoted.Slots)*int64(row.Runs)
	}
	for i, m := range demoted.Read(int(row.FirstRun), int(row.Runs))[:len(discounts)] {
		passes -= discounts[i] * uint64(min(m.Passes(), most))
		failures -= discounts[i] * uint64(m.Failures())
	}
	if passes == 0 {
		return 0
	}
	return arith.MulDiv(passes, unit, passes+failures)
}
